package voter

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/publicerror"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Status describes this server's part in certifying the next epoch.
type Status struct {
	// Epoch is the epoch being decided: the last certified one plus 1.
	Epoch uint64      `json:"epoch"`
	Round uint64      `json:"round"`
	Phase epoch.Phase `json:"phase"`
	// IsStarting is set until the server has caught up, and its restore delay has passed.
	IsStarting bool `json:"-"`
	// IsStalled is set if the epoch is overdue or this server cannot vote in it.
	IsStalled bool `json:"stalled"`
	// Explanation says what this server waits for, in one sentence.
	Explanation string `json:"explanation"`
	// MissingVoters lists, during a stall, the voters and witnesses that this server has not heard from.
	// On a server that does not vote, it lists those that are unreachable or unverified.
	MissingVoters []signing.PublicKey `json:"missing_voters,omitempty"`
	// FailedVoters lists the voters for which [Service.HasDiskFailure] is true.
	FailedVoters []signing.PublicKey `json:"failed_voters,omitempty"`
	// PendingCount is the number of changes in this server's pool.
	PendingCount int `json:"pending_count"`
}

// statusBoard passes the event loop's view to readers, so that a slow disk does not block them.
type statusBoard struct {
	mutex     sync.Mutex
	status    Status
	saveError error
}

// setSaveError reports whether saving has started or stopped failing.
func (b *statusBoard) setSaveError(err error) (isChanged bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	isChanged, b.saveError = (err == nil) != (b.saveError == nil), err
	return isChanged
}

// handlePosition serves [MethodPosition]. It fails while the server cannot save a lock.
func (b *statusBoard) handlePosition(context.Context, signing.PublicKey, []byte) ([]byte, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return signing.Encode(epoch.Position{Epoch: b.status.Epoch, Round: b.status.Round}), b.saveError
}

func (s *Service) publishStatus() {
	if s.starting != nil {
		return
	}
	position := s.machine.Position()
	status := Status{
		Epoch: position.Epoch, Round: position.Round, Phase: s.machine.Status().Phase,
		MissingVoters: s.machine.ListMissingVoters(), PendingCount: len(s.pool.entries),
	}
	s.status.mutex.Lock()
	defer s.status.mutex.Unlock()
	s.status.status = status
}

// Status returns the current status. It never waits for the event loop.
func (s *Service) Status() Status {
	s.status.mutex.Lock()
	status := s.status.status
	s.status.mutex.Unlock()
	state, saveError := s.config.Ledger.Current(), s.GetDiskError()
	for _, voter := range state.Voters {
		if s.HasDiskFailure(voter) {
			status.FailedVoters = append(status.FailedVoters, voter)
		}
	}
	isOverdue := s.config.Now().Sub(state.Header.Time()) > 2*s.config.Policy.EpochInterval
	// A voter that has answered may have stopped since.
	status.MissingVoters = slices.Clone(status.MissingVoters)
	for _, key := range slices.Concat(state.Voters, state.Members.Witnesses) {
		isDown := s.isSuspected(state.Members, key) || (status.Phase == epoch.PhaseNotVoting && s.config.GetAuditStatus(key).UnverifiedFor > 0)
		if isDown && status.Phase != epoch.PhaseIdle && status.Phase != epoch.PhaseVoting && !slices.Contains(status.MissingVoters, key) {
			status.MissingVoters = append(status.MissingVoters, key)
		}
	}
	describeQuorum := func() string { return describeQuorum(state.Members, status.MissingVoters) }
	switch historyError := s.config.checkVoting(state.Header.Epoch + 1); {
	case status.Phase == "":
		status.Epoch, status.Phase, status.IsStarting = state.Header.Epoch+1, epoch.PhaseRestarting, true
		status.Explanation = "this server has restarted and votes once it has the newest epoch, and as the only voter at most half an epoch interval later"
	case saveError != nil:
		status.IsStalled, status.Explanation = true, "this server cannot save its voting state: "+publicerror.DescribeSystemError(saveError)
	case historyError != nil:
		status.IsStalled, status.Explanation = true, historyError.Error()
	case status.Phase == epoch.PhaseIncomplete:
		status.IsStalled = true
		status.Explanation = "too few voters still have the anchor and the data directory that they last voted with; start the others, or run `mirrormesh recover`"
	case status.Phase == epoch.PhaseRestarting:
		status.IsStalled = countPresent(state.Voters, status.MissingVoters) < state.Voters.QuorumSize() ||
			countPresent(state.Members.Witnesses, status.MissingVoters) < state.Members.CountRequiredWitnesses()
		status.Explanation = "this server has restarted and votes once a quorum has answered it: " + describeQuorum()
	case status.Phase == epoch.PhaseStalled:
		status.IsStalled, status.Explanation = true, fmt.Sprintf("round %d has no quorum: %s", status.Round, describeQuorum())
	case status.Phase == epoch.PhaseVoting:
		status.IsStalled, status.Explanation = isOverdue, fmt.Sprintf("round %d is in progress", status.Round)
	case status.Phase == epoch.PhaseIdle:
		status.Explanation = "no change is pending at this voter"
	default:
		status.IsStalled, status.Explanation = isOverdue, "this server does not vote; as far as it can tell, "+describeQuorum()
	}
	return status
}

func countPresent(servers, missing []signing.PublicKey) int {
	return len(slices.DeleteFunc(slices.Clone(servers), func(key signing.PublicKey) bool { return slices.Contains(missing, key) }))
}

func describeQuorum(members *membership.Membership, missing []signing.PublicKey) string {
	voters := members.VoterSet()
	text := fmt.Sprintf("%d of %d voters are present, and %d are needed", countPresent(voters, missing), len(voters), voters.QuorumSize())
	if len(members.Witnesses) > 0 {
		text += fmt.Sprintf("; %d of %d witnesses are present, and %d are needed (start them, or run `mirrormesh recover` if they are lost)",
			countPresent(members.Witnesses, missing), len(members.Witnesses), members.CountRequiredWitnesses())
	}
	return text
}
