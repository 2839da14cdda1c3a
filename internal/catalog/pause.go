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

	mutex sync.Mutex
	timer *time.Timer
}

func (d *pauseDetector) isBeating(now time.Time) bool {
	return time.Duration(now.UnixNano()-d.lastHeartbeat.Load()).Abs() <= maxHeartbeatGap
}

// refreshAfterPause calls refresh if the process has been paused since refresh
// last succeeded. Concurrent callers each call it.
func (d *pauseDetector) refreshAfterPause(refresh func() error) error {
	if d.idleBeatCount.Load() != 0 {
		d.idleBeatCount.Store(0)
	}
	if d.isBeating(time.Now()) {
		return nil
	}
	if err := refresh(); err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.lastHeartbeat.Store(time.Now().UnixNano())
	if d.timer == nil {
		d.timer = time.AfterFunc(heartbeatInterval, d.recordHeartbeat)
	}
	d.timer.Reset(heartbeatInterval)
	return nil
}

func (d *pauseDetector) recordHeartbeat() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if now := time.Now(); d.isBeating(now) && d.idleBeatCount.Add(1) < maxIdleHeartbeats {
		d.lastHeartbeat.Store(now.UnixNano())
		d.timer.Reset(heartbeatInterval)
	}
}
