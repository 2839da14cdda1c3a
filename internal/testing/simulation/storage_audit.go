package simulation

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// auditRecord is an auditor's latest verdict on one server.
type auditRecord struct {
	at      time.Duration
	verdict attestation.Verdict
	// claim is the inventory that was challenged. A new one is challenged at once.
	claim attestation.ClaimDigest
}

func (s *storageServer) auditTargets() {
	w := s.world
	for _, index := range s.tracker.ListTargets(s.index) {
		target, previous := s.tracker.Target(index), s.audits[index]
		if !target.IsOnline || target.Status.State == audit.Excluded {
			continue
		}
		claimed := target.Statement.Inventory
		record := &auditRecord{at: w.now, claim: claimed.Digest(), verdict: attestation.Verdict{Server: uint32(index)}}
		if previous != nil && w.now-previous.at < w.policy.AuditInterval && previous.claim == record.claim {
			continue
		}
		record.verdict.Outcome = s.challengeServer(w.servers[index], target.Statement)
		if record.verdict.Outcome == attestation.OutcomePass {
			record.verdict.Epoch, record.verdict.Claim = claimed.Epoch, record.claim
		}
		s.hasNews = s.hasNews || previous == nil || previous.verdict.Outcome != record.verdict.Outcome || previous.claim != record.claim
		s.audits[index] = record
	}
}

// challengeServer samples one claimed file, if there is one, and acts on the reply.
func (s *storageServer) challengeServer(target *storageServer, statement *attestation.Statement) attestation.Outcome {
	w := s.world
	question := challenge.Challenge{Version: challenge.Version, Server: target.getKey().Public(), Incarnation: statement.Incarnation, Sequence: statement.Sequence}
	binary.LittleEndian.PutUint64(question.Nonce[:], w.random.Uint64())
	var sizes []int64
	for _, fileIndex := range w.random.Perm(len(listFiles())) {
		if object := listFiles()[fileIndex].object; len(sizes) == 0 && statement.Inventory.Covers(object.ID, storageEpoch, storageShardBits) {
			question.Samples = []challenge.Sample{{ID: object.ID, Index: w.random.Int64N(content.ChunkCount(object.Size))}}
			sizes = []int64{object.Size}
		}
	}
	if !w.isConnected(s, target) {
		return attestation.OutcomeOpen
	}
	signed, isAnswered := target.answerChallenge(question)
	if !isAnswered {
		return attestation.OutcomeOpen
	}
	if s.cheat == accusesFalsely {
		s.forgeEvidence(signed)
		return attestation.OutcomeLoss
	}
	switch assessment := audit.Assess(w.archive.ID, question, sizes, storageEpoch, signing.Encode(signed)); assessment.Finding {
	case audit.FindingProven:
		return attestation.OutcomePass
	case audit.FindingEvidence:
		w.record("evidence found", target.index)
		if target.cheat == honest {
			w.reportViolation(NoSelfEvidence, "the honest server %d signed a proof that fails: %v", target.index, assessment.Err)
		}
		w.gossip(s, time.Second, func(to *storageServer) { to.receiveEvidence(assessment.Evidence) })
		s.receiveEvidence(assessment.Evidence)
		return attestation.OutcomeOpen
	case audit.FindingRetracted:
		w.record("audit loss", target.index)
		signedAt := time.UnixMilli(must(assessment.Loss.Verify(w.archive.ID)).UnixMilli)
		w.gossip(s, time.Second, func(to *storageServer) { to.tracker.ObserveLoss(question.Server, signedAt, to.getMeshTime()) })
		return attestation.OutcomeLoss
	default:
		return attestation.OutcomeOpen
	}
}

// forgeEvidence gossips an honest response as evidence: unchanged, or with a damaged payload.
func (s *storageServer) forgeEvidence(signed challenge.SignedResponse) {
	w := s.world
	if !w.drawChance(0.05) {
		return
	}
	if w.drawChance(0.5) {
		signed.Payload = w.flipBit(signed.Payload)
	}
	forged := evidence.NewInvalidProof(w.archive.ID, signed)
	w.gossip(s, time.Second, func(to *storageServer) { to.receiveEvidence(forged) })
}

// answerChallenge proves each sample from the disk, as package auditor does.
func (s *storageServer) answerChallenge(question challenge.Challenge) (challenge.SignedResponse, bool) {
	w := s.world
	if s.cheat == claimsEverything {
		return challenge.SignedResponse{}, false
	}
	response := challenge.Response{ChallengeHash: question.Hash(), Incarnation: s.incarnation, Epoch: storageEpoch, UnixMilli: s.getMeshTime().UnixMilli()}
	for _, sample := range question.Samples {
		response.Answers = append(response.Answers, s.answerSample(sample))
	}
	if s.cheat == inventsProofs {
		return signing.Sign(s.getKey(), w.archive.ID, response), true
	}
	signed, err := challenge.SignResponse(s.getKey(), w.archive.ID, response)
	if err != nil {
		w.record("signature refused", s.index)
	}
	return signed, err == nil
}

func (s *storageServer) answerSample(sample challenge.Sample) challenge.Answer {
	fileIndex := slices.IndexFunc(listFiles(), func(file *storedFile) bool { return file.object.ID == sample.ID })
	stored, size := s.files[fileIndex], listFiles()[fileIndex].object.Size
	if stored == nil {
		stored = &storedFile{}
	}
	proof, err := content.ProveChunk(bytes.NewReader(stored.data), bytes.NewReader(stored.tree), sample.ID, size, sample.Index)
	switch {
	case err == nil && s.flipsNextProof:
		// The chunk changes between its check and its signature.
		s.flipsNextProof, proof.Chunk = false, s.world.flipBit(proof.Chunk)
	case err == nil:
	case s.cheat == inventsProofs:
		proof = content.ChunkProof{Chunk: []byte("invented")}
	case s.claimed.Covers(sample.ID, storageEpoch, storageShardBits):
		s.scrub()
		s.attest()
		return challenge.Answer{ID: sample.ID, Index: sample.Index, Status: challenge.StatusRetracted}
	default:
		return challenge.Answer{ID: sample.ID, Index: sample.Index, Status: challenge.StatusNotClaimed}
	}
	return challenge.Answer{ID: sample.ID, Index: sample.Index, Status: challenge.StatusProven, Size: size, Proof: &proof}
}
