package membership_test

import (
	"errors"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/aggregate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
)

func TestVotersRegisterEachKeyOnceInOneChangeOfVoters(t *testing.T) {
	f := newFixture(4, 8)
	previous := membership.GetVoterKeys(f.members)
	claims := []membership.SignedChange{
		membership.NewRegisteringClaim(f.ID, f.ServerKeys[0], "operator-0", 0),
		membership.NewRegisteringClaim(f.ID, f.ServerKeys[2], "operator-1", 0),
	}
	if f.members.HasEffect(claims[0].Change) {
		t.Error("HasEffect = true for a voter without a key")
	}
	err := f.edit(func(editor *membership.Editor) error {
		return errors.Join(editor.Apply(claims[0]), editor.Apply(claims[1]))
	})
	keys := membership.GetVoterKeys(f.members)
	if err != nil || !f.members.HasEffect(claims[0].Change) || keys.HashVoters() == previous.HashVoters() || f.members.VoterChangeCount != 1 {
		t.Fatalf("Apply = %v with voterChangeCount=%d, expected one change of the voters' hash", err, f.members.VoterChangeCount)
	}
	if !keys.HasAggregationKey(keys.Voters[1]) || keys.HasAggregationKey(keys.Voters[2]) || f.members.Servers[0].VoteEndedEpoch != 0 {
		t.Errorf("keys=%x, expected those of the first two voters, whose votes continue", keys.AggregationKeys)
	}
	if err := f.edit(func(editor *membership.Editor) error { return editor.Apply(claims[0]) }); !errors.Is(err, membership.ErrNoEffect) {
		t.Errorf("a second registration: %v, expected ErrNoEffect", err)
	}
	if err := f.claimVote(f.ServerKeys[1], "operator-0"); err != nil || len(membership.GetVoterKeys(f.members).AggregationKeys[0]) > 0 {
		t.Errorf("claimVote = %v, expected a standby that does not inherit the key", err)
	}
}

func TestRegistrationNeedsFormat4AClaimAndPossession(t *testing.T) {
	for name, testCase := range map[string]struct {
		archive membershiptest.Archive
		alter   func(membershiptest.Archive, *membership.Change)
	}{
		"format 3": {membershiptest.NewFormat3(4, 8), func(membershiptest.Archive, *membership.Change) {}},
		"another server's key": {membershiptest.New(4, 8), func(archive membershiptest.Archive, change *membership.Change) {
			change.Registration = new(aggregate.NewRegistration(archive.ID, archive.ServerKeys[2]))
		}},
		"no key":       {membershiptest.New(4, 8), func(_ membershiptest.Archive, change *membership.Change) { change.Registration.Key = nil }},
		"another kind": {membershiptest.New(4, 8), func(_ membershiptest.Archive, change *membership.Change) { change.Kind = membership.SetVoterCandidates }},
	} {
		archive := testCase.archive
		f := &fixture{Archive: archive, members: archive.Genesis.Members}
		change := membership.NewRegisteringClaim(f.ID, f.ServerKeys[0], "operator-0", 0).Change
		testCase.alter(archive, &change)
		if err := f.apply(change, f.ServerKeys[0], f.OperatorKeys[0]); err == nil || f.members != archive.Genesis.Members {
			t.Errorf("%s: Apply = %v, expected an error and no change", name, err)
		}
	}
}
