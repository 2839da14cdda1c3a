package protocol

import (
	"errors"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// VerifyEpoch verifies a.Chain from base, the checkpoint of the query, and then the signatures of a.Freshness.
//
// proof is nil if a has no freshness certificate, or one of other voters than those of the verified
// epoch. Otherwise that epoch, and every later one, is fresh for as long as proof is valid, which the
// caller checks with its clock or its nonce.
func (a Answer) VerifyEpoch(archiveID signing.Hash, base certificate.Checkpoint) (verified certificate.VerifiedChain, proof *freshness.Certificate, err error) {
	verified = base.StartChain()
	if a.Chain != nil {
		if verified, err = base.VerifyChain(archiveID, *a.Chain); err != nil {
			return verified, nil, err
		}
	}
	if len(a.Freshness) == 0 {
		return verified, nil, nil
	}
	parsed, err := freshness.ParseCertificate(a.Freshness)
	if err == nil {
		err = checkCoverage(parsed.Header, verified.Checkpoint.Header)
	}
	if err == nil {
		err = parsed.Verify(archiveID, verified.Checkpoint.Voters)
	}
	switch {
	case errors.Is(err, freshness.ErrOtherVoters):
		return verified, nil, nil
	case err != nil:
		return base.StartChain(), nil, err
	}
	return verified, &parsed, nil
}

// checkCoverage returns nil if a freshness certificate of certified applies to an answer at answered.
func checkCoverage(certified, answered certificate.Header) error {
	if certified.Epoch > answered.Epoch || (certified.Epoch == answered.Epoch && certified != answered) {
		return fmt.Errorf("%w: its header of epoch=%d is no ancestor of the answer's epoch=%d", freshness.ErrInvalid, certified.Epoch, answered.Epoch)
	}
	return nil
}
