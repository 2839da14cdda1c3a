package repairer

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"
)

const (
	minFetchWindow, maxFetchWindow = 2, 2048
	// atRiskFetchWindow is the least window for a shard below the repair threshold, and urgentFetchWindow that
	// for its first new copy, which reads must not delay.
	atRiskFetchWindow, urgentFetchWindow = 8, 32
	// maxCPUPressure is the share of time in which some task of the machine may wait for a CPU.
	maxCPUPressure = 0.4
	// pressureInterval is the least time between two changes of the window.
	pressureInterval = 200 * time.Millisecond
	// slotTimeout frees the slot of a fetch that stalls, so that unreachable sources cannot stop the others.
	// It exceeds the time of a fetch among saturated servers, whose queues the window would otherwise not bound.
	slotTimeout = 2 * time.Second
)

// readCPUWaitTime returns the total time in which some task waited for a CPU, from Linux's
// pressure stall information. It returns 0 on a system that has none.
func readCPUWaitTime() time.Duration {
	data, _ := os.ReadFile("/proc/pressure/cpu")
	var average float64
	var microseconds int64
	_, _ = fmt.Sscanf(string(data), "some avg10=%f avg60=%f avg300=%f total=%d", &average, &average, &average, &microseconds)
	return time.Duration(microseconds) * time.Microsecond
}

// pacer limits the concurrent fetches of small objects while the machine's CPUs are saturated,
// since readers wait for the same CPUs. It is safe for concurrent use. See journal/separate-machines.md.
type pacer struct {
	readWaitTime func() time.Duration

	mutex                sync.Mutex
	window, runningCount int
	// changed is closed when a slot may have become free.
	changed chan struct{}
	// waitTime is the result of readWaitTime at sampleTime.
	waitTime   time.Duration
	sampleTime time.Time
}

func newPacer(readWaitTime func() time.Duration) *pacer {
	return &pacer{readWaitTime: readWaitTime, window: maxFetchWindow, changed: make(chan struct{}), waitTime: readWaitTime(), sampleTime: time.Now()}
}

// acquireSlot waits until the window, or minWindow if that is larger, has room. The caller calls release when its fetch ends.
func (p *pacer) acquireSlot(ctx context.Context, minWindow int) (release func(), err error) {
	p.mutex.Lock()
	for p.adjustWindowLocked(); p.runningCount >= max(p.window, minWindow); {
		changed := p.changed
		p.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		p.mutex.Lock()
	}
	p.runningCount++
	p.mutex.Unlock()
	freeSlot := sync.OnceFunc(func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		close(p.changed)
		p.runningCount, p.changed = p.runningCount-1, make(chan struct{})
	})
	timer := time.AfterFunc(slotTimeout, freeSlot)
	return func() {
		timer.Stop()
		freeSlot()
	}, nil
}

// adjustWindowLocked halves the window under pressure, and otherwise widens it by an eighth.
func (p *pacer) adjustWindowLocked() {
	elapsed := time.Since(p.sampleTime)
	if elapsed < pressureInterval {
		return
	}
	waitTime := p.readWaitTime()
	if float64(waitTime-p.waitTime) > maxCPUPressure*float64(elapsed) {
		p.window = max(minFetchWindow, p.window/2)
	} else {
		p.window = min(maxFetchWindow, p.window+1+p.window/8)
	}
	p.waitTime, p.sampleTime = waitTime, time.Now()
}
