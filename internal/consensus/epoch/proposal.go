package epoch

import (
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

func (m *Machine) getProposer(round uint64) int { return ProposerIndex(m.epoch, round, len(m.voters)) }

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
		header, changeSet, ok := m.config.Application.BuildProposal(allowEmpty, MaxChangeSetBytes>>min(m.stalledCount, maxGrowthCount))
		if !ok {
			if allowEmpty {
				m.round.buildAt = m.now + m.config.RoundTimeout/4
				m.hasElapsed(m.round.buildAt)
			}
			return
		}
		message.Header, proposed = &header, m.addBody(header.Hash(), changeSet)
	}
	message.Vote, message.ChangeSetBytes = m.signVote(certificate.Proposal, proposed.hash), uint32(len(proposed.changeSet))
	m.acceptProposal(message)
	m.sendProposal(message, proposed.changeSet)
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
		m.sendToVoter(&complete, int(group[0]))
	}
}

func (m *Machine) getRelayGroupSize() int { return int(math.Sqrt(float64(len(m.voters)))) }

func (m *Machine) acceptProposal(message *Message) {
	m.activate()
	m.round.timerStartedAt = m.now
	m.round.proposal = &proposal{vote: *message.Vote, header: *message.Header, changeSetBytes: int(message.ChangeSetBytes), arrivedAt: m.now}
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
	if len(message.ChangeSet) > 0 && m.round.relayed != message {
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
	m.round.relayed, m.round.relayedCheckAt = message, m.now+1
}

// checkRelayedChangeSet runs one step after the relay, so that the check does not delay the forwarding.
func (m *Machine) checkRelayedChangeSet() {
	if message := m.round.relayed; message != nil && m.hasElapsed(m.round.relayedCheckAt) {
		m.round.relayed = nil
		m.receiveChangeSet(m.getProposer(m.round.number), *message.Header, message.ChangeSet)
	}
}
