package epoch

import (
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// lockOffer is a verified lock above the local one. It is adopted only with its change set:
// a lock on a header that no honest voter can propose would stall the epoch forever.
type lockOffer struct {
	senderIndex int
	lock        *Lock
	hash        signing.Hash
}

// mayReplaceLock reports whether lock is above the local one. A witness never replaces its lock.
func (s *epochState) mayReplaceLock(lock *Lock) bool {
	return lock.Rank() > s.lock.Rank() && (s.lock == nil || s.isVoter())
}

// offerLock verifies a lock and queues it for adoption, if it is above the local one and not
// from a later round. Nil is ignored.
func (m *Machine) offerLock(senderIndex int, lock *Lock) error {
	if !m.mayReplaceLock(lock) || lock.Prepares.Round > m.round.number {
		return nil
	}
	offer := lockOffer{senderIndex: senderIndex, lock: lock, hash: lock.Header.Hash()}
	if known := slices.IndexFunc(m.offers, func(other lockOffer) bool { return other.hash == offer.hash && other.lock.Rank() == lock.Rank() }); known >= 0 {
		offer.lock = m.offers[known].lock
	} else if err := m.verifyQuorum(lock.Prepares, certificate.Prepare, offer.hash, m.voters.QuorumSize()); err != nil {
		return err
	}
	switch position := m.findOffer(senderIndex); {
	case position < 0:
		m.offers = append(m.offers, offer)
	case m.offers[position].lock.Rank() < lock.Rank():
		m.offers[position] = offer
	}
	return nil
}

func (s *epochState) findOffer(senderIndex int) int {
	return slices.IndexFunc(s.offers, func(offer lockOffer) bool { return offer.senderIndex == senderIndex })
}

// applyOfferedLocks locks the highest offered header whose change set is known. That is safe: once a
// quorum has committed a header in a round, every later prepare certificate is for that header.
func (m *Machine) applyOfferedLocks() {
	for _, offer := range m.offers {
		if known := m.findBody(offer.hash); known != nil && m.mayReplaceLock(offer.lock) {
			m.lock, m.lockedBody = offer.lock, known
			m.saveState()
		}
	}
	m.offers = slices.DeleteFunc(m.offers, func(offer lockOffer) bool { return !m.mayReplaceLock(offer.lock) })
}

// lacksChangeSet reports whether the round has a proposal whose change set has not arrived.
func (m *Machine) lacksChangeSet() bool {
	hash := m.round.getProposedHash()
	return m.round.proposal != nil && m.findBody(hash) == nil && !m.checks.hasHash(hash)
}

// fetchChangeSets asks for a change set that no relay has delivered, and asks the senders of
// offered locks for theirs, one at a time and in rotation. Each voter starts at another peer,
// so that a slow proposer is not asked by all of them. The second fetch, still within the round,
// goes to the proposer, since only it is certain to have the change set.
func (m *Machine) fetchChangeSets() {
	proposal := m.round.proposal
	if m.lacksChangeSet() && m.hasElapsed(proposal.fetchAt) {
		proposal.fetchCount++
		proposal.fetchAt = m.now + m.getTransferAllowance()/4 + m.config.RoundTimeout/8
		m.hasElapsed(proposal.fetchAt)
		source := (m.selfIndex + proposal.fetchCount*m.getRelayGroupSize()) % len(m.voters)
		if proposal.fetchCount%2 == 0 {
			source = m.getProposer(m.round.number)
		}
		m.sendToSigner(&Message{Kind: KindFetch, Header: &proposal.header}, source)
	}
	if len(m.offers) == 0 || (!m.isActive && m.restart.isFinished) || !m.hasElapsed(m.fetchAt) {
		return
	}
	offer := m.offers[0]
	m.offers = append(m.offers[1:], offer)
	m.fetchAt = m.now + m.getRoundTimeout()/4 + m.getTransferAllowance()/4
	m.hasElapsed(m.fetchAt)
	if !m.checks.hasHash(offer.hash) && (m.round.getProposedHash() != offer.hash || proposal.fetchCount > 0) {
		m.sendToSigner(m.round.newLockFetch(offer), offer.senderIndex)
	}
}

// newLockFetch returns the request for the change set of offer, and lets its sender's answer be checked even after a
// failed check. That failure may be local, and the round may not end before the lock is adopted.
func (r *roundState) newLockFetch(offer lockOffer) *Message {
	r.checkedSenders = slices.DeleteFunc(r.checkedSenders, func(index int) bool { return index == offer.senderIndex })
	return &Message{Kind: KindFetch, Header: &offer.lock.Header}
}

// answerFetch sends a change set, at a rate for each voter that falls with its size.
func (m *Machine) answerFetch(voterIndex int, header certificate.Header) {
	known := m.findBody(header.Hash())
	// Large answers also share one rate, so that fetches never build a queue on a congested uplink.
	if known == nil || m.now < m.nextFetchAt[voterIndex] || (len(known.changeSet) > MaxInlineBytes && m.now < m.nextLargeFetchAt) {
		return
	}
	m.nextLargeFetchAt = m.now + getTransferTime(len(known.changeSet))<<m.congestionShift
	if m.nextFetchAt == nil {
		m.nextFetchAt = map[int]time.Duration{}
	}
	m.nextFetchAt[voterIndex] = m.now + m.config.RoundTimeout/8 + time.Duration(m.getRelayGroupSize())*getTransferTime(len(known.changeSet))
	m.sendToSigner(&Message{Kind: KindChangeSet, Header: &header, ChangeSet: known.changeSet}, voterIndex)
}

func (m *Machine) receiveLockReport(voterIndex int, message *Message) error {
	if message.Round > m.round.number {
		m.sendPosition(m.voters[voterIndex], message)
	}
	if message.Round == m.round.number && !slices.Contains(m.round.reporters, voterIndex) {
		m.round.reporters = append(m.round.reporters, voterIndex)
	}
	return m.offerLock(voterIndex, message.Lock)
}

// hasCollectedLocks reports whether the proposer has waited long enough for lock reports. The wait does not grow with
// the timeout, which differs between voters. A lock that it misses is broadcast in answer to its proposal.
func (m *Machine) hasCollectedLocks() bool {
	if (m.stalledCount == 0 && len(m.offers) == 0) || m.hasElapsed(m.round.startedAt+m.config.RoundTimeout/4) {
		return true
	}
	for index, voter := range m.voters {
		if index != m.selfIndex && !slices.Contains(m.round.reporters, index) && !m.config.Application.IsSuspected(voter) {
			return false
		}
	}
	return len(m.offers) == 0
}
