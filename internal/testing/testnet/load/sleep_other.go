//go:build !linux

package load

import "time"

// preciseTimer uses the runtime's timers.
type preciseTimer struct{}

func newPreciseTimer() *preciseTimer { return new(preciseTimer) }

func (*preciseTimer) sleep(duration time.Duration) { time.Sleep(duration) }

func (*preciseTimer) close() {}
