package localcopy

import (
	"io"
	"io/fs"
	"os"
	"time"
)

const (
	// A batch has the files that are written within batchInterval, or while the previous one is committed.
	batchInterval = 100 * time.Millisecond
	// maxUnsyncedFileCount files may wait for their batch. That is 6 s of files of 25 kB at 1 Gbit/s.
	maxUnsyncedFileCount = 1 << 15
	// A batch of fewer than minBatchFileCount files syncs each one, since a sync of the volume also waits for other programs.
	minBatchFileCount = 64
)

// volume is a file system that can be synced as a whole.
type volume interface {
	io.Closer
	containsFile(info fs.FileInfo) bool
	// syncAll makes every earlier write durable.
	syncAll() error
	// checkWriteback returns an error if a write of name in directory has not reached the disk in syncAll.
	checkWriteback(directory *os.Root, name string) error
}

// syncInBatches calls commit for the values of written, each of which stands for a file on target, until it is closed. isSynced
// tells commit that a sync of the volume has started after those writes, and succeeded. Once one has failed, commit
// gets that error for every batch, since the failure may concern any file written so far.
func syncInBatches[T any](target volume, written <-chan T, commit func(batch []T, isSynced bool, err error)) {
	var err error
	for first := range written {
		batch := collectBatch(first, written, batchInterval)
		isSynced := len(batch) >= minBatchFileCount
		if isSynced && err == nil {
			err = target.syncAll()
		}
		commit(batch, isSynced && err == nil, err)
	}
}

// collectBatch returns first, the values that arrive within interval, and those that have queued up by then.
func collectBatch[T any](first T, queue <-chan T, interval time.Duration) []T {
	batch, timeout := []T{first}, time.After(interval)
	for len(batch) < cap(queue) {
		select {
		case next, isOpen := <-queue:
			if !isOpen {
				return batch
			}
			batch = append(batch, next)
		case <-timeout:
			for range min(len(queue), cap(queue)-len(batch)) {
				batch = append(batch, <-queue)
			}
			return batch
		}
	}
	return batch
}
