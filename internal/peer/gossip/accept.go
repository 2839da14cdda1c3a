package gossip

import (
	"bytes"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// verifyBatchSize bounds the signatures that one invalid signature makes a node check twice.
const verifyBatchSize = 64

// listRefused returns, by server index, whether that server's attestations are refused now.
func (s *Service) listRefused(members *membership.Membership) []bool {
	refused, now := make([]bool, len(members.Servers)), time.Now()
	exhausted := make([]bool, len(members.Operators))
	for index := range exhausted {
		exhausted[index] = s.budgets.signedBytes.isExhausted(index, now)
	}
	for index := range members.Servers {
		server := &members.Servers[index]
		refused[index] = server.State != membership.ServerActive || (exhausted[server.OperatorIndex] && server.Key != s.self)
	}
	ids, _ := s.reports.summarize()
	for _, id := range ids {
		if id.Kind == ReportEvidence && int(id.ServerIndex) < len(refused) {
			refused[id.ServerIndex] = true
		}
	}
	return refused
}

// isRefused is [Service.listRefused] for one server.
func (s *Service) isRefused(members *membership.Membership, index int, now time.Time) bool {
	server := &members.Servers[index]
	return server.State != membership.ServerActive || s.reports.isExcluded(index) ||
		(s.budgets.signedBytes.isExhausted(server.OperatorIndex, now) && server.Key != s.self)
}

// acceptance summarizes what a list of updates changed.
type acceptance struct {
	// indexes lists the servers whose latest attestation changed.
	indexes []int
	// hasNewServer means that one of them had none before.
	hasNewServer bool
	// excludedIndexes lists the servers that were excluded meanwhile.
	excludedIndexes []int
}

// acceptUpdates verifies and stores the updates from peer.
func (s *Service) acceptUpdates(peer signing.PublicKey, updates []Update) acceptance {
	members := s.config.Ledger.Current().Members
	peerOperator := s.findAccount(members, peer)
	var result acceptance
	for batch := range slices.Chunk(updates, verifyBatchSize) {
		if s.budgets.invalidCount.isExhausted(peerOperator, time.Now()) {
			break
		}
		s.acceptBatch(members, peerOperator, batch, &result)
	}
	for _, index := range result.excludedIndexes {
		s.syncReport(reportSlot{ReportEvidence, uint32(index)})
	}
	return result
}

// acceptBatch runs one at a time, so that an attestation that several peers send at once is
// verified once, and gossip never takes more than one core.
func (s *Service) acceptBatch(members *membership.Membership, peerOperator int, batch []Update, result *acceptance) {
	s.acceptMutex.Lock()
	defer s.acceptMutex.Unlock()
	skipsLate := s.budgets.lateCount.isExhausted(peerOperator, time.Now())
	updates, envelopes := make([]*Update, 0, len(batch)), make([]attestation.Signed, 0, len(batch))
	for position := range batch {
		if signed, ok := s.decodeUpdate(members, batch[position], skipsLate); ok {
			updates, envelopes = append(updates, &batch[position]), append(envelopes, signed)
		}
	}
	valid := attestation.VerifyBatch(s.config.ArchiveID, envelopes)
	for position, update := range updates {
		if len(valid) == 0 || !isSameEnvelope(valid[0].Signed(), envelopes[position]) {
			s.metrics.invalidAttestations.Inc()
			s.budgets.invalidCount.spend(peerOperator, 1)
			continue
		}
		verified := valid[0]
		valid = valid[1:]
		if verified.Statement().Sequence != update.Sequence {
			s.budgets.invalidCount.spend(peerOperator, 1)
		}
		held, isLatest := s.storeAttestation(members, verified, *update)
		if index := int(update.ServerIndex); s.reports.isExcluded(index) {
			result.excludedIndexes = append(result.excludedIndexes, index)
		}
		if !isLatest {
			s.metrics.lateAttestations.Inc()
			s.budgets.lateCount.spend(peerOperator, 1)
			continue
		}
		s.metrics.newAttestations.Inc()
		result.indexes = append(result.indexes, int(update.ServerIndex))
		result.hasNewServer = result.hasNewServer || held == nil
	}
}

func isSameEnvelope(a, b attestation.Signed) bool {
	return a.Signer == b.Signer && a.Signature == b.Signature && bytes.Equal(a.Payload, b.Payload)
}

// decodeUpdate reports false for an update that is refused, adds nothing, or is not decodable.
func (s *Service) decodeUpdate(members *membership.Membership, update Update, skipsLate bool) (attestation.Signed, bool) {
	index := int(update.ServerIndex)
	if index >= len(members.Servers) || s.isRefused(members, index, time.Now()) {
		return attestation.Signed{}, false
	}
	signed := attestation.Signed{Signer: members.Servers[index].Key, Signature: update.Signature}
	if update.BaseTag == 0 {
		signed.Payload = update.Data
	}
	versions := s.store.get(index).listVersions()
	for _, held := range versions {
		if (skipsLate && update.Sequence <= held.sequence) || (held.signed.Signature == update.Signature && (update.BaseTag != 0 || bytes.Equal(held.signed.Payload, update.Data))) {
			s.metrics.duplicateAttestations.Inc()
			return attestation.Signed{}, false
		}
		if update.BaseTag == held.getTag() {
			signed.Payload, _ = applyDelta(held.signed.Payload, update.Data, attestation.MaxPayloadBytes) // Nil on an error.
		}
	}
	if len(versions) > 0 && update.Sequence < versions[0].sequence && update.Sequence != versions[len(versions)-1].sequence &&
		bytes.Contains(signed.Payload, versions[0].incarnation[:]) {
		// It is superseded, comes from the same incarnation, and has nothing to be compared with.
		s.metrics.duplicateAttestations.Inc()
		return attestation.Signed{}, false
	}
	return signed, len(signed.Payload) > 0 && len(signed.Payload) <= attestation.MaxPayloadBytes
}

// storeAttestation stores verified if it is the newest of its signer, and compares it with
// the held versions either way. update is the form in which it arrived.
func (s *Service) storeAttestation(members *membership.Membership, verified attestation.Verified, update Update) (held *record, isLatest bool) {
	added, index := newVersion(verified), int(update.ServerIndex)
	held, isLatest = s.store.put(index, verified, added, update.BaseTag, update.Data, s.config.Policy.PassLifetime)
	for _, other := range held.listVersions() {
		if other.sequence == added.sequence && other.incarnation == added.incarnation && other.hash != added.hash {
			s.submitDetected(evidence.NewDoubleAttestation(s.config.ArchiveID, other.signed, added.signed))
		}
	}
	if isLatest {
		s.budgets.signedBytes.spend(members.Servers[index].OperatorIndex, len(added.signed.Payload)+signatureCostBytes)
		if added.signed.Signer != s.self {
			s.recordAddress(added.signed.Signer, verified.Statement().PeerAddress)
		}
		s.checkRoot(verified)
	}
	if isLatest || added.incarnation != held.latest.incarnation {
		for _, callback := range s.onAttestation.list() {
			callback(verified)
		}
	}
	return held, isLatest
}

// PublishAttestation stores an attestation of the local server and sends it to some peers.
// An urgent one is forwarded at once by everyone; the others spread by exchanges, which take
// seconds but deliver each attestation about once.
func (s *Service) PublishAttestation(verified attestation.Verified, urgent bool) {
	members := s.config.Ledger.Current().Members
	index, isMember := members.FindServer(verified.Signed().Signer)
	if !isMember {
		return // The ledger predates the admission. The next attestation follows the catch-up.
	}
	s.storeAttestation(members, verified, Update{ServerIndex: uint32(index)})
	s.sendPush(Push{Updates: []Update{newFullUpdate(index, verified)}, Urgent: urgent})
}

func newFullUpdate(index int, verified attestation.Verified) Update {
	signed := verified.Signed()
	return Update{ServerIndex: uint32(index), Sequence: verified.Statement().Sequence, Signature: signed.Signature, Data: signed.Payload}
}
