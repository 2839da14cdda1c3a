package epoch

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// proposal is the first valid proposal of a round.
type proposal struct {
	vote               SignedVote
	header             certificate.Header
	changeSetBytes     int
	arrivedAt, fetchAt time.Duration
	fetchCount         int
	lockRank           uint64
}

// missesLock reports whether the round has a proposal that a voter with lock cannot prepare.
func (r *roundState) missesLock(lock *Lock) bool {
	return r.proposal != nil && lock.Rank() > r.proposal.lockRank && lock.Header != r.proposal.header
}

// ProposerIndex returns the voter that proposes in a round. The index advances by a stride
// coprime to voterCount, so each voter proposes once in voterCount consecutive rounds or
// epochs, and operators that were admitted together, and may fail together, are not adjacent.
func ProposerIndex(epoch, round uint64, voterCount int) int {
	stride := max(1, voterCount*5/8)
	for getGreatestCommonDivisor(stride, voterCount) != 1 {
		stride++
	}
	return int((epoch+round)%uint64(voterCount)) * stride % voterCount
}

func getGreatestCommonDivisor(a, b int) int {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

func (s *epochState) getProposer(round uint64) int {
	return ProposerIndex(s.epoch, round, len(s.voters))
}

func (m *Machine) isProposer() bool { return m.getProposer(m.round.number) == m.selfIndex }

// propose sends the locked header, or else a new one.
func (m *Machine) propose() {
	if m.round.proposal != nil || !m.isProposer() || !m.mayVote() || !m.hasCollectedLocks() {
		return
	}
	message := &Message{Kind: KindProposal, Entry: m.round.entry, Lock: m.lock}
	proposed := m.lockedBody
	if m.lock != nil {
		message.Header = &m.lock.Header
	} else {
		if !m.hasElapsed(m.round.buildAt) {
			return
		}
		// An epoch that a peer asked for is certified empty only if its change does not arrive.
		allowEmpty := m.isActive && (m.hasElapsed(m.dueAt) || m.hasElapsed(m.round.timerStartedAt+m.getRoundTimeout()/2))
		header, changeSet, err := m.config.Application.BuildProposal(allowEmpty, MaxChangeSetBytes>>min(m.stalledCount, maxGrowthCount))
		if m.trackBuild(errors.Is(err, ErrPending)); err != nil {
			if allowEmpty && !m.round.isBuilding {
				m.round.buildAt = m.now + m.config.RoundTimeout/4
				m.hasElapsed(m.round.buildAt)
			}
			return
		}
		message.Header, proposed = &header, m.bodies.add(&body{header.Hash(), changeSet}, signing.Hash{})
	}
	message.Vote, message.ChangeSetBytes = m.signVote(certificate.Proposal, proposed.hash), uint32(len(proposed.changeSet))
	m.acceptProposal(message)
	m.sendProposal(message, proposed.changeSet)
}

// trackBuild measures the proposer's build, and keeps the other voters from timing out during a long one.
func (m *Machine) trackBuild(isPending bool) {
	round := &m.round
	if !round.isBuilding {
		round.buildStartedAt, round.heartbeatAt = m.now, m.now+m.config.RoundTimeout/4
	}
	round.isBuilding, round.workTime = isPending, m.now-round.buildStartedAt
	for isPending && m.hasElapsed(round.heartbeatAt) {
		round.heartbeatAt = m.now + m.config.RoundTimeout/2
		m.broadcast(&Message{Kind: KindBuilding})
	}
}

// receiveBuilding starts the round's timer again, for as long as an honest build can last.
func (m *Machine) receiveBuilding(senderIndex int, message *Message) {
	round := &m.round
	if message.Round != round.number || senderIndex != m.getProposer(round.number) || round.proposal != nil {
		return
	}
	if round.buildStartedAt == 0 {
		round.buildStartedAt = m.now
	}
	if m.now-round.buildStartedAt < m.growTimeout(m.maxBuildTime) {
		round.timerStartedAt = m.now
	}
}

// sendProposal broadcasts a proposal. A large change set follows through one relay for each
// group of sqrt(n) voters, so that no server uploads more than about sqrt(n) copies.
func (m *Machine) sendProposal(message *Message, changeSet []byte) {
	if len(changeSet) <= MaxInlineBytes {
		message.ChangeSet = changeSet
		m.broadcast(message)
		return
	}
	m.broadcast(message)
	var receivers []uint32
	for offset := 1; offset < len(m.voters); offset++ {
		if index := (m.selfIndex + offset) % len(m.voters); !m.config.Application.IsSuspected(m.voters[index]) {
			receivers = append(receivers, uint32(index))
		}
	}
	for group := range slices.Chunk(receivers, m.getRelayGroupSize()) {
		complete := *message
		complete.ChangeSet, complete.RelayTo = changeSet, group[1:]
		m.sendToSigner(&complete, int(group[0]))
	}
}

func (s signerSet) getRelayGroupSize() int { return int(math.Sqrt(float64(len(s.voters)))) }

func (m *Machine) acceptProposal(message *Message) {
	m.activate()
	m.round.timerStartedAt, m.round.isBuilding = m.now, false
	m.round.proposal = &proposal{vote: *message.Vote, header: *message.Header, changeSetBytes: int(message.ChangeSetBytes), arrivedAt: m.now, lockRank: message.Lock.Rank()}
	m.round.proposal.fetchAt = m.now + m.getTransferAllowance()/2 + m.config.RoundTimeout/8
}

func (m *Machine) receiveProposal(senderIndex int, message *Message) error {
	proposerIndex, hash := m.getProposer(message.Round), message.Vote.Vote.HeaderHash
	if message.Vote.Voter != m.voters[proposerIndex] || message.Header.Hash() != hash {
		return fmt.Errorf("signer=%s is not the proposer, or headerHash=%s is not that of the header", message.Vote.Voter, hash)
	}
	if err := m.recordObservedVote(&m.votes, message.Vote); err != nil || message.Round != m.round.number {
		return err
	}
	// The proposer's own key reaches here only from a second copy of it.
	if m.round.proposal == nil && proposerIndex != m.selfIndex {
		m.acceptProposal(message)
		if m.round.missesLock(m.lock) { // A faulty voter may have shown it to no other.
			m.broadcast(&Message{Kind: KindLockReport, Lock: m.lock})
		}
	}
	if m.round.proposal == nil || m.round.proposal.vote.Vote.HeaderHash != hash {
		return nil
	}
	if senderIndex == proposerIndex {
		m.relayProposal(message)
	}
	if message.Lock != nil && message.Lock.Header == *message.Header {
		if err := m.offerLock(senderIndex, message.Lock); err != nil {
			return err
		}
	}
	if len(message.ChangeSet) > 0 {
		m.receiveChangeSet(senderIndex, *message.Header, message.ChangeSet)
	}
	return nil
}

func (m *Machine) relayProposal(message *Message) {
	if m.round.hasRelayed || len(message.RelayTo) == 0 || len(message.ChangeSet) == 0 {
		return
	}
	m.round.hasRelayed = true
	var receivers []signing.PublicKey
	for _, index := range message.RelayTo[:min(len(message.RelayTo), m.getRelayGroupSize())] {
		if uint64(index) < uint64(len(m.voters)) {
			receivers = append(receivers, m.voters[index])
		}
	}
	// A receiver blames the sender for an invalid field, so the copy has only fields that this voter has
	// verified. An invalid change set costs its sender one round, which is the proposer's own.
	accepted := m.round.proposal
	m.send(&Message{
		Kind: KindProposal, Entry: m.round.entry, Vote: &accepted.vote, Header: &accepted.header,
		ChangeSet: message.ChangeSet, ChangeSetBytes: message.ChangeSetBytes,
	}, receivers...)
}
