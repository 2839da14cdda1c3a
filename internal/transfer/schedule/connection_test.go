package schedule

import (
	"testing"
	"time"
)

func TestOnlyANewDistantConnectionOnAFastLinkIsSplit(t *testing.T) {
	const distantRoundTrip = 90 * time.Millisecond
	mirrors := newMirrors("us", 1)
	for name, change := range map[string]func(*fixture, *Task){
		"split":           func(*fixture, *Task) {},
		"near":            func(f *fixture, _ *Task) { f.AssumeRoundTrip("us", testRoundTrip) },
		"connected":       func(f *fixture, _ *Task) { f.measure(distantRoundTrip, mirrors...) },
		"small":           func(_ *fixture, task *Task) { task.ByteCount = minSplitBytes },
		"one window":      func(f *fixture, _ *Task) { f.initialWindowBytes = PieceSize },
		"slow link":       func(f *fixture, _ *Task) { f.link.capacity = PieceSize },
		"unmeasured link": func(f *fixture, _ *Task) { f.link.isMeasured = false },
		"unsupported":     func(_ *fixture, task *Task) { task.MaySplit = false },
	} {
		f, task := newFixture(), newPieceTask(PieceSize)
		f.link.capacity, f.link.isMeasured, task.MaySplit = 1000*bytesPerMegabit, true, true
		f.AssumeRoundTrip("us", distantRoundTrip)
		change(f, &task)
		if _, step := f.startJob(task, mirrors); step.Start[0].IsSplit != (name == "split") {
			t.Errorf("%s: IsSplit=%t", name, step.Start[0].IsSplit)
		}
	}
}
