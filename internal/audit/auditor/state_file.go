package auditor

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
)

// stateWriter paces the writes of one file in the data directory.
type stateWriter struct {
	writtenAt            time.Time
	hasFailed, isWriting atomic.Bool
}

// isDue reports whether to write now. A change without isUrgent, or a write that failed, waits until
// interval after the last write.
func (w *stateWriter) isDue(isChanged, isUrgent bool, now time.Time, interval time.Duration) bool {
	return (isUrgent || now.Sub(w.writtenAt) >= interval) && !w.isWriting.Load() && (isChanged || w.hasFailed.Load())
}

// readStateFile returns the zero value if directory is empty or lacks the file.
func readStateFile[T any](directory, name string, decode func([]byte) (T, error)) (value T, err error) {
	if directory == "" {
		return value, nil
	}
	encoded, err := os.ReadFile(filepath.Join(directory, name))
	if errors.Is(err, fs.ErrNotExist) {
		return value, nil
	}
	if err != nil {
		return value, err
	}
	return decode(encoded)
}

// writeStateFile replaces the file on another goroutine.
func (s *Service) writeStateFile(ctx context.Context, w *stateWriter, name string, encoded []byte, now time.Time) {
	w.writtenAt = now
	if s.config.DataDirectory == "" {
		return
	}
	w.isWriting.Store(true)
	s.workers.Go(func() {
		defer w.isWriting.Store(false)
		err := durable.WriteFile(filepath.Join(s.config.DataDirectory, name), encoded, 0o644)
		w.hasFailed.Store(err != nil)
		if err != nil && ctx.Err() == nil {
			s.logger.Warn("cannot store the audit state; it is kept in memory", "file", name, "error", err)
		}
	})
}
