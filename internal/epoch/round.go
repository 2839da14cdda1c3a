package epoch

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/signing"
)

// roundState is reset by every new round.
type roundState struct {
	number uint64
	// entry holds the timeouts that opened the round. It is nil in round 0.
	entry *certificate.Quorum
	// timerStartedAt is the latest of the round's start, the epoch's activation and the proposal's arrival.
	startedAt, timerStartedAt time.Duration

	proposal *proposal
	// reporters and checkedSenders list voter indexes: those that reported their lock, and those
	// whose change set was invalid.
	reporters, checkedSenders []int

	hasPrepared, hasCommitted                   bool
	hasAggregatedPrepares, hasAggregatedCommits bool
	hasRelayed, hasWitnessed                    bool
	// buildAt is when the proposer may next try to build a proposal after a failure.
	buildAt time.Duration
	timeout timeoutState
}

// proposal is the first valid proposal of a round.
type proposal struct {
	vote           SignedVote
	header         certificate.Header
	changeSetBytes int
	fetchAt        time.Duration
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

// signVote signs a vote of the current round and adds it to the local log.
func (m *Machine) signVote(voteType certificate.VoteType, headerHash signing.Hash) *SignedVote {
	vote := certificate.Vote{Type: voteType, Incarnation: m.config.Incarnation, Epoch: m.epoch, Round: m.round.number, HeaderHash: headerHash}
	signed := &SignedVote{Voter: m.config.Key, Vote: vote, Signature: m.config.Signatures.SignVote(vote)}
	m.recordVote(&m.votes, *signed, true)
	return signed
}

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
		header, changeSet, ok := m.config.Application.BuildProposal(allowEmpty)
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
	m.round.proposal = &proposal{vote: *message.Vote, header: *message.Header, changeSetBytes: int(message.ChangeSetBytes)}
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
	if len(message.ChangeSet) > 0 {
		m.receiveChangeSet(senderIndex, *message.Header, message.ChangeSet)
	}
	return nil
}

func (m *Machine) relayProposal(message *Message) {
	if m.round.hasRelayed || len(message.RelayTo) == 0 {
		return
	}
	m.round.hasRelayed = true
	var receivers []signing.PublicKey
	for _, index := range message.RelayTo[:min(len(message.RelayTo), m.getRelayGroupSize())] {
		if uint64(index) < uint64(len(m.voters)) {
			receivers = append(receivers, m.voters[index])
		}
	}
	relayed := *message
	relayed.RelayTo = nil
	m.send(&relayed, receivers...)
}

// prepare signs the round's proposal, unless this voter is locked on another header. A higher
// prepare certificate that came with the proposal has already replaced the lock.
func (m *Machine) prepare() {
	proposal := m.round.proposal
	if m.round.hasPrepared || proposal == nil || !m.mayVote() {
		return
	}
	hash := proposal.vote.Vote.HeaderHash
	if m.lock != nil && m.lockedBody.hash != hash {
		return
	}
	if m.findBody(hash) == nil || m.lock == nil && !m.config.Application.IsTimely(proposal.header) {
		return
	}
	m.round.hasPrepared = true
	m.sendToVoter(&Message{Kind: KindVote, Vote: m.signVote(certificate.Prepare, hash)}, m.getProposer(m.round.number))
}

// commit signs the locked header if its prepare certificate is from the current round.
func (m *Machine) commit() {
	if m.round.hasCommitted || m.lock.Rank() != m.round.number+1 || !m.mayVote() {
		return
	}
	m.round.hasCommitted = true
	m.sendToVoter(&Message{Kind: KindVote, Vote: m.signVote(certificate.Commit, m.lockedBody.hash)}, m.getProposer(m.round.number))
}

func (m *Machine) receiveVote(from signing.PublicKey, vote SignedVote) error {
	if vote.Voter != from {
		return fmt.Errorf("voter=%s is not the sender", vote.Voter)
	}
	proposerIndex := m.getProposer(vote.Vote.Round)
	if proposerIndex == m.selfIndex {
		m.recordVote(&m.votes, vote, false)
		return nil
	}
	// An honest voter sends to the proposer only, which can compare this vote with its own copy.
	isFirst := m.votes.isInWindow(vote.Vote.Round) && m.votes.findVote(vote.Vote, slices.Index(m.voters, from)) == nil
	err := m.recordObservedVote(&m.votes, &vote)
	if isFirst && err == nil {
		m.sendToVoter(&Message{Kind: KindWitness, Observed: &vote}, proposerIndex)
	}
	return err
}

func (m *Machine) aggregatePrepares() {
	if m.round.hasAggregatedPrepares || m.round.proposal == nil || !m.isProposer() {
		return
	}
	hash := m.round.proposal.vote.Vote.HeaderHash
	if prepares := m.assembleQuorum(certificate.Prepare, m.round.number, hash, m.voters.QuorumSize()); prepares != nil {
		m.round.hasAggregatedPrepares = true
		lock := &Lock{Header: m.round.proposal.header, Prepares: *prepares}
		m.broadcast(&Message{Kind: KindPrepared, Lock: lock})
		m.offers = append(m.offers, lockOffer{senderIndex: m.selfIndex, lock: lock, hash: hash})
		m.adoptLocks()
	}
}

func (m *Machine) receivePrepared(senderIndex int, message *Message) error {
	if message.Round != m.round.number || message.Lock.Rank() <= m.lock.Rank() {
		return nil
	}
	if err := m.offerLock(senderIndex, message.Lock); err != nil {
		return err
	}
	m.activate()
	m.exposeSplitProposal(message.Round, message.Lock.Header)
	return nil
}

func (m *Machine) aggregateCommits() {
	if m.round.hasAggregatedCommits || !m.round.hasAggregatedPrepares {
		return
	}
	header, hash := m.round.proposal.header, m.round.proposal.vote.Vote.HeaderHash
	if commits := m.assembleQuorum(certificate.Commit, m.round.number, hash, m.voters.QuorumSize()); commits != nil {
		m.round.hasAggregatedCommits = true
		message := &Message{Kind: KindDecision, Header: &header, Quorum: commits}
		m.broadcast(message)
		m.receiveDecision(m.config.Key, message)
	}
}

func (m *Machine) receiveDecision(from signing.PublicKey, message *Message) {
	m.exposeSplitProposal(message.Quorum.Round, *message.Header)
	changeSet := message.ChangeSet
	if known := m.findBody(message.Header.Hash()); known != nil {
		changeSet = known.changeSet
	}
	if len(changeSet) == 0 {
		m.hintEpoch(from, m.epoch)
		return
	}
	m.effects.Decisions = append(m.effects.Decisions, Decision{
		From: from, Certificate: certificate.Certificate{Header: *message.Header, Commits: *message.Quorum}, ChangeSet: changeSet,
	})
}

// exposeSplitProposal shows the round's proposal to every voter if a quorum voted for another.
func (m *Machine) exposeSplitProposal(round uint64, header certificate.Header) {
	if proposal := m.round.proposal; proposal != nil && round == m.round.number && proposal.header != header && !m.round.hasWitnessed {
		m.round.hasWitnessed = true
		m.broadcast(&Message{Kind: KindWitness, Observed: &proposal.vote})
	}
}
