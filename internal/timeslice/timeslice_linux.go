package timeslice

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const longSlice = 50 * time.Millisecond

func lengthenSlice() (restore func()) {
	runtime.LockOSThread()
	original, err := unix.SchedGetAttr(0, 0)
	if err != nil || original.Policy != unix.SCHED_NORMAL {
		return runtime.UnlockOSThread
	}
	long := *original
	long.Runtime = uint64(longSlice)
	if unix.SchedSetAttr(0, &long, 0) != nil {
		return runtime.UnlockOSThread
	}
	return func() {
		_ = unix.SchedSetAttr(0, original, 0) // A failure leaves a long slice, which is harmless.
		runtime.UnlockOSThread()
	}
}
