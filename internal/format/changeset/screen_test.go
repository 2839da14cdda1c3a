package changeset_test

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func TestScreenRefusesForgedAndReplayedChanges(t *testing.T) {
	state, forged, withoutReceipts := newState(t), sign(add("new")), sign(add("new"))
	forged.Files.Publication.Signature[0] ^= 1
	withoutReceipts.Files.Receipts = nil
	for name, testCase := range map[string]struct {
		change   changeset.Change
		expected changeset.Code
	}{
		"valid":                 {sign(add("new")), ""},
		"receipts are not read": {withoutReceipts, ""},
		"forged":                {forged, changeset.CodeInvalid},
		"replayed":              {sign(add("file"), add("directory/file")), changeset.CodeApplied},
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
	change := sign(add("new"))
	change.Files.Publication = signing.Sign(archive.PublisherKey, archive.ID, changeset.Publication{LastValidEpoch: state.Header.Epoch, Operations: []changeset.Operation{add("new")}})
	if actual := change.Files.GetLastValidEpoch(); actual != state.Header.Epoch {
		t.Errorf("GetLastValidEpoch = %d, expected %d", actual, state.Header.Epoch)
	}
	_, err := state.Screen(change)
	if actual := getCode(err); actual != changeset.CodeExpired {
		t.Errorf("Screen after the last valid epoch has code=%q, expected %q", actual, changeset.CodeExpired)
	}
}
