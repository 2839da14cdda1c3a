package load

import (
	"syscall"
	"time"
)

// sleepPrecisely may return early.
func sleepPrecisely(duration time.Duration) {
	timespec := syscall.NsecToTimespec(duration.Nanoseconds())
	_ = syscall.Nanosleep(&timespec, nil) // After EINTR the caller sleeps again.
}
