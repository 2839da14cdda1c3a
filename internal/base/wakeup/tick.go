package wakeup

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// phase offsets every tick of this process from the wall clock, in nanoseconds.
var phase atomic.Int64

// RandomizePhase keeps the ticks of this process from coinciding with those of others. Call it once, at the start.
func RandomizePhase() { phase.Store(rand.Int64N(int64(time.Hour))) }

// AfterTick is [time.After] for the next multiple of interval. Periodic loops that use it wake together
// if their intervals have a common multiple, and waking an idle process costs more than most of their work. See journal/idle-cost.md.
func AfterTick(interval time.Duration) <-chan time.Time {
	return time.After(measureTimeToTick(interval))
}

// SleepUntilTick is [Sleep] until the time of [AfterTick].
func SleepUntilTick(ctx context.Context, interval time.Duration) error {
	return Sleep(ctx, measureTimeToTick(interval))
}

func measureTimeToTick(interval time.Duration) time.Duration {
	margin := interval / 100 // A slewed wall clock may not have reached the tick that has just fired.
	return interval + margin - (time.Duration(time.Now().UnixNano()+phase.Load())+margin).Abs()%max(interval, 1)
}
