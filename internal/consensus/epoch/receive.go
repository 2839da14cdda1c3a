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
	isCertificateExpected := message.Epoch == m.epoch+1 && (m.round.hasPrepared || m.lock != nil) && message.Kind != KindPosition && !message.IsResent
	if message.Kind == KindDecision {
		m.hintEpoch(from, message.Epoch)
	} else if !isCertificateExpected {
		m.hintEpoch(from, message.Epoch-1)
	}
	if message.Kind != KindQuery && (message.Epoch == m.epoch+1 || message.Kind == KindAnswer) && slices.Contains(m.signers, from) {
		m.deferred.add(from, message, len(m.voters))
	}
}

func (m *Machine) receiveFromEarlierEpoch(from signing.PublicKey, message *Message) error {
	if message.IsResent && message.Kind != KindQuery {
		m.sendPosition(from, message)
	}
	if senderIndex := slices.Index(m.signers, from); message.Kind == KindAnswer && senderIndex >= 0 {
		return m.receiveAnswer(senderIndex, message)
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
	senderIndex := slices.Index(m.signers, from)
	switch {
	case senderIndex < 0:
		return nil
	case message.Kind == KindDecision:
		m.receiveDecision(senderIndex, message)
		return nil
	case m.selfIndex < 0 && message.Kind == KindAnswer:
		return m.receiveAnswer(senderIndex, message)
	case m.selfIndex < 0:
		return nil
	}
	if err := m.receiveEntry(message); err != nil {
		return err
	}
	isFromVoter := senderIndex < len(m.voters)
	switch {
	case message.Kind == KindAnswer:
		return m.receiveAnswer(senderIndex, message)
	case message.Kind == KindFetch:
		m.answerFetch(senderIndex, *message.Header)
	case message.Kind == KindChangeSet:
		m.receiveChangeSet(senderIndex, *message.Header, message.ChangeSet)
	case isFromVoter && m.isVoter():
		return m.receiveFromVoter(senderIndex, message)
	case isFromVoter && message.Kind == KindStore:
		return m.receiveStore(senderIndex, message)
	case m.isVoter() && message.Kind == KindStored:
		return m.receiveStored(senderIndex, message)
	}
	return nil
}

// receiveFromVoter handles the messages of a round, which only voters exchange.
func (m *Machine) receiveFromVoter(voterIndex int, message *Message) error {
	if err := m.recordObservedVote(&m.votes, message.Observed); err != nil {
		return err
	}
	switch message.Kind {
	case KindProposal:
		return m.receiveProposal(voterIndex, message)
	case KindVote:
		return m.receiveVote(m.voters[voterIndex], *message.Vote)
	case KindTimeout:
		return m.receiveTimeout(voterIndex, message)
	case KindTimeouts:
		return m.receiveTimeouts(message)
	case KindPrepared:
		return m.receivePrepared(voterIndex, message)
	case KindPosition:
		if message.Round != m.round.number {
			m.sendPosition(m.voters[voterIndex], message)
		}
	case KindLockReport:
		return m.receiveLockReport(voterIndex, message)
	case KindBuilding:
		m.receiveBuilding(voterIndex, message)
	default: // Handled by the callers, or through Observed.
	}
	return nil
}
