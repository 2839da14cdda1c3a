package session

import (
	"errors"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// errCrossedQuery is for an answer that cannot prove its descent from the newest verified header. The query is sent again from that.
var errCrossedQuery = errors.New("a concurrent query has advanced the checkpoint")

// isCrossed reports whether latest, the answer to a query at base, would replace newest without a proof that it descends from newest.
func isCrossed(base, newest, latest certificate.Header) bool {
	return latest.Epoch > newest.Epoch && base != newest && latest.ParentHash != newest.Hash()
}

// advanceCheckpoint returns the checkpoint that chain proves: a descendant, or the history of an authorized recovery.
// A server sent chain for a query at base, and concurrent queries have since verified newest, which may equal base.
func advanceCheckpoint(archiveID signing.Hash, base, newest certificate.Checkpoint, chain certificate.Chain) (certificate.Checkpoint, error) {
	latest := chain.Latest.Header
	if latest.Epoch == newest.Header.Epoch || latest.Epoch == newest.Header.Epoch+1 {
		base = newest // The chain's proof of ancestry is for base, and these two need none.
	}
	decision, err := certificate.Decide(archiveID, certificate.Position{Checkpoint: base}, chain)
	isKnownRecord := newest.Header.RecordHash == base.Header.RecordHash || newest.Header.RecordHash == latest.RecordHash
	switch {
	case err != nil:
		return base, err
	case latest == base.Header:
		return base, nil
	case decision.Action == certificate.Ignore:
		return base, fmt.Errorf("%w: epoch=%d is before the known epoch=%d", certificate.ErrOlderEpoch, latest.Epoch, base.Header.Epoch)
	case decision.Action != certificate.Import && decision.Action != certificate.Follow:
		return base, fmt.Errorf("%w: %s; get a current archive file from the archive's admins", certificate.ErrConflict, decision.Reason)
	case !isKnownRecord:
		return base, fmt.Errorf("%w: epoch=%d is of another recovery than the known epoch=%d", certificate.ErrConflict, latest.Epoch, newest.Header.Epoch)
	default:
		return decision.Verified.Checkpoint, nil
	}
}
