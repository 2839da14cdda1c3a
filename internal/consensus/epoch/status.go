package epoch

import (
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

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
	PhaseIdle       Phase = "idle"
	PhaseVoting     Phase = "voting"
	// PhaseStalled means that this voter's timeout has gone to every voter without forming a quorum.
	PhaseStalled Phase = "stalled"
)

// Position returns the current position.
func (m *Machine) Position() Position {
	return Position{Epoch: m.epoch, Round: m.round.number, HasProposal: m.round.proposal != nil || m.lock != nil}
}

// IsAwaitingLargeProposal reports whether the round has a change set above [MaxInlineBytes], and this voter has not timed out.
func (m *Machine) IsAwaitingLargeProposal() bool {
	return m.hasLargeProposal() && m.round.timeout.vote == nil
}

// Phase returns the current phase.
func (m *Machine) Phase() Phase {
	switch {
	case m.selfIndex < 0:
		return PhaseNotVoting
	case !m.restart.isFinished:
		return PhaseRestarting
	case !m.isActive:
		return PhaseIdle
	case m.round.timeout.resendCount > 2:
		return PhaseStalled
	default:
		return PhaseVoting
	}
}

// ListMissingVoters returns the voters whose answer or timeout a restarting or stalled machine lacks.
func (m *Machine) ListMissingVoters() (missing []signing.PublicKey) {
	phase := m.Phase()
	timeout := certificate.Vote{Type: certificate.Timeout, Round: m.round.number}
	for index, voter := range m.voters {
		if (phase == PhaseRestarting && m.restart.answers[index] == nil) || (phase == PhaseStalled && m.votes.findVote(timeout, index) == nil) {
			missing = append(missing, voter)
		}
	}
	return missing
}
