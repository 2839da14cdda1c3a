package epoch

import (
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// maxQueryShift caps the interval between repeats of a query at 2^4 quarters of the first timeout.
const maxQueryShift = 4

// restartState tracks Restart: the queries by which a process learns where an earlier
// process with its key may have signed, since it cannot tell that its disk is old.
type restartState struct {
	isFinished bool
	// epoch and round are the highest position of a quorum, once isFinished is set.
	epoch, round uint64

	// sequence numbers the queries. It is 0 before the first.
	sequence uint64
	// answers and previousAnswers hold, by voter index, the incarnations that answered the open
	// query and the one before it. answers is nil while no query is open.
	answers, previousAnswers []*signing.Incarnation
	// quorumAt is when the open query had a quorum of answers, or Never.
	quorumAt    time.Duration
	resendAt    time.Duration
	resendCount int
}

// mayVote reports whether this process may sign a proposal, prepare or commit in the current round.
func (m *Machine) mayVote() bool {
	isAbstaining := (m.epoch == m.restart.epoch && m.round.number <= m.restart.round+1) ||
		(m.epoch == m.restart.epoch+1 && m.round.number == 0)
	return m.restart.isFinished && !isAbstaining
}

// reviseRestart discards what a new epoch has invalidated.
//
// A quorum of epoch e's voters at (e, r) bounds the mesh's position only because it intersects
// every quorum of e+1. If e changed the voters it may not, and the earlier process may have
// signed in any later round or epoch, so Restart runs again among the new voters. The same
// holds if epochs were skipped, since e may have been such an epoch.
func (m *Machine) reviseRestart(previous epochState) {
	hasSameVoters := slices.Equal(previous.voters, m.voters)
	isObsolete := !hasSameVoters || previous.selfIndex < 0
	if m.restart.isFinished {
		isObsolete = previous.epoch == m.restart.epoch && (!hasSameVoters || m.epoch != previous.epoch+1)
	}
	if isObsolete {
		m.restart = restartState{sequence: m.restart.sequence}
	}
}

// runRestart queries the voters until a quorum has answered two consecutive queries from the
// same incarnations. Every answer to the first precedes the second query, so there was an
// instant at which none of them lost its state between its answers.
func (m *Machine) runRestart() {
	state := &m.restart
	for !state.isFinished {
		if state.answers == nil {
			m.openQuery()
		}
		answerCount, repeatedCount, isAnyAwaited := m.countAnswers()
		if answerCount >= m.voters.QuorumSize() {
			state.quorumAt = min(state.quorumAt, m.now)
		}
		switch {
		case repeatedCount >= m.voters.QuorumSize():
			m.restart = restartState{isFinished: true, epoch: m.epoch, round: m.round.number, sequence: state.sequence}
		case answerCount >= m.voters.QuorumSize() && (!isAnyAwaited || m.hasElapsed(state.quorumAt+m.config.RoundTimeout/5)):
			state.previousAnswers, state.answers = state.answers, nil
		default:
			m.resendQuery()
			return
		}
	}
}

func (m *Machine) openQuery() {
	state := &m.restart
	state.sequence++
	state.answers = make([]*signing.Incarnation, len(m.voters))
	state.answers[m.selfIndex] = &m.config.Incarnation
	state.quorumAt, state.resendAt, state.resendCount = Never, m.now, 0
}

// countAnswers counts the answers to the open query whose locks have been adopted, and those
// among them that repeat an answer to the previous query.
func (m *Machine) countAnswers() (answerCount, repeatedCount int, isAnyAwaited bool) {
	for index, incarnation := range m.restart.answers {
		if incarnation == nil || m.findOffer(index) >= 0 {
			isAnyAwaited = isAnyAwaited || !m.config.Application.IsSuspected(m.voters[index])
			continue
		}
		answerCount++
		if previous := m.restart.previousAnswers; previous != nil && previous[index] != nil && *previous[index] == *incarnation {
			repeatedCount++
		}
	}
	return answerCount, repeatedCount, isAnyAwaited
}

func (m *Machine) resendQuery() {
	state := &m.restart
	for m.hasElapsed(state.resendAt) {
		state.resendAt = m.now + m.config.RoundTimeout/4<<min(state.resendCount, maxQueryShift)
		state.resendCount++
		var silent []signing.PublicKey
		for index, incarnation := range state.answers {
			if incarnation == nil || m.findOffer(index) >= 0 {
				silent = append(silent, m.voters[index])
			}
		}
		m.send(m.newQuery(), silent...)
	}
}

func (m *Machine) newQuery() *Message {
	return &Message{
		Kind: KindQuery, Nonce: &Nonce{Incarnation: m.config.Incarnation, Sequence: m.restart.sequence}, LockRank: m.lock.Rank(),
	}
}

// answerQuery sends the position, and whatever part of its proof and of the lock the asker lacks.
func (m *Machine) answerQuery(from signing.PublicKey, query *Message) {
	if m.isLedgerObsolete() {
		return // The known position is higher than any that this server can prove.
	}
	answer := &Message{Kind: KindAnswer, Nonce: query.Nonce, Incarnation: &m.config.Incarnation, Entry: m.getEntryFor(query)}
	if query.Epoch < m.epoch {
		answer.Entry, answer.Lock = m.round.entry, m.lock
	} else if query.Epoch == m.epoch && query.LockRank < m.lock.Rank() {
		answer.Lock = m.lock
	}
	m.send(answer, from)
	index := slices.Index(m.voters, from)
	if index < 0 || query.Nonce.Sequence != 1 || query.IsResent {
		return
	}
	// The asker has just started, so it may have missed this server's timeout and its own query.
	if m.round.timeout.resendCount > 0 {
		m.sendToVoter(m.newTimeoutMessage(false, true), index)
	}
	if m.restart.answers != nil && m.restart.answers[index] == nil {
		repeated := m.newQuery()
		repeated.IsResent = true // Keeps two restarting voters from repeating their queries in a loop.
		m.send(repeated, from)
	}
}

// receiveAnswer handles an answer from the current epoch. One from a later epoch is deferred
// until this server has reached it, so an unproven claim counts as silence.
func (m *Machine) receiveAnswer(voterIndex int, answer *Message) error {
	if !m.isAnswerFresh(answer) || answer.Round > m.round.number {
		return nil
	}
	// The answer replaces an earlier offer, whose change set the sender may have lost since.
	if position := m.findOffer(voterIndex); position >= 0 && answer.Lock.Rank() < m.offers[position].lock.Rank() {
		m.offers = slices.Delete(m.offers, position, position+1)
	}
	if err := m.offerLock(voterIndex, answer.Lock); err != nil {
		return err
	}
	m.recordAnswer(voterIndex, answer)
	return nil
}

func (m *Machine) isAnswerFresh(answer *Message) bool {
	return m.restart.answers != nil && *answer.Nonce == Nonce{Incarnation: m.config.Incarnation, Sequence: m.restart.sequence}
}

func (m *Machine) recordAnswer(voterIndex int, answer *Message) {
	if m.isAnswerFresh(answer) {
		m.restart.answers[voterIndex] = answer.Incarnation
	}
}
