package membership_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/golden"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func newFormat2Fixture(operatorCount, serverCount int) *fixture {
	archive := membershiptest.NewFormat2(operatorCount, serverCount)
	return &fixture{Archive: archive, members: archive.Genesis.Members}
}

// applyDraft applies change with the current revision of its subject.
func (f *fixture) applyDraft(change membership.Change, keys ...signing.PrivateKey) error {
	change, _ = f.members.DraftChange(change, f.epoch)
	return f.apply(change, keys...)
}

func (f *fixture) listGovernanceKeys(extra ...signing.PrivateKey) []signing.PrivateKey {
	return append(extra, f.AdminKey, f.OperatorKeys[0], f.OperatorKeys[1])
}

func (f *fixture) upgradeToFormat3() error {
	return f.applyDraft(membership.Change{Kind: membership.UpgradeFormat, Format: 3}, f.AdminKey)
}

func (f *fixture) excludeServer(key signing.PublicKey, doubleVote bool) error {
	return f.edit(func(editor *membership.Editor) error { return editor.Exclude(key, doubleVote) })
}

func newKeyRotation(key signing.PrivateKey) membership.Change {
	return membership.Change{Kind: membership.RotateOperatorKey, Operator: "operator-3", Keys: []signing.PublicKey{key.Public()}}
}

func TestRotationToTheCurrentKeyAdvisesToKeepIt(t *testing.T) {
	// A rotation before format 3 leaves no former key, like the first key here.
	archive := membershiptest.New(4, 8)
	change := newKeyRotation(archive.OperatorKeys[3])
	change.LastValidEpoch = 1
	err := membership.NewEditor(archive.ID, 1, archive.Genesis.Members).Preview(change)
	if err == nil || !strings.Contains(err.Error(), `already the current key of operator "operator-3"; keep it`) {
		t.Errorf("Preview: err=%v, expected the advice to keep the key", err)
	}
}

func TestOperatorKeyCannotInvalidateADecisionOfGovernance(t *testing.T) {
	newKey, thiefKey := deriveKey("new"), deriveKey("thief")
	for _, decision := range []membership.Change{
		newKeyRotation(newKey),
		{Kind: membership.SetVoting, Operator: "operator-3", NonVoting: true},
		{Kind: membership.SetOperatorPrefix, Operator: "operator-3", Prefix: "192.0.2.0/24"},
		{Kind: membership.EditServers, Operator: "operator-3", Keys: []signing.PublicKey{deriveKey("server-7").Public()}},
		{Kind: membership.ReinstateOperator, Operator: "operator-3"},
	} {
		for format, f := range map[int]*fixture{2: newFormat2Fixture(4, 8), 3: newFixture(4, 8)} {
			require.NoError(t,
				f.applyDraft(membership.Change{Kind: membership.SetVoterCandidates, Operator: "operator-3"}, f.OperatorKeys[3]),
				f.applyDraft(newKeyRotation(thiefKey), f.OperatorKeys[3], thiefKey))
			if f.apply(decision, thiefKey, newKey) == nil {
				t.Errorf("format=%d kind=%s: the operator's own change applied with an earlier revision", format, decision.Kind)
			}
			if err := f.apply(decision, f.listGovernanceKeys(newKey)...); (err == nil) != (format == 3) || (err == nil && !f.members.HasEffect(decision)) {
				t.Errorf("format=%d kind=%s: error=%v, expected the effect in format 3 only", format, decision.Kind, err)
			}
			if f.apply(decision, f.listGovernanceKeys(newKey)...) == nil {
				t.Errorf("format=%d kind=%s: the decision applied twice", format, decision.Kind)
			}
		}
	}
}

func TestLaterAdminSignatureOrUpgradeInvalidatesAnEarlierDecision(t *testing.T) {
	votingOff := membership.Change{Kind: membership.SetVoting, Operator: "operator-3", NonVoting: true}
	for format, f := range map[int]*fixture{2: newFormat2Fixture(4, 8), 3: newFixture(4, 8)} {
		require.NoError(t, f.apply(votingOff, f.OperatorKeys[3]),
			f.applyDraft(membership.Change{Kind: membership.SetVoting, Operator: "operator-3"}, f.OperatorKeys[3], f.AdminKey))
		if format == 2 {
			require.NoError(t, f.upgradeToFormat3())
		}
		if f.apply(votingOff, f.listGovernanceKeys()...) == nil {
			t.Errorf("format=%d: a change of revision 0 undid a later one that the admins signed", format)
		}
	}
}

func TestReplacedOperatorKeyIsNeverAcceptedAgain(t *testing.T) {
	f := newFixture(4, 4)
	first, second := f.OperatorKeys[3], deriveKey("second")
	require.NoError(t, f.applyDraft(newKeyRotation(second), first, second))
	admission := newAdmission("new", "192.0.2.0/24", 1)
	admission.Admission.Key = first.Public()
	if f.applyDraft(newKeyRotation(first), first, second) == nil || f.apply(admission, f.listGovernanceKeys(first)...) == nil {
		t.Error("a rotation or an admission accepted a replaced operator key")
	}
}

func TestOperatorAloneAddsAtMost16FormerKeys(t *testing.T) {
	f := newFixture(4, 4)
	current := f.OperatorKeys[3]
	for index := range 16 {
		next := deriveKey(fmt.Sprint("key", index))
		require.NoError(t, f.applyDraft(newKeyRotation(next), current, next))
		current = next
	}
	last := deriveKey("last")
	if err := f.applyDraft(newKeyRotation(last), current, last); !errors.Is(err, membership.ErrUnauthorized) {
		t.Errorf("error=%v, expected %v", err, membership.ErrUnauthorized)
	}
	require.NoError(t, f.applyDraft(newKeyRotation(last), f.listGovernanceKeys(last)...))
}

func TestDoubleVoteOfAnExcludedServerBarsItsOperatorOnce(t *testing.T) {
	f := newFixture(5, 10)
	voter := f.members.Operators[3].Voter
	require.NoError(t, f.excludeServer(voter, false), f.claimVote(f.ServerKeys[7], "operator-3"), f.excludeServer(voter, true))
	if operator := f.members.Operators[3]; !operator.VoteBarred || operator.HasVoter() {
		t.Fatalf("operator=%+v, expected it to be barred", operator)
	}
	require.NoError(t, f.applyDraft(membership.Change{Kind: membership.ReinstateOperator, Operator: "operator-3"}, f.AdminKey))
	upgraded := newFormat2Fixture(5, 10)
	require.NoError(t, upgraded.excludeServer(voter, true), upgraded.upgradeToFormat3())
	for _, err := range []error{f.excludeServer(voter, true), f.excludeServer(voter, false), upgraded.excludeServer(voter, true)} {
		if !errors.Is(err, membership.ErrNoEffect) {
			t.Errorf("error=%v for repeated evidence, expected %v", err, membership.ErrNoEffect)
		}
	}
}

func TestRemovingAVoterKeepsTheOfflineTolerance(t *testing.T) {
	added := []membership.NewServer{{Key: deriveKey("new").Public(), Name: "new"}}
	for voterCount := 2; voterCount <= 10; voterCount++ {
		for successor, servers := range map[signing.PublicKey][]membership.NewServer{added[0].Key: added, deriveKey("server-1").Public(): nil} {
			f := newFixture(voterCount, 2*voterCount)
			removed := []signing.PublicKey{f.members.Operators[0].Voter}
			require.NoError(t, f.apply(membership.Change{Kind: membership.EditServers, Operator: "operator-0", Keys: removed, Servers: servers}, f.OperatorKeys[0]))
			voters, operator := f.members.VoterSet(), f.members.Operators[0]
			if actual, expected := len(voters)-voters.QuorumSize(), voterCount-membership.QuorumSize(voterCount); actual != expected {
				t.Errorf("voterCount=%d: offlineTolerance=%d, expected %d", voterCount, actual, expected)
			}
			// With any other count the quorum shrinks, and must not depend on the successor.
			if isTransferred := operator.Voter == successor; isTransferred != (voterCount%3 == 1) || isTransferred != operator.HasVoter() {
				t.Errorf("voterCount=%d: voter=%s, successor=%s", voterCount, operator.Voter, successor)
			}
		}
	}
}

func TestFormat3EncodingIsStable(t *testing.T) {
	archive, newKey := membershiptest.NewFormat3(4, 4), deriveKey("new")
	f := &fixture{Archive: archive, members: archive.Genesis.Members}
	require.NoError(t, f.apply(newKeyRotation(newKey), f.listGovernanceKeys(newKey)...), f.excludeServer(f.members.Operators[2].Voter, true))
	golden.Check(t, "testdata/format-3.hex", fmt.Appendf(nil, "%s\n%x\n", f.ID, signing.Encode(f.members)))
}

func TestInactiveKeysShareOneAccount(t *testing.T) {
	f := newFixture(4, 12)
	removed, excluded, active := f.ServerKeys[10].Public(), f.ServerKeys[11].Public(), f.ServerKeys[9].Public()
	require.NoError(t, f.excludeServer(excluded, false),
		f.apply(membership.Change{Kind: membership.EditServers, Operator: "operator-3", Keys: []signing.PublicKey{removed}}, f.OperatorKeys[3]))
	for key, expected := range map[signing.PublicKey]int{active: 3, removed: membership.UnknownOperator, excluded: membership.UnknownOperator, {1}: membership.UnknownOperator} {
		if actual := f.members.FindAccount(key); actual != expected {
			t.Errorf("key=%s: account=%d, expected %d", key, actual, expected)
		}
	}
}

func TestGovernanceWaitsForNoOperatorWithoutAServer(t *testing.T) {
	f, admission := newFormat2Fixture(3, 3), newAdmission("new", "192.0.2.0/24", 1)
	for _, index := range []int{1, 2} {
		departure := membership.Change{Kind: membership.EditServers, Operator: fmt.Sprint("operator-", index), Keys: []signing.PublicKey{f.ServerKeys[index].Public()}}
		require.NoError(t, f.apply(departure, f.OperatorKeys[index]))
	}
	formatErr := f.apply(admission, f.AdminKey, f.OperatorKeys[0], deriveKey("new"))
	require.NoError(t, f.upgradeToFormat3())
	for _, err := range []error{formatErr, f.apply(admission, f.AdminKey, deriveKey("new"))} {
		if !errors.Is(err, membership.ErrUnauthorized) {
			t.Errorf("error=%v in format 2 or without the remaining operator, expected %v", err, membership.ErrUnauthorized)
		}
	}
	require.NoError(t, f.apply(admission, f.AdminKey, f.OperatorKeys[0], deriveKey("new")))
}
