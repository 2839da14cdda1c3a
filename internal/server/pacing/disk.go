package pacing

import "time"

const (
	// A shorter read came from the page cache, and says nothing about the disk.
	minDiskReadTime = 200 * time.Microsecond
	// serviceTimeDivisor reads make up the moving average of the service time.
	serviceTimeDivisor = 8
	// minDiskWait is the shortest wait that a DiskQueue reports.
	minDiskWait = 5 * time.Millisecond
)

// DiskQueue predicts how long a read waits for a disk, from the intervals at which its reads end while it is busy.
// Those include the disk's other work, and are shorter if it serves several reads at once. The zero value is an idle disk.
type DiskQueue struct {
	pendingCount int
	serviceTime  time.Duration
	// progressAt is when a read last ended, or began on an idle disk.
	progressAt time.Time
}

// StartRead is followed by one FinishRead.
func (d *DiskQueue) StartRead(now time.Time) {
	if d.pendingCount == 0 {
		d.progressAt = now
	}
	d.pendingCount++
}

// FinishRead takes the end of a read that began at startedAt.
func (d *DiskQueue) FinishRead(now, startedAt time.Time) {
	d.pendingCount--
	if now.Sub(startedAt) >= minDiskReadTime {
		d.serviceTime += (now.Sub(d.progressAt) - d.serviceTime) / serviceTimeDivisor
		d.progressAt = now
	}
}

// PredictWait returns the time that a new read spends behind others, or 0 below minDiskWait. A stall is assumed to last as long again.
func (d *DiskQueue) PredictWait(now time.Time) time.Duration {
	wait := max(time.Duration(d.pendingCount)*d.serviceTime, now.Sub(d.progressAt))
	if d.pendingCount == 0 || wait < minDiskWait {
		return 0
	}
	return wait
}
