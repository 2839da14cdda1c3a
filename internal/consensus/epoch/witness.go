package epoch

import (
	"maps"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// witnessState is the part of an epoch that a sole voter shares with its witnesses. Each stores
// one lock in an epoch, and the voter commits only a header that a majority of them stores.
type witnessState struct {
	// stored holds, on the voter and by signer index, the lock that each witness has reported.
	stored map[int]lockOffer
	// requestedHash is the header that resend belongs to.
	requestedHash signing.Hash
	resend        resendTimer
	// isAnswerDue is set on a witness until it has reported its lock to the voter.
	isAnswerDue bool
}

func (s *witnessState) countHolders(hash signing.Hash) (holderCount int) {
	for _, lock := range s.stored {
		if lock.hash == hash {
			holderCount++
		}
	}
	return holderCount
}

// findRival returns a lock that more witnesses store than the header with hash.
func (s *witnessState) findRival(hash signing.Hash) (rival lockOffer, found bool) {
	for _, index := range slices.Sorted(maps.Keys(s.stored)) {
		if s.countHolders(s.stored[index].hash) > s.countHolders(hash) {
			return s.stored[index], true
		}
	}
	return lockOffer{}, false
}

// collectWitnesses reports whether enough witnesses store the locked header, and otherwise asks the others.
// An earlier process may have left another header with more of them. The voter then proposes that in a new round.
func (m *Machine) collectWitnesses() bool {
	state, hash := &m.witness, m.lockedBody.hash
	isStored := func(index int) bool { return index < len(m.voters) || state.stored[index].hash == hash }
	if m.hasQuorum(isStored) {
		return true
	}
	rival, hasRival := state.findRival(hash)
	if known := m.findBody(rival.hash); hasRival && known != nil {
		m.bodies.add(m.lockedBody, hash)
		m.lock, m.lockedBody, m.round.timeout.isAbandoned = rival.lock, known, true
		m.saveState()
		return false
	}
	if state.requestedHash != hash {
		state.requestedHash, state.resend = hash, resendTimer{}
	}
	if !state.resend.expire(&m.clock, m.config.RoundTimeout) {
		return false
	}
	if hasRival && !m.checks.hasHash(rival.hash) {
		m.sendToSigner(m.round.newLockFetch(rival), rival.senderIndex)
	}
	request := &Message{Kind: KindStore, Entry: m.round.entry, Lock: m.lock, ChangeSetBytes: uint32(len(m.lockedBody.changeSet)), IsResent: state.resend.count > 1}
	if !request.IsResent {
		request.ChangeSet = m.lockedBody.changeSet
	}
	for index := range m.signers {
		if !isStored(index) {
			m.sendToSigner(request, index)
		}
	}
	return false
}

// receiveStore handles the voter's request on a witness.
func (m *Machine) receiveStore(senderIndex int, request *Message) error {
	if !m.isActive {
		m.activate()
		m.fetchAt = m.now + m.config.RoundTimeout/4 + storeTimeFactor*getTransferTime(int(request.ChangeSetBytes))
	}
	m.witness.isAnswerDue = true
	if err := m.offerLock(senderIndex, request.Lock); err != nil || len(request.ChangeSet) == 0 {
		return err
	}
	m.receiveChangeSet(senderIndex, request.Lock.Header, request.ChangeSet)
	return nil
}

// reportStoredLock answers the voter's request, once this witness has a lock.
func (m *Machine) reportStoredLock() {
	if m.witness.isAnswerDue && m.lock != nil && m.restart.isFinished {
		m.witness.isAnswerDue = false
		m.sendToSigner(&Message{Kind: KindStored, Entry: m.round.entry, Lock: m.lock}, 0)
	}
}

// receiveStored handles a witness's answer on the voter, whose own signature shows that the lock is genuine.
func (m *Machine) receiveStored(senderIndex int, answer *Message) error {
	hash := answer.Lock.Header.Hash()
	if m.witness.stored[senderIndex].hash == hash || answer.Lock.Prepares.Round > m.round.number {
		return nil
	}
	if err := m.verifyQuorum(answer.Lock.Prepares, certificate.Prepare, hash, m.voters.QuorumSize()); err != nil {
		return err
	}
	if m.witness.stored == nil {
		m.witness.stored = map[int]lockOffer{}
	}
	m.witness.stored[senderIndex] = lockOffer{senderIndex: senderIndex, lock: answer.Lock, hash: hash}
	return nil
}
