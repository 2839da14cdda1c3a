package epoch

import (
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// stalledResendCount is the number of unanswered copies of a message after which a voter is stalled.
const stalledResendCount = 3

// Position is where a machine is in the protocol.
type Position struct {
	// Epoch is the epoch being decided: the last certified one plus 1.
	Epoch uint64 `cbor:"1,keyasint"`
	Round uint64 `cbor:"2,keyasint,omitempty"`
	// HasProposal is set if a change that arrives now is too late for this round.
	HasProposal bool `cbor:"3,keyasint,omitempty"`
}

// Phase summarizes what a machine waits for.
type Phase string

// The phases.
const (
	PhaseNotVoting  Phase = "not-voting"
	PhaseRestarting Phase = "restarting"
	// PhaseIncomplete means that a quorum has answered Restart, and too few of them are intact.
	PhaseIncomplete Phase = "incomplete"
	PhaseIdle       Phase = "idle"
	PhaseVoting     Phase = "voting"
	// PhaseStalled means that this voter has asked the other voters or its witnesses repeatedly, and lacks a quorum.
	PhaseStalled Phase = "stalled"
)

// Position returns the current position.
func (m *Machine) Position() Position {
	return Position{Epoch: m.epoch, Round: m.round.number, HasProposal: m.round.proposal != nil || m.round.isBuilding || m.lock != nil}
}

// Status is a snapshot of a machine.
type Status struct {
	Phase Phase
	// RestartEpoch is the epoch in which Restart finished, or 0 while it runs.
	RestartEpoch uint64
	// IsIntact is false while the server may have lost a lock that it signed for.
	IsIntact bool
	// IsAwaitingSlowProposal is set if the round's proposal is large or takes long to check, and this voter has not timed out.
	IsAwaitingSlowProposal bool
}

// Status returns the current status.
func (m *Machine) Status() Status {
	status := Status{Phase: PhaseVoting, RestartEpoch: m.restart.epoch, IsIntact: m.isIntact(), IsAwaitingSlowProposal: m.hasSlowProposal() && m.round.timeout.vote == nil}
	switch {
	case !m.isVoter():
		status.Phase = PhaseNotVoting
	case m.restart.hasQuorum && !m.intersectsEveryQuorum(func(index int) bool { return m.restart.responders[index].isIntact }):
		status.Phase = PhaseIncomplete
	case !m.restart.isFinished:
		status.Phase = PhaseRestarting
	case !m.isActive:
		status.Phase = PhaseIdle
	case m.round.timeout.resend.count > stalledResendCount || (m.isAwaitingWitnesses() && m.witness.resend.count > stalledResendCount):
		status.Phase = PhaseStalled
	}
	return status
}

// ListMissingVoters returns the voters and witnesses whose answer or timeout a restarting or stalled machine lacks.
func (m *Machine) ListMissingVoters() (missing []signing.PublicKey) {
	phase := m.Status().Phase
	if phase == PhaseStalled && !m.isAwaitingWitnesses() {
		return m.votes.listAbsentVoters(certificate.Timeout)
	}
	for index, key := range m.signers {
		isUnheard := m.restart.responders != nil && m.restart.responders[index].incarnation == nil
		if index != m.selfIndex && phase != PhaseNotVoting && (isUnheard || (phase == PhaseStalled && m.witness.stored[index].hash != m.lockedBody.hash)) {
			missing = append(missing, key)
		}
	}
	return missing
}
