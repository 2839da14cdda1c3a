package auditor

import (
	"context"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/violation"
)

// failureFileName holds the encoded [violation.Store]. It exists only after a protocol violation.
const failureFileName = "conduct-v1.cbor"

// loadFailures reads the file in directory, unless directory is empty or has none.
func loadFailures(directory string) (violation.Store, error) {
	return readStateFile(directory, failureFileName, violation.DecodeStore)
}

// writeFailures writes the failures that are in force after a change. A later expiry, or a write that
// failed, waits until an audit interval after the last write.
func (s *Service) writeFailures(ctx context.Context, now time.Time) {
	store := &s.violations.Store
	if !s.failureWriter.isDue(store.IsChanged, store.HasNewFailure, now, s.config.Policy.AuditInterval) {
		return
	}
	s.violations.RemoveExpiredFailures()
	store.IsChanged, store.HasNewFailure = false, false
	s.writeStateFile(ctx, &s.failureWriter, failureFileName, store.Encode(), now)
}
