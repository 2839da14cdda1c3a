package pacing

import (
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

const (
	// A shorter read came from the page cache, and says nothing about the disk.
	minDiskReadTime = 200 * time.Microsecond
	// serviceTimeDivisor reads make up the moving average of the service time. A stall counts as maxServiceTime.
	serviceTimeDivisor = 8
	maxServiceTime     = 250 * time.Millisecond
	// minDiskWait is the shortest wait that a DiskQueue reports.
	minDiskWait = 5 * time.Millisecond
)

// DiskPiece names the bytes that a read loads. Concurrent reads of one piece are one operation of the disk.
type DiskPiece struct {
	Object content.ID
	Index  int64
}

type pendingPiece struct {
	readCount int
	startedAt time.Time
}

// DiskQueue predicts how long a read waits for one disk, from the intervals at which its reads end while it is busy.
// Those include the disk's other work, and are shorter if it serves several reads at once. The zero value is an idle disk.
type DiskQueue struct {
	pending     map[DiskPiece]pendingPiece
	serviceTime time.Duration
	// progressAt is when a read of the disk last ended. overtakenBefore is the latest start of such a read.
	progressAt, overtakenBefore time.Time
}

// StartRead is followed by one FinishRead.
func (d *DiskQueue) StartRead(now time.Time, piece DiskPiece) {
	entry, isPending := d.pending[piece]
	if !isPending {
		entry.startedAt = now
	}
	if d.pending == nil {
		d.pending = map[DiskPiece]pendingPiece{}
	}
	entry.readCount++
	d.pending[piece] = entry
}

// FinishRead takes the end of a read that began at startedAt.
func (d *DiskQueue) FinishRead(now, startedAt time.Time, piece DiskPiece) {
	entry := d.pending[piece]
	if entry.readCount--; entry.readCount > 0 {
		d.pending[piece] = pendingPiece{entry.readCount, maxTime(entry.startedAt, startedAt)}
		return
	}
	delete(d.pending, piece)
	if now.Sub(startedAt) >= minDiskReadTime {
		d.serviceTime += (min(now.Sub(maxTime(d.progressAt, entry.startedAt)), maxServiceTime) - d.serviceTime) / serviceTimeDivisor
		d.progressAt, d.overtakenBefore = now, maxTime(d.overtakenBefore, entry.startedAt)
	}
}

// PredictWait returns the time that a new read of piece spends behind others, or 0 below minDiskWait. A stall is assumed to
// last as long again. It is that of one piece, as on a bad sector, unless two pieces wait that no later read has overtaken.
func (d *DiskQueue) PredictWait(now time.Time, piece DiskPiece) time.Duration {
	var longestStall, secondStall time.Duration
	for _, entry := range d.pending {
		if !entry.startedAt.Before(d.overtakenBefore) {
			stall := now.Sub(maxTime(d.progressAt, entry.startedAt))
			longestStall, secondStall = max(longestStall, stall), max(secondStall, min(longestStall, stall))
		}
	}
	wait := max(time.Duration(len(d.pending))*d.serviceTime, secondStall)
	if entry, isPending := d.pending[piece]; isPending {
		wait = max(wait, now.Sub(entry.startedAt))
	}
	if wait < minDiskWait {
		return 0
	}
	return wait
}

func maxTime(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
