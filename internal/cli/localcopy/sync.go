package localcopy

import (
	"io"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
)

const (
	// The files that are complete within batchInterval form a batch.
	batchInterval = 20 * time.Millisecond
	// A batch of fewer than minBatchFileCount files syncs each one.
	minBatchFileCount = 32
	// With fewer than minBatchWorkerCount workers, the wait for a batch would limit the download.
	minBatchWorkerCount = 256
	// A sync of the volume that exceeds maxVolumeSyncDuration has probably waited for another program's writes.
	maxVolumeSyncDuration = time.Second
)

// volume is a file system that can be synced as a whole.
type volume interface {
	io.Closer
	containsFile(info fs.FileInfo) bool
	// syncAll makes every earlier write durable.
	syncAll() error
	// checkWriteback returns an error if a write of file has not reached the disk in syncAll.
	checkWriteback(file *os.File) error
}

// syncBatcher replaces the concurrent syncs of many files with one of their volume. After a failed or
// slow one, it syncs each file. A nil *syncBatcher always does. It is safe for concurrent use.
type syncBatcher struct {
	volume     volume
	isDisabled atomic.Bool
	// syncSlot is full during a sync of the volume.
	syncSlot chan struct{}

	mutex sync.Mutex
	// open is the batch whose sync has not started, or nil.
	open *syncBatch
}

type syncBatch struct {
	fileCount int
	// isSynced is set before done is closed.
	isSynced bool
	done     chan struct{}
}

func newSyncBatcher(target volume) *syncBatcher {
	return &syncBatcher{volume: target, syncSlot: make(chan struct{}, 1)}
}

// syncFile makes the bytes of file durable. It succeeds on a file system that does not implement fsync.
func (b *syncBatcher) syncFile(file *os.File, info fs.FileInfo) error {
	if b != nil && !b.isDisabled.Load() && b.volume.containsFile(info) && b.waitForBatch() {
		return b.volume.checkWriteback(file)
	}
	return durable.SyncIfSupported(file)
}

// waitForBatch reports whether a sync of the volume has started and succeeded during the call.
func (b *syncBatcher) waitForBatch() bool {
	b.mutex.Lock()
	isFirst := b.open == nil
	if isFirst {
		b.open = &syncBatch{done: make(chan struct{})}
	}
	batch := b.open
	batch.fileCount++
	b.mutex.Unlock()
	if isFirst {
		b.runBatch(batch)
	}
	<-batch.done
	return batch.isSynced
}

func (b *syncBatcher) runBatch(batch *syncBatch) {
	defer close(batch.done)
	time.Sleep(batchInterval)
	b.syncSlot <- struct{}{}
	defer func() { <-b.syncSlot }()
	b.mutex.Lock()
	b.open = nil
	b.mutex.Unlock()
	if batch.fileCount < minBatchFileCount || b.isDisabled.Load() {
		return
	}
	startedAt := time.Now()
	batch.isSynced = b.volume.syncAll() == nil
	b.isDisabled.Store(!batch.isSynced || time.Since(startedAt) > maxVolumeSyncDuration)
}
