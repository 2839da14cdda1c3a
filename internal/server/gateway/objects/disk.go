package objects

import (
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/verified"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/pacing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/cache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

// diskMonitor times the reads of this server's own copies. The zero value is usable, and safe for concurrent use.
type diskMonitor struct {
	mutex sync.Mutex
	// queues is indexed by [objectstore.GetDiskPath].
	queues map[string]*pacing.DiskQueue
}

func newDiskPiece(object content.Object, span content.Span) pacing.DiskPiece {
	return pacing.DiskPiece{Object: object.ID, Index: span.Offset / cache.PieceSize}
}

// predictWait returns how long span waits behind other reads of its disk. It is 0 for bytes in the page cache.
func (m *diskMonitor) predictWait(reader *verified.Reader, object content.Object, span content.Span) time.Duration {
	waits := map[string]time.Duration{}
	m.mutex.Lock()
	for path, queue := range m.queues {
		if wait := queue.PredictWait(time.Now(), newDiskPiece(object, span)); wait > 0 {
			waits[path] = wait
		}
	}
	m.mutex.Unlock()
	if len(waits) == 0 {
		return 0
	}
	local, err := reader.OpenLocal(object)
	if err != nil {
		return 0
	}
	defer func() { _ = local.Close() }() // It is read-only.
	if local.IsInPageCache(span.Offset) {
		return 0
	}
	return waits[objectstore.GetDiskPath(local)]
}

// loadSpan returns the proof of span once its first byte has been read.
func (m *diskMonitor) loadSpan(local *objectstore.Reader, object content.Object, span content.Span) ([]byte, error) {
	path, piece := objectstore.GetDiskPath(local), newDiskPiece(object, span)
	m.mutex.Lock()
	if m.queues == nil {
		m.queues = map[string]*pacing.DiskQueue{}
	}
	if m.queues[path] == nil {
		m.queues[path] = new(pacing.DiskQueue)
	}
	queue, startedAt := m.queues[path], time.Now()
	queue.StartRead(startedAt, piece)
	m.mutex.Unlock()
	defer func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		queue.FinishRead(time.Now(), startedAt, piece)
	}()
	local.Prefetch(span)
	proof, err := content.AppendProof(nil, local.CachedTree(), object.Size, span)
	_, _ = local.ReadAt(make([]byte, 1), span.Offset) // Sending the bytes reports a failure.
	return proof, err
}
