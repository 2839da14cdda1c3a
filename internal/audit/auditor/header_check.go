package auditor

import (
	"context"
	"errors"
	"math"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
)

var (
	errMinorityHeader = errors.New("it attests a header that is not certified")
	// One of the two manifests may have lost files or retirements, so an honest answer could look like a loss.
	errOtherGeneration = errors.New("it attests an epoch of another generation")
)

// findMaxEpoch returns the newest epoch that the target may attest. If that attests one which the ledger lacks,
// it must send the certificate, as an honest server can.
func (e *auditRun) findMaxEpoch(ctx context.Context) uint64 {
	if e.target.Statement.Epoch <= e.epoch {
		return math.MaxUint64
	}
	if fetchProvenEpoch := e.service.config.FetchProvenEpoch; fetchProvenEpoch != nil {
		ctx, cancel := context.WithTimeout(ctx, e.timeout)
		defer cancel()
		return fetchProvenEpoch(ctx, e.target.Status.Key)
	}
	return math.MaxUint64
}

// attestsMinorityHeader reports whether statement contradicts the ledger or exceeds maxEpoch, and under a third
// of the online operators do, or one of three. Without that bound, the two sides of a fork would leave no server verified.
func (s *Service) attestsMinorityHeader(statement *attestation.Statement, maxEpoch uint64) bool {
	maxEpoch = max(maxEpoch, s.config.Ledger.Current().Header.Epoch)
	isUncertified := func(attested *attestation.Statement) bool {
		return attested.Epoch > maxEpoch || s.config.Gossip.ContradictsLedger(attested)
	}
	if !isUncertified(statement) {
		return false
	}
	snapshot, online, contradicting := s.Snapshot(), map[int]bool{}, map[int]bool{}
	for _, verified := range s.config.Gossip.Attestations() {
		status := snapshot.Find(verified.Signer())
		if status == nil || snapshot.Time.Sub(verified.Statement().Time()).Abs() > s.config.Policy.PassLifetime {
			continue
		}
		online[status.OperatorIndex] = true
		if isUncertified(verified.Statement()) {
			contradicting[status.OperatorIndex] = true
		}
	}
	return 3*len(contradicting) < len(online) || (len(contradicting) == 1 && len(online) == 3)
}
