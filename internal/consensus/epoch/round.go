package epoch

import (
	"fmt"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// roundState is reset by every new round.
type roundState struct {
	number uint64
	// entry holds the timeouts that opened the round. It is nil in round 0.
	entry *certificate.Quorum
	// timerStartedAt is the latest of the round's start, the epoch's activation, the proposer's last
	// [KindBuilding], the proposal's arrival, the end of its check and the commit.
	startedAt, timerStartedAt time.Duration

	proposal *proposal
	// reporters and checkedSenders list voter indexes: those that reported their lock, and those
	// whose change set was invalid.
	reporters, checkedSenders []int

	hasPrepared, hasCommitted                   bool
	hasAggregatedPrepares, hasAggregatedCommits bool
	hasRelayed, hasExposed                      bool
	// isRefused is set once [Application.IsRefused] has declined the proposal.
	isRefused bool
	// isBuilding is set while this voter builds the proposal. buildStartedAt is the start of that,
	// or on another voter the first [KindBuilding]. heartbeatAt is when the proposer sends the next.
	isBuilding                  bool
	buildStartedAt, heartbeatAt time.Duration
	// workTime is how long this voter needed to build or to check the proposal.
	workTime time.Duration
	// buildAt is when the proposer may next try to build a proposal after a failure.
	buildAt time.Duration
	timeout timeoutState
}

// getProposedHash returns the zero hash if the round has no proposal.
func (r *roundState) getProposedHash() signing.Hash {
	if r.proposal == nil {
		return signing.Hash{}
	}
	return r.proposal.vote.Vote.HeaderHash
}

// signVote signs a vote of the current round and adds it to the local log.
func (m *Machine) signVote(voteType certificate.VoteType, headerHash signing.Hash) *SignedVote {
	vote := certificate.Vote{Type: voteType, Incarnation: m.config.Incarnation, Epoch: m.epoch, Round: m.round.number, HeaderHash: headerHash}
	signed := &SignedVote{Voter: m.config.Key, Vote: vote, Signature: m.config.Signatures.SignVote(vote)}
	if voteType != certificate.Proposal && m.votes.keys.HasAggregationKey(m.config.Key) {
		vote.Incarnation = signing.Incarnation{}
		signed.Share = m.config.Signatures.SignShare(vote)
	}
	m.recordVote(&m.votes, *signed, true)
	return signed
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
	proposed := m.findBody(hash)
	if proposed == nil || (m.lock == nil && !m.acceptsNewHeader(proposal.header, proposed.changeSet)) {
		return
	}
	m.round.hasPrepared = true
	m.sendToSigner(&Message{Kind: KindVote, Vote: m.signVote(certificate.Prepare, hash)}, m.getProposer(m.round.number))
}

// acceptsNewHeader applies the rules on which honest voters may disagree. They do not apply to a
// locked header, which may be the only one that can be certified.
func (m *Machine) acceptsNewHeader(header certificate.Header, changeSet []byte) bool {
	if m.round.isRefused || !m.config.Application.IsTimely(header) {
		return false
	}
	m.round.isRefused = !m.isProposer() && m.config.Application.IsRefused(changeSet)
	return !m.round.isRefused
}

// commit signs the locked header if its prepare certificate is from the current round.
// A sole voter signs after its witnesses.
func (m *Machine) commit() {
	if m.round.hasCommitted || m.lock.Rank() != m.round.number+1 || !m.mayVote() {
		return
	}
	if len(m.getWitnesses()) > 0 && (m.round.getProposedHash() != m.lockedBody.hash || !m.collectWitnesses()) {
		return
	}
	m.round.hasCommitted, m.round.timerStartedAt = true, m.now
	m.sendToSigner(&Message{Kind: KindVote, Vote: m.signVote(certificate.Commit, m.lockedBody.hash)}, m.getProposer(m.round.number))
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
		m.sendToSigner(&Message{Kind: KindObserved, Observed: &vote}, proposerIndex)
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
		lock := &Lock{Header: m.round.proposal.header, Prepares: *aggregateQuorum(m.config.Signatures, &m.votes, certificate.Prepare, hash, prepares)}
		m.broadcast(&Message{Kind: KindPrepared, Lock: lock})
		m.offers = append(m.offers, lockOffer{senderIndex: m.selfIndex, lock: lock, hash: hash})
		m.applyOfferedLocks()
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
		message := &Message{Kind: KindDecision, Header: &header, Quorum: aggregateQuorum(m.config.Signatures, &m.votes, certificate.Commit, hash, commits)}
		m.send(message, slices.Concat(m.signers[:m.selfIndex], m.signers[m.selfIndex+1:])...)
		m.receiveDecision(m.selfIndex, message)
	}
}

func (m *Machine) receiveDecision(senderIndex int, message *Message) {
	// The certificate is not verified yet, so only the proposer can cause this broadcast.
	if senderIndex == m.getProposer(m.round.number) && m.isVoter() {
		m.exposeSplitProposal(message.Quorum.Round, *message.Header)
	}
	from, hash, changeSet := m.signers[senderIndex], message.Header.Hash(), message.ChangeSet
	if known := m.findBody(hash); known != nil {
		changeSet = known.changeSet
	} else if pending := m.checks.findHash(hash); pending != nil && !m.config.Application.IsHalted() {
		pending.deferDecision(senderIndex, message)
		return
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
	if proposal := m.round.proposal; proposal != nil && round == m.round.number && proposal.header != header && !m.round.hasExposed {
		m.round.hasExposed = true
		m.broadcast(&Message{Kind: KindObserved, Observed: &proposal.vote})
	}
}
