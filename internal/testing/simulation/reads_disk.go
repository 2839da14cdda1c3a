package simulation

import (
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/pacing"
)

// fileOperationCount operations open a file and read its tree. Each piece takes one more.
const fileOperationCount = 2

// mirrorDisk serves operations in order, behind a page cache that starts empty and never fills.
type mirrorDisk struct {
	world *readWorld
	// operationTime is 0 for a disk without a limit.
	operationTime, busyUntil time.Duration
	// readyAt holds when each piece is in the page cache. The index -1 stands for the file's metadata.
	readyAt map[cacheKey]time.Duration
	queue   pacing.DiskQueue
}

// predictWait returns the wait that the server reports for a request of a piece that it holds.
func (d *mirrorDisk) predictWait(key cacheKey) time.Duration {
	if readyAt, isRead := d.readyAt[key]; isRead && readyAt <= d.world.now {
		return 0
	}
	return d.queue.PredictWait(d.world.getTime(), pacing.DiskPiece{Object: key.id, Index: key.pieceIndex})
}

// readPiece calls onReady when the piece is in the page cache.
func (d *mirrorDisk) readPiece(key cacheKey, onReady func()) {
	w := d.world
	if d.operationTime == 0 {
		onReady()
		return
	}
	d.addOperations(cacheKey{key.id, -1}, fileOperationCount)
	d.addOperations(key, 1)
	startedAt, piece := w.getTime(), pacing.DiskPiece{Object: key.id, Index: key.pieceIndex}
	d.queue.StartRead(startedAt, piece)
	w.runAfter(max(d.readyAt[key]-w.now, 0), func() {
		d.queue.FinishRead(w.getTime(), startedAt, piece)
		onReady()
	})
}

func (d *mirrorDisk) addOperations(key cacheKey, operationCount time.Duration) {
	if _, isRead := d.readyAt[key]; !isRead {
		d.busyUntil = max(d.busyUntil, d.world.now) + operationCount*d.operationTime
		d.readyAt[key] = d.busyUntil
	}
}
