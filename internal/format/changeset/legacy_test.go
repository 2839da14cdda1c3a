package changeset_test

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func signCancellation(archive membershiptest.Archive, lastValidEpoch uint64) changeset.Change {
	publication := changeset.Publication{LastValidEpoch: lastValidEpoch, IsCancellation: true}
	return changeset.Change{Files: &changeset.FileChange{Publication: signing.Sign(archive.PublisherKey, archive.ID, publication)}}
}

func newFormat3Archive() membershiptest.Archive {
	return membershiptest.NewCustom(4, 4, membership.DefaultPolicy(), func(founding *membership.Founding) { founding.Format = 3 })
}

func TestCancellationExpiresEarlierPublications(t *testing.T) {
	archive := newFormat3Archive()
	state := changesettest.NewMemoryState(archive.Genesis)
	signAddition := func(path string, lastValidEpoch uint64, isCancellation bool) changeset.Change {
		change := changesettest.Sign(archive, add(path))
		publication := changeset.Publication{LastValidEpoch: lastValidEpoch, Operations: []changeset.Operation{add(path)}, IsCancellation: isCancellation}
		change.Files.Publication = signing.Sign(archive.PublisherKey, archive.ID, publication)
		return change
	}
	advance(t, state, signCancellation(archive, 1000), signCancellation(archive, 500), signAddition("same-epoch", 1000, false))
	edit := membership.Change{Kind: membership.SetAddress, LastValidEpoch: changesettest.NeverExpires, Address: "https://example.org"}
	advance(t, state, changeset.Change{Membership: new(membership.SignedChange{Change: edit}.Endorse(archive.ID, archive.AdminKey))})
	unauthorized := archive
	unauthorized.PublisherKey = archive.OperatorKeys[0]
	for name, test := range map[string]struct {
		change   changeset.Change
		expected changeset.Code
	}{
		"cancelled publication":       {signAddition("new", 1000, false), changeset.CodeExpired},
		"certified publication":       {signAddition("same-epoch", 1000, false), changeset.CodeApplied},
		"later publication":           {signAddition("new", 1001, false), ""},
		"replayed cancellation":       {signCancellation(archive, 1000), changeset.CodeApplied},
		"cancellation at the bound":   {signCancellation(archive, 1002), ""},
		"cancellation past the bound": {signCancellation(archive, 1003), changeset.CodeInvalid},
		"cancellation with operation": {signAddition("new", 1001, true), changeset.CodeInvalid},
		"cancellation by an operator": {signCancellation(unauthorized, 1001), changeset.CodeUnauthorized},
	} {
		_, screenErr := state.Screen(test.change)
		if err := state.Check(test.change); getCode(err) != test.expected || getCode(screenErr) != test.expected {
			t.Errorf("%s: Check = %v and Screen = %v, expected code=%q", name, err, screenErr, test.expected)
		}
	}
}

func TestFormat2RejectsACancellation(t *testing.T) {
	archive := membershiptest.NewFormat2(4, 4)
	if err := changesettest.NewMemoryState(archive.Genesis).Check(signCancellation(archive, 1000)); getCode(err) != changeset.CodeInvalid {
		t.Errorf("Check = %v, expected code=%q", err, changeset.CodeInvalid)
	}
}

func TestCancellationReportsItsLastValidEpoch(t *testing.T) {
	if epoch := signCancellation(membershiptest.New(4, 4), 1000).Files.GetLastValidEpoch(); epoch != 1000 {
		t.Errorf("GetLastValidEpoch = %d, expected 1000", epoch)
	}
}
