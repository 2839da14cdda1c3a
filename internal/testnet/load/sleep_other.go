//go:build !linux

package load

import "time"

func sleepPrecisely(duration time.Duration) { time.Sleep(duration) }
