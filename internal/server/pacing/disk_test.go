package pacing

import (
	"testing"
	"time"
)

func TestDiskQueuePredictsTheWaitFromTheIntervalsBetweenReads(t *testing.T) {
	const serviceTime, pendingCount = 10 * time.Millisecond, 20
	var disk DiskQueue
	startedAt := time.Unix(1e9, 0)
	now := startedAt
	for range 50 + pendingCount {
		disk.StartRead(now)
	}
	for range 50 {
		now = now.Add(serviceTime)
		disk.FinishRead(now, startedAt)
		disk.StartRead(now) // A read from the page cache.
		disk.FinishRead(now, now)
	}
	if actual, expected := disk.PredictWait(now), pendingCount*serviceTime; (actual - expected).Abs() > serviceTime {
		t.Errorf("PredictWait = %v, expected about %v", actual, expected)
	}
	now = now.Add(time.Second)
	if actual := disk.PredictWait(now); actual != time.Second {
		t.Errorf("PredictWait = %v after a stall of 1 s, expected 1 s", actual)
	}
	for range pendingCount {
		disk.FinishRead(now, startedAt)
	}
	if actual := disk.PredictWait(now.Add(time.Hour)); actual != 0 {
		t.Errorf("PredictWait = %v for an idle disk, expected 0", actual)
	}
}
