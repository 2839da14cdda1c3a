package schedule

import (
	"testing"
	"time"
)

func TestOnlyANewDistantConnectionOnAFastLinkIsSplit(t *testing.T) {
	const distantRoundTrip = 90 * time.Millisecond
	mirrors := newMirrors("us", 1)
	expectedCounts := map[string]int{"small segments": maxPartCount, "large segments": 3}
	for name, change := range map[string]func(*fixture, *Task){
		"small segments":  func(*fixture, *Task) {},
		"large segments":  func(f *fixture, _ *Task) { f.initialWindowBytes = initialSegmentCount * 60_000 },
		"busy":            func(f *fixture, _ *Task) { f.findServer(&mirrors[0]).runningCount = maxSplitCount },
		"near":            func(f *fixture, _ *Task) { f.AssumeRoundTrip("us", testRoundTrip) },
		"connected":       func(f *fixture, _ *Task) { f.measure(distantRoundTrip, mirrors...) },
		"small":           func(_ *fixture, task *Task) { task.ByteCount = minPartBytes },
		"one window":      func(f *fixture, _ *Task) { f.initialWindowBytes = 2 * PieceSize },
		"slow link":       func(f *fixture, _ *Task) { f.link.capacity = PieceSize },
		"unmeasured link": func(f *fixture, _ *Task) { f.link.isMeasured = false },
		"unsupported":     func(_ *fixture, task *Task) { task.MaySplit = false },
	} {
		f, task := newFixture(), newPieceTask(PieceSize)
		f.link.capacity, f.link.isMeasured, task.MaySplit = 1000*bytesPerMegabit, true, true
		f.AssumeRoundTrip("us", distantRoundTrip)
		change(f, &task)
		if _, step := f.startJob(task, mirrors); step.Start[0].PartCount != max(expectedCounts[name], 1) {
			t.Errorf("%s: PartCount=%d, expected %d", name, step.Start[0].PartCount, max(expectedCounts[name], 1))
		}
	}
}
