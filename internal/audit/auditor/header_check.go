package auditor

import (
	"errors"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
)

var errMinorityHeader = errors.New("it attests a header that differs from the certified one")

// attestsMinorityHeader reports whether statement contradicts the ledger, and under a third of the online
// operators do. Without that bound, the two sides of a fork would leave no server verified.
func (s *Service) attestsMinorityHeader(statement *attestation.Statement) bool {
	if !s.config.Gossip.ContradictsLedger(statement) {
		return false
	}
	snapshot, online, contradicting := s.Snapshot(), map[int]bool{}, map[int]bool{}
	for _, verified := range s.config.Gossip.Attestations() {
		status := snapshot.Find(verified.Signer())
		if status == nil || snapshot.Time.Sub(verified.Statement().Time()).Abs() > s.config.Policy.PassLifetime {
			continue
		}
		online[status.OperatorIndex] = true
		if s.config.Gossip.ContradictsLedger(verified.Statement()) {
			contradicting[status.OperatorIndex] = true
		}
	}
	return 3*len(contradicting) < len(online)
}
