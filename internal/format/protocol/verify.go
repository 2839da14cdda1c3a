package protocol

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// VerifyEpoch verifies a.Chain from base, the checkpoint of the query, and then the signatures of a.Freshness.
//
// proof is nil if a has no freshness certificate, or one of other voters than those of the verified
// epoch. Otherwise that epoch, and every later one, is fresh for as long as proof is valid, which the
// caller checks with its clock or its nonce. The verified chain may then lack the commits of its last header.
func (a Answer) VerifyEpoch(archiveID signing.Hash, base certificate.Checkpoint) (verified certificate.VerifiedChain, proof *freshness.Certificate, err error) {
	verified = base.StartChain()
	if len(a.Freshness) > 0 {
		proof = new(freshness.Certificate)
		*proof, err = freshness.ParseCertificate(a.Freshness)
	}
	switch {
	case err != nil || a.Chain == nil:
	case proof != nil && !certificate.HasCommits(a.Chain.Latest) && a.Chain.Latest.Header == proof.Header && !proof.Header.ChangesVoters():
		verified, err = verifyChainToProof(archiveID, base, *a.Chain, *proof)
		if err == nil {
			return verified, proof, nil
		}
	default:
		verified, err = base.VerifyChain(archiveID, *a.Chain)
	}
	if err == nil && proof != nil {
		err = cmp.Or(checkCoverage(proof.Header, verified.Checkpoint.Header), proof.Verify(archiveID, verified.Checkpoint.VoterKeys))
		if errors.Is(err, freshness.ErrOtherVoters) {
			return verified, nil, nil
		}
	}
	if err != nil {
		return base.StartChain(), nil, err
	}
	return verified, proof, nil
}

// CanReplaceCommits reports whether proof, a valid certificate of voterCount voters, lets an answer
// omit the commits of its header. That takes as many signers, and the same voters, as the commits have.
func CanReplaceCommits(proof freshness.Certificate, voterCount int) bool {
	return freshness.CountSigners(proof) >= membership.QuorumSize(voterCount) && !proof.Header.ChangesVoters()
}

// verifyChainToProof is [certificate.Checkpoint.VerifyChain] for a chain whose Latest is the header of proof, without commits.
func verifyChainToProof(archiveID signing.Hash, base certificate.Checkpoint, chain certificate.Chain, proof freshness.Certificate) (certificate.VerifiedChain, error) {
	verified, header := base.StartChain(), proof.Header
	if count := len(chain.Transitions); count > 0 {
		var err error
		transitions := certificate.Chain{Transitions: chain.Transitions, Latest: chain.Transitions[count-1].Certificate}
		if verified, err = certificate.VerifyCertificates(archiveID, base, transitions); err != nil {
			return verified, err
		}
	}
	known := verified.Checkpoint
	if header.Epoch <= known.Header.Epoch || !CanReplaceCommits(proof, len(known.Voters)) {
		return verified, fmt.Errorf("%w: epoch=%d has no commits", certificate.ErrInvalid, header.Epoch)
	}
	err := cmp.Or(certificate.CheckSuccession(known.Header, header), proof.Verify(archiveID, known.VoterKeys), certificate.CheckAncestry(base.Header, header, chain.Ancestry))
	verified.Chain.Latest, verified.Checkpoint.Header = chain.Latest, header
	return verified, err
}

// checkCoverage returns nil if a freshness certificate of certified applies to an answer at answered.
// The voters of a lost generation may have the same keys, and know nothing of its successor.
func checkCoverage(certified, answered certificate.Header) error {
	if certified.Epoch > answered.Epoch || (certified.Epoch == answered.Epoch && certified != answered) || certified.RecordHash != answered.RecordHash {
		return fmt.Errorf("%w: its header of epoch=%d is no ancestor of the answer's epoch=%d", freshness.ErrInvalid, certified.Epoch, answered.Epoch)
	}
	return nil
}
