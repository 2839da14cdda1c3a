package epoch

import (
	"fmt"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func (m *Machine) receive(from signing.PublicKey, message *Message) error {
	if from == m.config.Key || m.now < m.distrustedUntil[from] {
		return nil
	}
	var err error
	switch {
	case message.Epoch > m.epoch:
		m.receiveFromLaterEpoch(from, message)
	case message.Epoch < m.epoch:
		err = m.receiveFromEarlierEpoch(from, message)
	default:
		err = m.receiveFromCurrentEpoch(from, message)
	}
	if err != nil {
		m.Distrust(from)
		return fmt.Errorf("%w: kind=%d epoch=%d round=%d: %w", ErrInvalidMessage, message.Kind, message.Epoch, message.Round, err)
	}
	if message.Kind == KindQuery {
		m.answerQuery(from, message)
	}
	return nil
}

func (m *Machine) receiveFromLaterEpoch(from signing.PublicKey, message *Message) {
	// The next proposer may overtake the certificate that this voter is about to receive.
	isCertificateExpected := message.Epoch == m.epoch+1 && m.round.hasPrepared && message.Kind != KindPosition && !message.IsResent
	if message.Kind == KindDecision {
		m.hintEpoch(from, message.Epoch)
	} else if !isCertificateExpected {
		m.hintEpoch(from, message.Epoch-1)
	}
	if message.Kind != KindQuery && (message.Epoch == m.epoch+1 || message.Kind == KindAnswer) && slices.Contains(m.voters, from) {
		m.deferred.add(from, message, len(m.voters))
	}
}

func (m *Machine) receiveFromEarlierEpoch(from signing.PublicKey, message *Message) error {
	if message.IsResent {
		m.sendPosition(from, message)
	}
	if voterIndex := slices.Index(m.voters, from); message.Kind == KindAnswer && voterIndex >= 0 {
		m.recordAnswer(voterIndex, message)
	}
	if message.Epoch != m.previousVotes.epoch {
		return nil
	}
	if message.Vote != nil && message.Vote.Voter == from {
		m.recordVote(&m.previousVotes, *message.Vote, false)
	}
	return m.recordObservedVote(&m.previousVotes, message.Observed)
}

func (m *Machine) receiveFromCurrentEpoch(from signing.PublicKey, message *Message) error {
	voterIndex := slices.Index(m.voters, from)
	if voterIndex >= 0 && message.Kind == KindDecision {
		m.receiveDecision(voterIndex, message)
		return nil
	}
	if m.selfIndex < 0 || voterIndex < 0 {
		return nil
	}
	if err := m.receiveEntry(message); err != nil {
		return err
	}
	if err := m.recordObservedVote(&m.votes, message.Observed); err != nil {
		return err
	}
	switch message.Kind {
	case KindProposal:
		return m.receiveProposal(voterIndex, message)
	case KindVote:
		return m.receiveVote(from, *message.Vote)
	case KindTimeout:
		return m.receiveTimeout(voterIndex, message)
	case KindTimeouts:
		return m.receiveTimeouts(message)
	case KindPrepared:
		return m.receivePrepared(voterIndex, message)
	case KindPosition:
		if message.Round != m.round.number {
			m.sendPosition(from, message)
		}
	case KindLockReport:
		return m.receiveLockReport(voterIndex, message)
	case KindFetch:
		m.answerFetch(voterIndex, *message.Header)
	case KindChangeSet:
		m.receiveChangeSet(voterIndex, *message.Header, message.ChangeSet)
	case KindAnswer:
		return m.receiveAnswer(voterIndex, message)
	case KindDecision, KindQuery, KindWitness: // Handled by the callers, or through Observed.
	}
	return nil
}
