package holdings

import "github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"

func (s *Service) IsPastRetention(record ledger.ObjectRecord) (bool, error) {
	return s.isPastRetention(record)
}
