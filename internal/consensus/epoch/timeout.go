package epoch

import (
	"fmt"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// maxGrowthCount caps the round timeout at 1.5^12, about 130, times its first value.
	maxGrowthCount = 12
	// transferBytesPerSecond is the uplink that the timeout of a large proposal assumes.
	transferBytesPerSecond = 8 << 20
	// A large proposal that times out despite its transfer allowance doubles that, up to 2^maxCongestionShift times and
	// maxTransferAllowance. So a lost or withheld change set costs little more than the last one that was tried.
	// Each stalled round of an epoch multiplies that limit by 1.5, so that even slower links make progress.
	maxCongestionShift   = 8
	maxTransferAllowance = 40 * time.Second
	// replicatedRoundCount is the number of stalled rounds after which [Config.IsReplicating] has no effect,
	// so that a change set that cannot be replicated still gets its transfer allowance.
	replicatedRoundCount = 2
	// maxHolderAllowanceCount caps the transfer allowance of a voter that has the change set, in round timeouts.
	// The voters that lack it keep the round open, since it ends only with a quorum of timeouts.
	maxHolderAllowanceCount = 2
	// buildTimeoutCount is how long any build may last, in round timeouts.
	buildTimeoutCount = 4
	// storeTimeFactor is how long a witness waits for a change set before it fetches it, in multiples of its transfer time.
	storeTimeFactor = 8
	// resendAggregatorCount is the number of later proposers that receive the first resend.
	resendAggregatorCount = 3
	// maxSkipCount bounds the rounds of an epoch that are skipped on a suspicion, other than that of a disconnected proposer.
	maxSkipCount = 16
)

// timeoutState is the part of a round that ends it without a certificate.
type timeoutState struct {
	// vote is this voter's timeout, once signed. It does not end its voting in the round.
	vote *SignedVote
	// isSkipped is set if vote was signed on a suspicion that counts against maxSkipCount, and isExpired if at the round's deadline.
	isSkipped, isExpired bool
	// isDeclined is set if the proposer timed out without proposing.
	isDeclined bool
	// isAbandoned is set if the proposer timed out with another incarnation than that of its proposal.
	// It has restarted, and will not aggregate the round's votes. A sole voter sets it to propose its witnesses' lock.
	isAbandoned bool
	// isBlocked is set once more voters have timed out than a quorum can do without.
	isBlocked bool
	// forwardAt is when an aggregator forwards such timeouts. It is 0 until they are known.
	forwardAt       time.Duration
	aggregatorIndex int
	resend          resendTimer
}

// getRoundTimeout returns the timeout without the transfer and the check of the proposal.
func (m *Machine) getRoundTimeout() time.Duration { return m.growTimeout(m.config.RoundTimeout) }

func (s *epochState) growTimeout(timeout time.Duration) time.Duration {
	for range min(s.stalledCount, maxGrowthCount) {
		timeout += timeout / 2
	}
	return timeout
}

// getTransferAllowance returns the time that the proposal's change set needs for two relay hops.
func (m *Machine) getTransferAllowance() time.Duration {
	if m.round.proposal == nil {
		return 0
	}
	allowance := 2 * time.Duration(m.getRelayGroupSize()) * getTransferTime(m.round.proposal.changeSetBytes)
	return min(allowance<<m.congestionShift, m.growTimeout(maxTransferAllowance))
}

// getRoundDeadline returns the time at which this voter signs a timeout of an active round. Its own work
// never counts against the round, and the other voters get as long again for theirs.
func (m *Machine) getRoundDeadline() time.Duration {
	round := &m.round
	deadline := round.timerStartedAt + m.getRoundTimeout()
	switch {
	case round.isBuilding || m.checks.hasHash(round.getProposedHash()) || m.isAwaitingWitnesses():
		return Never
	case m.lock.Rank() == round.number+1:
		return deadline
	case !m.lacksChangeSet():
		// A pause of this process during its work would otherwise extend the round by as much.
		// It grows linearly: 130 times a long build would make one lost message stall the round for half an hour.
		workAllowance := min(round.workTime, m.maxBuildTime) * time.Duration(2+m.stalledCount) / 2
		return deadline + workAllowance + min(m.getTransferAllowance(), maxHolderAllowanceCount*m.getRoundTimeout())
	case round.hasLargeProposal() && m.expectsReplicas():
		return deadline
	default:
		return deadline + m.getTransferAllowance()
	}
}

// expectsReplicas reports whether the round allows no time for the transfer of a change set, since its changes have been replicated.
func (m *Machine) expectsReplicas() bool {
	return m.stalledCount < replicatedRoundCount && m.config.IsReplicating != nil && m.config.IsReplicating()
}

// isAwaitingWitnesses reports whether a sole voter has locked in this round. No later round would bring its witnesses back.
func (m *Machine) isAwaitingWitnesses() bool {
	return len(m.getWitnesses()) > 0 && m.round.hasAggregatedPrepares && !m.round.hasCommitted
}

func (r *roundState) hasLargeProposal() bool {
	return r.proposal != nil && r.proposal.changeSetBytes > MaxInlineBytes
}

// hasSlowProposal reports whether the round's transfer or work may delay messages by more than a probe's timeout.
func (m *Machine) hasSlowProposal() bool {
	pending := m.checks.findHash(m.round.getProposedHash())
	return m.round.hasLargeProposal() || m.round.workTime > m.config.RoundTimeout/4 || (m.round.buildStartedAt != 0 && !m.isProposer()) ||
		(pending != nil && m.now-pending.startedAt > m.config.RoundTimeout/4)
}

// relaxCongestion is called when an epoch ends. It shortens the allowance if a quarter of it was enough.
func (m *Machine) relaxCongestion() {
	if !m.round.hasLargeProposal() || m.now-m.round.proposal.arrivedAt < m.getTransferAllowance()/4 {
		m.congestionShift = max(0, m.congestionShift-1)
	}
}

func getTransferTime(byteCount int) time.Duration {
	return time.Duration(byteCount) * (time.Second / transferBytesPerSecond)
}

// timeOut signs the round's timeout when the round is skipped or has stalled, and sends it.
func (m *Machine) timeOut() {
	if !m.restart.isFinished {
		return
	}
	state := &m.round.timeout
	if state.vote == nil {
		switch isDisconnected := m.isProposerDisconnected(); {
		case m.isRoundLost():
		case m.shouldSkipProposer():
			state.isSkipped = !isDisconnected
		case m.isActive && m.hasElapsed(m.getRoundDeadline()):
			state.isExpired = true
		case m.hasSlowProposal() && (m.lock == nil || m.round.hasCommitted) && !isDisconnected:
			return // Quicker voters time out while the others still receive or check it. A quorum has checked one from an earlier round.
		case state.isBlocked:
		case m.skippedCount < maxSkipCount && m.votes.isBlockedWith(m.config.isDisconnected):
			state.isSkipped = true
		default:
			return
		}
		state.vote, state.aggregatorIndex = m.signVote(certificate.Timeout, signing.Hash{}), -1
		if m.isProposer() && m.round.proposal == nil {
			m.broadcast(m.newTimeoutMessage(false, true))
		}
	}
	if aggregatorIndex := m.listAggregators(1)[0]; aggregatorIndex != state.aggregatorIndex {
		state.aggregatorIndex, state.resend = aggregatorIndex, resendTimer{m.now + m.config.RoundTimeout/4, max(1, state.resend.count)}
		m.sendTimeout(aggregatorIndex, false)
	}
	if !m.isActive || !state.resend.expire(&m.clock, m.config.RoundTimeout) {
		return
	}
	if state.resend.count > 2 {
		m.send(m.newTimeoutMessage(true, true), m.votes.listAbsentVoters(certificate.Timeout)...)
		return
	}
	for _, index := range m.listAggregators(resendAggregatorCount) {
		m.sendTimeout(index, true)
	}
}

// isRoundLost reports whether this voter is certain to sign no prepare in the round, or its proposer to aggregate none.
func (m *Machine) isRoundLost() bool {
	return !m.mayVote() || m.round.timeout.isDeclined || m.round.timeout.isAbandoned || m.round.isRefused || m.round.missesLock(m.lock) ||
		slices.Contains(m.round.checkedSenders, m.getProposer(m.round.number))
}

// shouldSkipProposer reports whether the proposer seems to be down, while the other voters can form a quorum.
func (m *Machine) shouldSkipProposer() bool {
	// Suspicion may be wrong, and usually is while a slow proposal occupies the proposer's links or cores.
	// Its limit keeps it from ending every round.
	if m.isProposer() || !m.config.Application.IsSuspected(m.voters[m.getProposer(m.round.number)]) ||
		((m.hasSlowProposal() || m.skippedCount >= maxSkipCount) && !m.isProposerDisconnected()) {
		return false
	}
	suspectedCount := 0
	for index, voter := range m.voters {
		if index != m.selfIndex && m.config.Application.IsSuspected(voter) {
			suspectedCount++
		}
	}
	return suspectedCount < m.getBlockingCount()
}

func (m *Machine) isProposerDisconnected() bool {
	return m.config.isDisconnected(m.voters[m.getProposer(m.round.number)])
}

// listAggregators returns the next count proposers that are not suspected. The list is not empty.
func (m *Machine) listAggregators(count int) []int {
	indexes := make([]int, 0, count)
	for offset := 1; offset <= len(m.voters) && len(indexes) < count; offset++ {
		if index := m.getProposer(m.round.number + uint64(offset)); index == m.selfIndex || !m.config.Application.IsSuspected(m.voters[index]) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (m *Machine) newTimeoutMessage(isResent, isBroadcast bool) *Message {
	message := &Message{Kind: KindTimeout, Vote: m.round.timeout.vote, IsResent: isResent, IsBroadcast: isBroadcast}
	if m.round.proposal != nil {
		message.Observed = &m.round.proposal.vote
	}
	return message
}

func (m *Machine) sendTimeout(aggregatorIndex int, isResent bool) {
	if aggregatorIndex == m.selfIndex {
		m.votes.findTally(certificate.Timeout, m.round.number).isAggregator = true
		return
	}
	m.sendToSigner(m.newTimeoutMessage(isResent, false), aggregatorIndex)
}

func (m *Machine) receiveTimeout(senderIndex int, message *Message) error {
	if message.Vote.Voter != m.voters[senderIndex] {
		return fmt.Errorf("voter=%s is not the sender", message.Vote.Voter)
	}
	if message.Round > m.round.number || (message.IsResent && message.Round < m.round.number) {
		m.sendPosition(message.Vote.Voter, message)
	}
	if message.IsResent && message.IsBroadcast && message.Round == m.round.number && m.round.timeout.vote != nil {
		m.sendToSigner(m.newTimeoutMessage(false, true), senderIndex) // The sender asks only those whose timeout it lacks.
	}
	m.recordVote(&m.votes, *message.Vote, false)
	if t := m.votes.findTally(certificate.Timeout, message.Round); t != nil && !message.IsBroadcast {
		t.isAggregator = true
	}
	return nil
}

// receiveTimeouts joins voters that an aggregator has shown to block the round.
func (m *Machine) receiveTimeouts(message *Message) error {
	if state := m.round.timeout; message.Round != m.round.number || state.vote != nil || state.isBlocked {
		return nil
	}
	err := m.verifyQuorum(*message.Quorum, certificate.Timeout, signing.Hash{}, m.getBlockingCount())
	m.round.timeout.isBlocked = err == nil
	return err
}

// aggregateTimeouts enters the next round on a quorum of timeouts, and otherwise acts on fewer.
func (m *Machine) aggregateTimeouts() {
	t := m.votes.findTally(certificate.Timeout, m.round.number)
	if t == nil {
		return
	}
	state := &m.round.timeout
	if position, hasProposerTimedOut := t.searchVoter(m.getProposer(m.round.number)); hasProposerTimedOut && state.vote == nil {
		if m.round.proposal == nil {
			state.isDeclined = true
		} else if t.votes[position].Incarnation != m.round.proposal.vote.Vote.Incarnation {
			state.isAbandoned = true
		}
	}
	if !state.isBlocked && state.vote == nil {
		state.isBlocked = m.assembleQuorum(certificate.Timeout, t.round, signing.Hash{}, m.getBlockingCount()) != nil
	}
	if state.vote == nil {
		m.timeOut()
	}
	if entry := m.assembleQuorum(certificate.Timeout, t.round, signing.Hash{}, m.voters.QuorumSize()); entry != nil {
		m.enterRound(aggregateQuorum(m.config.Signatures, &m.votes, certificate.Timeout, signing.Hash{}, entry), t.isAggregator)
		return
	}
	if !t.isAggregator || len(t.votes) < m.getBlockingCount() || state.forwardAt == Never {
		return
	}
	// The rest of a quorum usually follows at once, and saves every voter a verification.
	if state.forwardAt == 0 {
		state.forwardAt = m.now + m.config.RoundTimeout/16
	}
	if m.hasElapsed(state.forwardAt) {
		if timeouts := m.assembleQuorum(certificate.Timeout, t.round, signing.Hash{}, m.getBlockingCount()); timeouts != nil {
			state.forwardAt = Never
			m.broadcast(&Message{Kind: KindTimeouts, Entry: m.round.entry, Quorum: aggregateQuorum(m.config.Signatures, &m.votes, certificate.Timeout, signing.Hash{}, timeouts)})
		}
	}
}

// receiveEntry enters the sender's round if the message proves it.
func (m *Machine) receiveEntry(message *Message) error {
	if message.Entry == nil || message.Round <= m.round.number {
		return nil
	}
	if err := m.verifyQuorum(*message.Entry, certificate.Timeout, signing.Hash{}, m.voters.QuorumSize()); err != nil {
		return err
	}
	m.enterRound(message.Entry, false)
	return nil
}

func (m *Machine) enterRound(entry *certificate.Quorum, isAggregator bool) {
	if m.round.hasLargeProposal() && m.lock.Rank() <= m.round.number && !m.round.timeout.isAbandoned && !m.isProposerDisconnected() {
		if m.effects.IsCongested = true; !m.expectsReplicas() {
			m.congestionShift = min(m.congestionShift+1, maxCongestionShift)
		}
	}
	// A round that other voters ended before its proposal says nothing about this voter's timeout.
	if m.round.timeout.isExpired || m.round.proposal != nil {
		m.stalledCount++
	}
	if m.round.timeout.isSkipped {
		m.skippedCount++
	}
	m.round = roundState{number: entry.Round + 1, entry: entry, startedAt: m.now, timerStartedAt: m.now}
	m.votes.setRound(m.round.number)
	if isAggregator {
		m.broadcast(&Message{Kind: KindPosition, Entry: entry})
	}
	m.saveState()
	if m.isVoter() {
		m.sendToSigner(&Message{Kind: KindLockReport, Lock: m.lock}, m.getProposer(m.round.number))
	}
}
