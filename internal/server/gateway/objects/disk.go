package objects

import (
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/verified"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/pacing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

// diskMonitor times the reads of this server's own copies. The zero value is usable, and safe for concurrent use.
type diskMonitor struct {
	mutex sync.Mutex
	queue pacing.DiskQueue
}

// predictWait returns how long span waits behind other reads of the disk. It is 0 for bytes in the page cache.
func (m *diskMonitor) predictWait(reader *verified.Reader, object content.Object, span content.Span) time.Duration {
	m.mutex.Lock()
	wait := m.queue.PredictWait(time.Now())
	m.mutex.Unlock()
	if wait == 0 {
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
	return wait
}

// loadSpan returns the proof of span once its first byte has been read.
func (m *diskMonitor) loadSpan(local *objectstore.Reader, object content.Object, span content.Span) ([]byte, error) {
	m.mutex.Lock()
	startedAt := time.Now()
	m.queue.StartRead(startedAt)
	m.mutex.Unlock()
	defer func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.queue.FinishRead(time.Now(), startedAt)
	}()
	local.Prefetch(span)
	proof, err := content.AppendProof(nil, local.CachedTree(), object.Size, span)
	_, _ = local.ReadAt(make([]byte, 1), span.Offset) // Sending the bytes reports a failure.
	return proof, err
}
