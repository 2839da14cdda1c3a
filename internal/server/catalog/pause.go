package catalog

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	heartbeatInterval = time.Second
	// maxHeartbeatGap is the longest pause after which a server answers without a refresh.
	maxHeartbeatGap = 2 * time.Second
	// maxIdleHeartbeats ends the heartbeat of a catalog that nobody uses.
	maxIdleHeartbeats = 600
)

// pauseDetector notices that the process has not been running, and so may have
// missed an epoch. It reads the wall clock, which also counts a suspended machine.
type pauseDetector struct {
	// lastHeartbeat is in Unix nanoseconds. A late heartbeat does not advance it.
	lastHeartbeat atomic.Int64
	idleBeatCount atomic.Int32
	// isRefreshed means that a refresh started and succeeded in the current generation.
	isRefreshed atomic.Bool

	mutex sync.Mutex
	timer *time.Timer
	// generation counts the starts of the heartbeat.
	generation uint64
}

func (d *pauseDetector) isBeating(now time.Time) bool {
	return time.Duration(now.UnixNano()-d.lastHeartbeat.Load()).Abs() <= maxHeartbeatGap
}

// refreshAfterPause calls refresh if the process has been paused since the last
// successful refresh started. Concurrent callers each call it.
func (d *pauseDetector) refreshAfterPause(refresh func() error) error {
	if d.idleBeatCount.Load() != 0 {
		d.idleBeatCount.Store(0)
	}
	if d.isBeating(time.Now()) && d.isRefreshed.Load() {
		return nil
	}
	generation := d.startHeartbeat()
	if err := refresh(); err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.generation == generation {
		d.isRefreshed.Store(true)
	}
	return nil
}

// startHeartbeat starts the heartbeat if it has stopped, and returns its generation.
func (d *pauseDetector) startHeartbeat() uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if now := time.Now(); !d.isBeating(now) {
		d.generation++
		d.isRefreshed.Store(false) // Before lastHeartbeat, which readers load first.
		d.lastHeartbeat.Store(now.UnixNano())
		if d.timer == nil {
			d.timer = time.AfterFunc(heartbeatInterval, d.recordHeartbeat)
		}
		d.timer.Reset(heartbeatInterval)
	}
	return d.generation
}

func (d *pauseDetector) recordHeartbeat() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if now := time.Now(); d.isBeating(now) && d.idleBeatCount.Add(1) < maxIdleHeartbeats {
		d.lastHeartbeat.Store(now.UnixNano())
		d.timer.Reset(heartbeatInterval)
	}
}
