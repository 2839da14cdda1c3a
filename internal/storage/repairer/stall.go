package repairer

import (
	"sync"
	"time"
)

// stallTimer calls a function when fetches are running and none of them has made progress or
// ended for a timeout. A slow link therefore does not trigger it. It is safe for concurrent use.
type stallTimer struct {
	timeout time.Duration
	timer   *time.Timer

	mutex        sync.Mutex
	runningCount int
}

func newStallTimer(timeout time.Duration, onStall func()) *stallTimer {
	timer := time.AfterFunc(timeout, onStall)
	timer.Stop()
	return &stallTimer{timeout: timeout, timer: timer}
}

// recordActivity restarts the timer, after the number of running fetches has changed by delta.
func (t *stallTimer) recordActivity(delta int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.runningCount += delta
	if t.runningCount == 0 {
		t.timer.Stop()
	} else {
		t.timer.Reset(t.timeout)
	}
}
