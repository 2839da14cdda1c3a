package epoch

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// proposeLargeChangeSet delivers a proposal that names the largest size.
func proposeLargeChangeSet(t *testing.T, m *Machine, round uint64) {
	t.Helper()
	proposer, message := newProposal(1, round, nil)
	message.ChangeSetBytes = MaxChangeSetBytes
	receive(t, m, proposer, message)
}

func newTimeout(voter int, incarnation signing.Incarnation) *Message {
	vote := certificate.Vote{Type: certificate.Timeout, Incarnation: incarnation, Epoch: testEpoch}
	return &Message{Kind: KindTimeout, Epoch: testEpoch, Vote: signVote(voter, vote), IsBroadcast: true}
}

func TestRoundEndsAtOnceOnlyIfItsProposerHasRestarted(t *testing.T) {
	const proposer, otherVoter = 1, 0
	for name, testCase := range map[string]struct {
		firstVoter, secondVoter int
		incarnation             signing.Incarnation
		isAbandoned             bool
	}{
		"restarted proposer":      {proposer, otherVoter, signing.Incarnation{1}, true},
		"slow proposer":           {proposer, otherVoter, signing.Incarnation{}, false},
		"another restarted voter": {otherVoter, proposer, signing.Incarnation{1}, false},
	} {
		m := newReadyMachine(t)
		proposeLargeChangeSet(t, m, 0)
		effects := receive(t, m, testCase.firstVoter, newTimeout(testCase.firstVoter, testCase.incarnation))
		if actual := hasVote(effects.Messages, certificate.Timeout); actual != testCase.isAbandoned {
			t.Errorf("%s: hasTimedOut=%t, expected %t", name, actual, testCase.isAbandoned)
		}
		receive(t, m, testCase.secondVoter, newTimeout(testCase.secondVoter, signing.Incarnation{}))
		m.Tick(m.Deadline())
		if isCongested := m.congestionShift > 0; m.round.number != 1 || isCongested == testCase.isAbandoned {
			t.Errorf("%s: round=%d isCongested=%t, expected 1 and %t", name, m.round.number, isCongested, !testCase.isAbandoned)
		}
	}
}

func TestReplicationRemovesTheAllowanceOfTwoRounds(t *testing.T) {
	m := newReadyMachine(t)
	m.config.IsReplicating = func() bool { return true }
	for round := range uint64(3) {
		proposer, message := newProposal(1, round, nil)
		message.ChangeSet, message.ChangeSetBytes = nil, MaxChangeSetBytes
		receive(t, m, proposer, message)
		if hasAllowance := m.getRoundDeadline() > m.getRoundTimeout(); hasAllowance != (round == 2) {
			t.Errorf("round=%d: hasAllowance=%t", round, hasAllowance)
		}
	}
}
