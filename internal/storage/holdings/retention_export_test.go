package holdings

import (
	"context"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
)

func (s *Service) IsPastRetention(record ledger.ObjectRecord) (bool, error) {
	return s.guardDeletion(s.isExpired, false)(record.Object.ID)
}

// Collect runs the deletions of one pass of the collector.
func (s *Service) Collect(ctx context.Context) error {
	s.collectPurges(ctx)
	return s.deleteOrphans()
}
