package ledger

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// accessTracker counts the file accesses in progress, in two groups by the time at which they began.
type accessTracker struct {
	// groupIndex is that of the accesses that begin now.
	groupIndex atomic.Int32
	counts     [2]atomic.Int32
}

// beginAccess returns the count that the caller decrements when its access has returned.
func (t *accessTracker) beginAccess() *atomic.Int32 {
	count := &t.counts[t.groupIndex.Load()]
	count.Add(1)
	return count
}

// PollPendingAccess reports whether a read or a write of the ledger's files that began before the last call
// that returned false is still in progress. So it tells a disk that is full or hangs from a long computation. Only one goroutine calls it.
func (l *Ledger) PollPendingAccess() bool {
	tracker := &l.database.fileSystem.accesses
	olderIndex := 1 - tracker.groupIndex.Load()
	if tracker.counts[olderIndex].Load() > 0 {
		return true
	}
	tracker.groupIndex.Store(olderIndex)
	return false
}

// trackedFile counts the reads of a table or a blob file.
type trackedFile struct {
	vfs.File
	accesses *accessTracker
}

func (f trackedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	defer f.accesses.beginAccess().Add(-1)
	return f.File.ReadAt(buffer, offset)
}
