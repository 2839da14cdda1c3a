package epoch

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// maxBodyCount bounds the change sets in memory, besides the locked one and the proposed one.
	maxBodyCount = 2
	// maxCheckCount bounds the change sets that are being checked. One that exceeds it is fetched again.
	maxCheckCount = 8
)

// body is a change set that the application has checked against the header with this hash.
type body struct {
	hash      signing.Hash
	changeSet []byte
}

type bodyList []*body

// add appends added, and evicts the oldest body other than that of keptHash.
func (l *bodyList) add(added *body, keptHash signing.Hash) *body {
	if len(*l) > maxBodyCount {
		oldest := max(0, slices.IndexFunc(*l, func(known *body) bool { return known.hash != keptHash }))
		*l = slices.Delete(*l, oldest, oldest+1)
	}
	*l = append(*l, added)
	return added
}

// check is a change set for which [Application.CheckProposal] has given no verdict yet.
type check struct {
	body
	header      certificate.Header
	senderIndex int
	startedAt   time.Duration
	// decisions holds, by sender index, the certificates of header that wait for the verdict.
	decisions []indexedMessage
}

type indexedMessage struct {
	senderIndex int
	message     *Message
}

type checkList []*check

func (l checkList) findHash(hash signing.Hash) *check {
	if index := slices.IndexFunc(l, func(pending *check) bool { return pending.hash == hash }); index >= 0 {
		return l[index]
	}
	return nil
}

func (l checkList) hasHash(hash signing.Hash) bool { return l.findHash(hash) != nil }

// add starts a check, unless its sender or its bytes have one for that header.
func (l *checkList) add(added *check) {
	isRepeated := slices.ContainsFunc(*l, func(pending *check) bool {
		return pending.hash == added.hash && (pending.senderIndex == added.senderIndex || bytes.Equal(pending.changeSet, added.changeSet))
	})
	if !isRepeated && len(*l) < maxCheckCount {
		*l = append(*l, added)
	}
}

// deferDecision keeps one certificate of each sender until the verdict.
func (c *check) deferDecision(senderIndex int, decision *Message) {
	if !slices.ContainsFunc(c.decisions, func(kept indexedMessage) bool { return kept.senderIndex == senderIndex }) {
		c.decisions = append(c.decisions, indexedMessage{senderIndex, &Message{Header: decision.Header, Quorum: decision.Quorum}})
	}
}

func (m *Machine) findBody(hash signing.Hash) *body {
	if m.lock != nil && m.lockedBody.hash == hash {
		return m.lockedBody
	}
	if index := slices.IndexFunc(m.bodies, func(known *body) bool { return known.hash == hash }); index >= 0 {
		return m.bodies[index]
	}
	return nil
}

// receiveChangeSet starts the check of the change set of the round's proposal, or of a lock that a peer has reported.
func (m *Machine) receiveChangeSet(senderIndex int, header certificate.Header, changeSet []byte) {
	hash := header.Hash()
	isNeeded := m.round.getProposedHash() == hash || m.witness.countHolders(hash) > 0 ||
		slices.ContainsFunc(m.offers, func(offer lockOffer) bool { return offer.hash == hash })
	if isNeeded && m.findBody(hash) == nil && !slices.Contains(m.round.checkedSenders, senderIndex) {
		m.checks.add(&check{body: body{hash, changeSet}, header: header, senderIndex: senderIndex, startedAt: m.now})
	}
}

// collectChecks keeps each change set that has turned out valid. The round's timer starts again after that of its proposal.
func (m *Machine) collectChecks() {
	var decisions []indexedMessage
	m.checks = slices.DeleteFunc(m.checks, func(pending *check) bool {
		err := m.config.Application.CheckProposal(pending.header, pending.changeSet)
		switch {
		case errors.Is(err, ErrPending):
			return false
		case err != nil: // The failure may be local, so it costs the sender this round only.
			m.round.checkedSenders = append(m.round.checkedSenders, pending.senderIndex)
		case m.findBody(pending.hash) == nil:
			m.bodies.add(&pending.body, m.round.getProposedHash())
			if m.round.getProposedHash() == pending.hash {
				m.round.timerStartedAt, m.round.workTime = m.now, m.now-pending.startedAt
			}
		}
		decisions = append(decisions, pending.decisions...)
		return true
	})
	for _, decision := range decisions {
		m.receiveDecision(decision.senderIndex, decision.message)
	}
}
