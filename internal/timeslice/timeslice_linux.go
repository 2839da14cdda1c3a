package timeslice

import (
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const longSlice = 50 * time.Millisecond

// lengthenSlice uses raw system calls. An ordinary one would wake the runtime's monitor thread,
// which then polls every 20 µs during the computation.
func lengthenSlice() (restore func()) {
	runtime.LockOSThread()
	var original unix.SchedAttr
	_, _, errno := unix.RawSyscall6(unix.SYS_SCHED_GETATTR, 0, uintptr(unsafe.Pointer(&original)), unix.SizeofSchedAttr, 0, 0, 0)
	long := original
	long.Runtime = uint64(longSlice)
	if errno != 0 || original.Policy != unix.SCHED_NORMAL || !setAttributes(&long) {
		return runtime.UnlockOSThread
	}
	return func() {
		setAttributes(&original) // A failure leaves a long slice, which is harmless.
		runtime.UnlockOSThread()
	}
}

func setAttributes(attributes *unix.SchedAttr) bool {
	_, _, errno := unix.RawSyscall(unix.SYS_SCHED_SETATTR, 0, uintptr(unsafe.Pointer(attributes)), 0)
	return errno == 0
}
