package client

import (
	"context"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	// pacingDuration is how long reads are paced after an outage. At other times they are not, because
	// pacing favors the program's other goroutines over its reads.
	pacingDuration = 30 * time.Second
	// maxUnpacedReadCount reads of a client may run before further ones are paced.
	maxUnpacedReadCount = 32
	// maxYieldingReadCount is the number of paced reads that start in one pass of the scheduler's run queue.
	maxYieldingReadCount = 4
	// minReadRatePerCPU paced reads a second start without a yield, in the whole process. Otherwise
	// CPU-bound goroutines of the program, which make each pass long, would limit its reads.
	minReadRatePerCPU = 1000
)

var yieldExemptions = rate.NewLimiter(rate.Limit(minReadRatePerCPU*runtime.GOMAXPROCS(0)), minReadRatePerCPU*runtime.GOMAXPROCS(0)/10)

// pacer starts reads only as fast as the process runs those in progress. If a backlog starts at
// once, responses wait seconds for a CPU, and their reads hedge and lose their connections. A
// concurrency limit cannot prevent that: the right one depends on the round-trip time and on the
// other clients of the process. See journal/outage-recovery.md.
type pacer struct {
	// outageAt is when the last round of probes ended, or nil.
	outageAt     atomic.Pointer[time.Time]
	runningCount atomic.Int64
	yielding     *download.Queue
}

func (p *pacer) recordOutage() {
	now := time.Now()
	p.outageAt.Store(&now)
}

func (p *pacer) isActive() bool {
	outageAt := p.outageAt.Load()
	return outageAt != nil && time.Since(*outageAt) < pacingDuration
}

// startRead returns when a read may start. After nil, the caller must call finishRead.
func (p *pacer) startRead(ctx context.Context) error {
	if p.runningCount.Load() >= maxUnpacedReadCount && p.isActive() {
		if !p.yielding.TryAcquire(1) {
			if err := p.yielding.Acquire(ctx, 1); err != nil {
				return fmt.Errorf("wait behind other reads: %w", err)
			}
		}
		if p.isActive() && !yieldExemptions.Allow() {
			runtime.Gosched() // Returns at once if a CPU is idle, and otherwise after the runnable goroutines.
		}
		p.yielding.Release(1)
	}
	p.runningCount.Add(1)
	return nil
}

func (p *pacer) finishRead() { p.runningCount.Add(-1) }
