package epoch

import (
	"cmp"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// maxRepeatedQueryCount bounds the signers that get a query while an earlier one may still be in transit. Without
// it, the queries of a mesh that restarts as a whole add load for as long as that load delays their answers.
const maxRepeatedQueryCount = 16

// restartState tracks Restart: the queries by which a process learns where an earlier
// process with its key may have signed, since it cannot tell that its disk is old.
type restartState struct {
	isFinished bool
	// epoch and round are the highest position of a quorum, once isFinished is set.
	epoch, round uint64

	// sequence numbers the queries. An answer counts if its query is after baseSequence.
	sequence, baseSequence uint64
	// responders is by signer index. It is nil before the first query.
	responders []responder
	// hasQuorum is set once a quorum has answered any query.
	hasQuorum bool
	resend    resendTimer
}

// responder is what one incarnation has answered. It ran without losing its state whenever a query
// was opened whose sequence is above heardSequence and at most answeredSequence.
type responder struct {
	// incarnation is nil before the first answer.
	incarnation *signing.Incarnation
	// heardSequence is the latest query at the arrival of its first answer, and answeredSequence the latest that it answered.
	heardSequence, answeredSequence uint64
	// askedSequence is the latest query that was sent to it, or 0 if its link has failed since.
	askedSequence uint64
	isIntact      bool
}

func (r responder) spansQuery(sequence uint64) bool {
	return r.heardSequence < sequence && sequence <= r.answeredSequence
}

// isFresh reports whether an answer to the query with sequence is at least as new as the last of its sender.
func (s *restartState) isFresh(senderIndex int, sequence uint64) bool {
	return s.responders != nil && sequence > s.baseSequence && sequence <= s.sequence && sequence >= s.responders[senderIndex].answeredSequence
}

func (s *restartState) recordAnswer(senderIndex int, answer *Message) {
	sender := &s.responders[senderIndex]
	if sender.incarnation == nil || *sender.incarnation != *answer.Incarnation {
		sender.incarnation, sender.heardSequence = answer.Incarnation, s.sequence
	}
	sender.answeredSequence, sender.isIntact = answer.Nonce.Sequence, !answer.IsIncomplete
}

// hasSpanningQuorum reports whether a quorum spans one query, with an intact member of every other
// quorum. At that query's opening none of them had lost its state since its first answer, so their
// later answers are those of one instant. An answer counts only if isLockApplied is true for its sender.
func (s *restartState) hasSpanningQuorum(signers signerSet, isLockApplied func(index int) bool) bool {
	isTried := map[uint64]bool{}
	for _, candidate := range s.responders {
		sequence := candidate.heardSequence + 1
		if !candidate.spansQuery(sequence) || isTried[sequence] {
			continue
		}
		isTried[sequence] = true
		isSpanning := func(index int) bool { return s.responders[index].spansQuery(sequence) && isLockApplied(index) }
		if signers.hasQuorum(isSpanning) && signers.intersectsEveryQuorum(func(index int) bool { return isSpanning(index) && s.responders[index].isIntact }) {
			return true
		}
	}
	return false
}

// listAwaited returns the indexes of the signers whose answer is needed: those that have not answered and,
// once a quorum has, those that are not intact or do not span the query after the latest first answer.
func (s *restartState) listAwaited(isLockApplied func(index int) bool) (awaited []int) {
	var heardSequence uint64
	for _, answered := range s.responders {
		heardSequence = max(heardSequence, answered.heardSequence)
	}
	for index, answered := range s.responders {
		if answered.incarnation == nil || !isLockApplied(index) || (s.hasQuorum && (!answered.isIntact || !answered.spansQuery(heardSequence+1))) {
			awaited = append(awaited, index)
		}
	}
	return awaited
}

// selectReceivers returns those of awaited that the current query goes to: each that has no useful query in
// transit, and the maxRepeatedQueryCount others that were asked longest ago.
func selectReceivers(state *restartState, config Config, signers []signing.PublicKey, awaited []int) (receivers []signing.PublicKey) {
	var inTransit []int
	for _, index := range awaited {
		asked := &state.responders[index]
		if config.isDisconnected(signers[index]) {
			asked.askedSequence = 0
		} else if asked.askedSequence > max(asked.heardSequence, asked.answeredSequence) {
			inTransit = append(inTransit, index)
		} else {
			asked.askedSequence = state.sequence
		}
	}
	slices.SortStableFunc(inTransit, func(a, b int) int {
		return cmp.Compare(state.responders[a].askedSequence, state.responders[b].askedSequence)
	})
	for _, index := range inTransit[:min(len(inTransit), maxRepeatedQueryCount)] {
		state.responders[index].askedSequence = state.sequence
	}
	for _, index := range awaited {
		if sequence := state.responders[index].askedSequence; sequence == 0 || sequence == state.sequence {
			receivers = append(receivers, signers[index])
		}
	}
	return receivers
}

// mayVote reports whether this process may sign a proposal, prepare or commit in the current round.
func (m *Machine) mayVote() bool {
	isAbstaining := (m.epoch == m.restart.epoch && m.round.number <= m.restart.round+1) ||
		(m.epoch == m.restart.epoch+1 && m.round.number == 0)
	return m.restart.isFinished && !isAbstaining
}

// reviseRestart discards what a new epoch has invalidated, and ends the loss of state.
//
// A quorum of epoch e's signers at (e, r) bounds the mesh's position only because it intersects
// every quorum of e+1. If e changed the signers it may not, and the earlier process may have
// signed in any later round or epoch, so Restart runs again among the new signers. The same
// holds if epochs were skipped, since e may have been such an epoch.
func (m *Machine) reviseRestart(previous epochState) {
	hasSameSigners := slices.Equal(previous.signers, m.signers) && len(previous.voters) == len(m.voters)
	isObsolete := !hasSameSigners || previous.selfIndex != m.selfIndex
	if m.restart.isFinished {
		isObsolete = previous.epoch == m.restart.epoch && (!hasSameSigners || m.epoch != previous.epoch+1)
		if !isObsolete && m.anchor.IsIncomplete {
			m.anchor = Anchor{LockEpoch: m.epoch} // An earlier ledger must not count as intact.
			m.effects.Anchor = new(m.anchor)
		}
	}
	if isObsolete {
		m.restart = restartState{sequence: m.restart.sequence, baseSequence: m.restart.sequence}
	}
}

// runRestart queries the signers until a quorum spans one query. No answer is discarded for being late,
// so it ends whatever the delays are.
func (m *Machine) runRestart() {
	state := &m.restart
	if state.isFinished {
		return
	}
	if state.responders == nil {
		state.responders = make([]responder, len(m.signers))
	}
	if m.selfIndex >= 0 {
		state.responders[m.selfIndex] = responder{incarnation: &m.config.Incarnation, answeredSequence: state.sequence + 1, isIntact: m.isIntact()}
	}
	isLockApplied := func(index int) bool { return m.findOffer(index) < 0 }
	if !state.hasQuorum && m.hasQuorum(func(index int) bool { return state.responders[index].incarnation != nil }) {
		state.hasQuorum, state.resend = true, resendTimer{}
	}
	if state.hasQuorum && (m.config.IsStarting == nil || !m.config.IsStarting()) && state.hasSpanningQuorum(m.signerSet, isLockApplied) {
		// The epoch is needed now: only its certificate shows which earlier votes took effect.
		m.restart, m.dueAt = restartState{isFinished: true, epoch: m.epoch, round: m.round.number, sequence: state.sequence}, m.now
		return
	}
	if state.resend.expire(&m.clock, m.config.RoundTimeout) {
		state.sequence++
		awaited := slices.DeleteFunc(state.listAwaited(isLockApplied), func(index int) bool { return index == m.selfIndex })
		m.send(m.newQuery(state.sequence > state.baseSequence+1), selectReceivers(state, m.config, m.signers, awaited)...)
	}
}

func (m *Machine) newQuery(isResent bool) *Message {
	return &Message{Kind: KindQuery, Nonce: &Nonce{Incarnation: m.config.Incarnation, Sequence: m.restart.sequence}, LockRank: m.lock.Rank(), IsResent: isResent}
}

// answerQuery sends the position, and whatever part of its proof and of the lock the asker lacks.
func (m *Machine) answerQuery(from signing.PublicKey, query *Message) {
	if m.isLedgerObsolete() || m.config.Application.IsHalted() {
		return // The known position is higher than any that this server can prove.
	}
	answer := &Message{Kind: KindAnswer, Nonce: query.Nonce, Incarnation: &m.config.Incarnation, Entry: m.getEntryFor(query), IsIncomplete: !m.isIntact()}
	if query.Epoch < m.epoch {
		answer.Entry, answer.Lock = m.round.entry, m.lock
	} else if query.Epoch == m.epoch && query.LockRank < m.lock.Rank() {
		answer.Lock = m.lock
	}
	m.send(answer, from)
	index := slices.Index(m.signers, from)
	if index < 0 || query.IsResent {
		return
	}
	// The asker has just started, so it may have missed this server's timeout and its own query.
	if m.round.timeout.resend.count > 1 {
		m.sendToSigner(m.newTimeoutMessage(false, true), index)
	}
	if m.restart.responders != nil && m.restart.responders[index].incarnation == nil {
		m.send(m.newQuery(true), from)
	}
}

// receiveAnswer handles an answer from the current or an earlier epoch. One from a later epoch is
// deferred until this server has reached it, so an unproven claim counts as silence.
func (m *Machine) receiveAnswer(senderIndex int, answer *Message) error {
	if answer.Nonce.Incarnation != m.config.Incarnation || !m.restart.isFresh(senderIndex, answer.Nonce.Sequence) {
		return nil
	}
	// A server that signs nothing in this epoch needs neither its round nor its lock.
	if answer.Epoch == m.epoch && m.selfIndex >= 0 {
		if answer.Round > m.round.number {
			return nil
		}
		// The answer replaces an earlier offer, whose change set the sender may have lost since.
		if position := m.findOffer(senderIndex); position >= 0 && answer.Lock.Rank() < m.offers[position].lock.Rank() {
			m.offers = slices.Delete(m.offers, position, position+1)
		}
		if err := m.offerLock(senderIndex, answer.Lock); err != nil {
			return err
		}
	}
	m.restart.recordAnswer(senderIndex, answer)
	return nil
}
