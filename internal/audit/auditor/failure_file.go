package auditor

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/violation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
)

// failureFileName holds the encoded [violation.Store]. It exists only after a protocol violation.
const failureFileName = "conduct-v1.cbor"

// failureWriter paces the writes of the failure file.
type failureWriter struct {
	writtenAt            time.Time
	hasFailed, isWriting atomic.Bool
}

// loadFailures reads the file in directory, unless directory is empty or has none.
func loadFailures(directory string) (violation.Store, error) {
	if directory == "" {
		return violation.Store{}, nil
	}
	encoded, err := os.ReadFile(filepath.Join(directory, failureFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return violation.Store{}, nil
	}
	if err != nil {
		return violation.Store{}, err
	}
	return violation.DecodeStore(encoded)
}

// writeFailures writes the failures that are in force after a change. A later expiry, or a write that
// failed, waits until an audit interval after the last write.
func (s *Service) writeFailures(ctx context.Context, now time.Time) {
	w, store := &s.failureWriter, &s.violations.Store
	isDue := store.HasNewFailure || now.Sub(w.writtenAt) >= s.config.Policy.AuditInterval
	if !isDue || w.isWriting.Load() || (!store.IsChanged && !w.hasFailed.Load()) {
		return
	}
	s.violations.RemoveExpiredFailures()
	store.IsChanged, store.HasNewFailure, w.writtenAt = false, false, now
	if s.config.DataDirectory == "" {
		return
	}
	encoded := store.Encode()
	w.isWriting.Store(true)
	s.workers.Go(func() {
		defer w.isWriting.Store(false)
		err := durable.WriteFile(filepath.Join(s.config.DataDirectory, failureFileName), encoded, 0o644)
		w.hasFailed.Store(err != nil)
		if err != nil && ctx.Err() == nil {
			s.logger.Warn("cannot store the protocol violations; they are kept in memory", "error", err)
		}
	})
}
