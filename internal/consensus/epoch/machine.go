// Package epoch decides which header a quorum of voters certifies next. It is a deterministic
// state machine: time is an input, and messages and disk writes are outputs.
//
// Invariants, with at most f = floor((n-1)/3) of an epoch's n voters faulty: at most one header
// is certified per epoch, and no honest key signs two headers for one (epoch, round, type).
// With any number of faults, one incarnation never does. Neither depends on a clock.
// docs/design/epochs.md describes the protocol.
package epoch

import (
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// distrustTimeoutCount is the duration of [Machine.Distrust], in multiples of [Config.RoundTimeout].
const distrustTimeoutCount = 8

// Machine is one server's part in the protocol, whether or not it votes. Every method takes
// now from one monotonic clock. It is not safe for concurrent use.
type Machine struct {
	config Config
	// loaded is the state that was on disk at the start.
	loaded State
	anchor Anchor
	clock

	epochState
	round   roundState
	restart restartState
	// previousVotes is the log of the last epoch, kept to detect late double votes.
	previousVotes voteLog
	deferred      messageBuffer
	// congestionShift scales the transfer time of large proposals. It outlasts an epoch, as slow links do.
	congestionShift int

	effects Effects
}

// epochState is reset by every new epoch.
type epochState struct {
	epoch uint64
	signerSet
	// selfIndex is -1 if this server is neither a voter nor a witness in this epoch.
	selfIndex    int
	maxBuildTime time.Duration
	// hasLostLock is set if the anchor names a lock of this epoch that the loaded state lacks.
	hasLostLock bool
	// dueAt is when the epoch starts without pending changes.
	dueAt time.Duration
	// isActive is set once the epoch is known to be needed. Round timers run only then.
	isActive bool
	// stalledCount and skippedCount count the rounds that ended without a certificate: those that had
	// a proposal or outlasted this voter's timer, and those that it skipped on suspicion.
	stalledCount, skippedCount int

	lock       *Lock
	lockedBody *body
	bodies     bodyList
	checks     checkList
	witness    witnessState
	offers     []lockOffer
	fetchAt    time.Duration
	// nextFetchAt holds, by voter index, the earliest time at which a fetch is answered again.
	nextFetchAt      map[int]time.Duration
	nextLargeFetchAt time.Duration
	votes            voteLog
	// distrustedUntil holds, by peer, the time before which its messages are ignored.
	distrustedUntil map[signing.PublicKey]time.Duration
}

// New returns a machine that resumes from loaded, which is the zero value for an empty disk.
// The caller calls [Machine.Advance] first.
func New(config Config, loaded State) *Machine {
	return &Machine{config: config, loaded: loaded, anchor: config.Anchor, epochState: epochState{selfIndex: -1}, clock: clock{deadline: Never}}
}

// Advance starts the epoch after parent, whose certificate the caller has committed durably.
// An epoch that is not newer than the current one is ignored.
func (m *Machine) Advance(now time.Duration, parent Parent) Effects {
	m.now = now
	if parent.Epoch < m.epoch {
		return m.finishStep()
	}
	m.relaxCongestion()
	previous := m.epochState
	m.previousVotes = previous.votes
	m.epochState = epochState{
		epoch: parent.Epoch + 1, signerSet: newSignerSet(parent, m.config.Application.IsExcluded),
		maxBuildTime: buildTimeoutCount*m.config.RoundTimeout + parent.MaxBuildTime,
		dueAt:        now + m.config.EpochInterval - min(max(parent.Age, 0), m.config.EpochInterval),
		votes:        voteLog{epoch: parent.Epoch + 1, keys: membership.VoterKeys{Voters: parent.Voters, AggregationKeys: parent.AggregationKeys}},
	}
	m.selfIndex, m.round = slices.Index(m.signers, m.config.Key), roundState{startedAt: now}
	switch {
	case m.isLedgerObsolete():
		m.selfIndex = -1
	case m.loaded.Epoch == m.epoch:
		m.restoreState(m.loaded)
	default:
		m.loaded = State{}
	}
	m.hasLostLock = m.anchor.namesLostLock(m.epoch, m.lock)
	m.reviseRestart(previous)
	m.saveAnchor()
	for _, entry := range m.deferred.take(m.epoch) {
		_ = m.receive(entry.from, entry.message) // The error describes the sender only.
	}
	return m.finishStep()
}

// isLedgerObsolete reports whether the current epoch is known to be certified already. A vote in it
// could fork the archive, and would overwrite a later voting state.
func (m *Machine) isLedgerObsolete() bool {
	return max(m.loaded.Epoch, m.anchor.LockEpoch) > m.epoch || m.config.RequiredEpoch >= m.epoch
}

// Receive processes a message from a member. The error describes an invalid message; the
// effects are valid in either case.
func (m *Machine) Receive(now time.Duration, from signing.PublicKey, message *Message) (Effects, error) {
	m.now = now
	err := message.Validate()
	if err == nil {
		err = m.receive(from, message)
	}
	return m.finishStep(), err
}

// Tick is called at [Machine.Deadline], and when an answer of the [Application] may have changed.
func (m *Machine) Tick(now time.Duration) Effects {
	m.now = now
	return m.finishStep()
}

// Wake starts the round timers, because some server holds a pending change.
func (m *Machine) Wake(now time.Duration) Effects {
	m.now = now
	m.activate()
	return m.finishStep()
}

// Deadline returns the time of the next Tick, or [Never].
func (m *Machine) Deadline() time.Duration { return m.deadline }

// Distrust ignores peer for distrustTimeoutCount round timeouts, or until the next epoch. It bounds
// the cost of invalid signatures. It expires so that distrust of an honest peer cannot stop an epoch.
func (m *Machine) Distrust(peer signing.PublicKey) {
	if m.distrustedUntil == nil {
		m.distrustedUntil = map[signing.PublicKey]time.Duration{}
	}
	m.distrustedUntil[peer] = m.now + distrustTimeoutCount*m.config.RoundTimeout
}

// finishStep applies every rule whose condition holds, and returns the effects of the step.
func (m *Machine) finishStep() Effects {
	m.deadline = Never
	switch {
	case m.isLedgerObsolete() || m.config.Application.IsHalted():
	case m.isVoter():
		for round := m.round.number; ; round, m.deadline = m.round.number, Never {
			if m.applyVoterRules(); m.round.number == round {
				break
			}
		}
	case m.selfIndex >= 0:
		m.collectChecks()
		m.applyOfferedLocks()
		m.runRestart()
		m.reportStoredLock()
		m.fetchChangeSets()
	case !m.isIntact(): // It must be intact by the time that it is appointed.
		m.runRestart()
	}
	effects := m.effects
	m.effects = Effects{}
	return effects
}

func (m *Machine) applyVoterRules() {
	m.collectChecks()
	m.applyOfferedLocks()
	m.runRestart()
	if !m.isActive && m.hasElapsed(m.dueAt) {
		m.activate()
	}
	m.propose()
	m.prepare()
	m.aggregatePrepares()
	m.commit()
	m.aggregateCommits()
	m.fetchChangeSets()
	m.timeOut()
	m.aggregateTimeouts()
}

func (s *epochState) isVoter() bool { return s.selfIndex >= 0 && s.selfIndex < len(s.voters) }

func (m *Machine) activate() {
	if !m.isActive {
		m.isActive, m.round.timerStartedAt = true, m.now
	}
}

func (m *Machine) saveState() {
	m.effects.State = &State{Epoch: m.epoch, Entry: m.round.entry, Lock: m.lock}
	if m.lock != nil {
		m.effects.State.ChangeSet = m.lockedBody.changeSet
	}
	m.saveAnchor()
}

func (m *Machine) restoreState(state State) {
	if state.Entry != nil {
		m.round.number, m.round.entry = state.Entry.Round+1, state.Entry
		m.votes.setRound(m.round.number)
	}
	if state.Lock != nil {
		m.lock, m.lockedBody = state.Lock, &body{hash: state.Lock.Header.Hash(), changeSet: state.ChangeSet}
	}
}

func (m *Machine) hintEpoch(peer signing.PublicKey, epoch uint64) {
	m.effects.EpochHints = append(m.effects.EpochHints, Hint{Peer: peer, Epoch: epoch})
}

// send stamps message with the current position and queues it.
func (m *Machine) send(message *Message, to ...signing.PublicKey) {
	message.Epoch, message.Round = m.epoch, m.round.number
	switch {
	case len(to) == 0:
	case m.effects.State == nil && m.effects.Anchor == nil:
		m.effects.Messages = append(m.effects.Messages, Envelope{To: to, Message: message})
	default:
		m.effects.MessagesAfterSave = append(m.effects.MessagesAfterSave, Envelope{To: to, Message: message})
	}
}

func (m *Machine) sendToSigner(message *Message, signerIndex int) {
	if signerIndex != m.selfIndex {
		m.send(message, m.signers[signerIndex:signerIndex+1]...)
	}
}

func (m *Machine) broadcast(message *Message) {
	m.send(message, slices.Concat(m.voters[:m.selfIndex], m.voters[m.selfIndex+1:])...)
}

// sendPosition answers cause, with the proof of the round if its sender is in a lower one.
func (m *Machine) sendPosition(to signing.PublicKey, cause *Message) {
	m.send(&Message{Kind: KindPosition, Entry: m.getEntryFor(cause)}, to)
}

func (m *Machine) getEntryFor(peer *Message) *certificate.Quorum {
	if peer.Epoch == m.epoch && peer.Round < m.round.number {
		return m.round.entry
	}
	return nil
}
