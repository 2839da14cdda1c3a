package pacing

import (
	"testing"
	"time"
)

var otherPiece = DiskPiece{Index: -1}

func TestDiskQueuePredictsTheWaitFromTheIntervalsBetweenReads(t *testing.T) {
	const serviceTime, pendingCount = 10 * time.Millisecond, 20
	var disk DiskQueue
	startedAt := time.Unix(1e9, 0)
	now := startedAt
	for index := range int64(50 + pendingCount) {
		disk.StartRead(now, DiskPiece{Index: index})
	}
	for index := range int64(50) {
		now = now.Add(serviceTime)
		disk.FinishRead(now, startedAt, DiskPiece{Index: index})
		disk.StartRead(now, otherPiece) // A read from the page cache.
		disk.FinishRead(now, now, otherPiece)
	}
	if actual, expected := disk.PredictWait(now, otherPiece), pendingCount*serviceTime; (actual - expected).Abs() > serviceTime {
		t.Errorf("PredictWait = %v, expected about %v", actual, expected)
	}
	now = now.Add(time.Second)
	if actual := disk.PredictWait(now, otherPiece); actual != time.Second {
		t.Errorf("PredictWait = %v after a stall of 1 s, expected 1 s", actual)
	}
	for index := range int64(pendingCount) {
		disk.FinishRead(now, startedAt, DiskPiece{Index: 50 + index})
	}
	if actual := disk.PredictWait(now.Add(time.Hour), otherPiece); actual != 0 {
		t.Errorf("PredictWait = %v for an idle disk, expected 0", actual)
	}
}

func TestStalledPiecesDelayNoOthersWhileTheDiskMakesProgress(t *testing.T) {
	const serviceTime = time.Millisecond
	var disk DiskQueue
	now := time.Unix(1e9, 0)
	for index := range int64(3) {
		stalled := DiskPiece{Index: index}
		for range 100 {
			disk.StartRead(now, stalled)
		}
		now = now.Add(time.Minute)
		if own, other := disk.PredictWait(now, stalled), disk.PredictWait(now, otherPiece); own != time.Minute || other != 0 {
			t.Errorf("index=%d: PredictWait = %v for the stalled piece and %v for another, expected 1 minute and 0", index, own, other)
		}
		disk.StartRead(now, otherPiece)
		disk.FinishRead(now.Add(serviceTime), now, otherPiece)
		now = now.Add(serviceTime)
	}
}
