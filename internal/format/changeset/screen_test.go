package changeset_test

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
)

func TestScreenRefusesForgedAndReplayedChanges(t *testing.T) {
	f := newDirectoryFixture(t, membershiptest.New(4, 4))
	sign := func(operation changeset.Operation) changeset.Change { return f.signChange(nil, operation) }
	state, replayed := f.MemoryState, sign(add("replayed"))
	advance(t, state, replayed)
	forged, withoutReceipts := sign(add("new")), sign(add("new"))
	forged.Files.Publication.Signature[0] ^= 1
	withoutReceipts.Files.Receipts = nil
	for name, testCase := range map[string]struct {
		change   changeset.Change
		expected changeset.Code
	}{
		"valid":                 {sign(add("new")), ""},
		"receipts are not read": {withoutReceipts, ""},
		"forged":                {forged, changeset.CodeInvalid},
		"replayed":              {replayed, changeset.CodeApplied},
		"empty":                 {changeset.Change{}, changeset.CodeInvalid},
	} {
		lastValidEpoch, err := state.Screen(testCase.change)
		if err == nil && lastValidEpoch != testCase.change.Files.GetLastValidEpoch() {
			t.Errorf("Screen(%s) has lastValidEpoch=%d, expected %d", name, lastValidEpoch, testCase.change.Files.GetLastValidEpoch())
		}
		if actual := getCode(err); actual != testCase.expected {
			t.Errorf("Screen(%s) has code=%q, expected %q", name, actual, testCase.expected)
		}
	}
	change := changesettest.SignAt(f.archive, f.Members, 0, changeset.Publication{LastValidEpoch: state.Header.Epoch})
	if actual := change.Files.GetLastValidEpoch(); actual != state.Header.Epoch {
		t.Errorf("GetLastValidEpoch = %d, expected %d", actual, state.Header.Epoch)
	}
	_, err := state.Screen(change)
	if actual := getCode(err); actual != changeset.CodeExpired {
		t.Errorf("Screen after the last valid epoch has code=%q, expected %q", actual, changeset.CodeExpired)
	}
}
