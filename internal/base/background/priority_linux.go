package background

import (
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// watchdog restores the priority of the demoted thread whenever its timer expires.
var watchdog struct {
	timerDescriptor uintptr
	// threadID is that of the demoted thread, or 0, which names the watchdog's own thread.
	threadID, expiryCount uint32
	// buffer receives the timer's count, and priority is the zero struct sched_param.
	buffer   uint64
	priority int32
}

var startWatchdog = sync.OnceValue(func() bool {
	if !canRestorePriority() {
		return false
	}
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	if err != nil {
		return false
	}
	watchdog.timerDescriptor = uintptr(descriptor)
	isRunning := make(chan struct{})
	go func() {
		close(isRunning)
		runWatchdog()
	}()
	<-isRunning
	return true
})

// canRestorePriority lowers a thread's priority by one nice level and raises it again, which needs
// the same right as leaving SCHED_IDLE. After a failure the thread stays locked, and so exits.
func canRestorePriority() bool {
	result := make(chan bool)
	go func() {
		runtime.LockOSThread()
		attributes, err := unix.SchedGetAttr(0, 0)
		isPermitted := err == nil && attributes.Policy == unix.SCHED_NORMAL && attributes.Nice < 19 && setPolicy(0, unix.SCHED_NORMAL) &&
			unix.Setpriority(unix.PRIO_PROCESS, 0, int(attributes.Nice)+1) == nil && unix.Setpriority(unix.PRIO_PROCESS, 0, int(attributes.Nice)) == nil
		if isPermitted {
			runtime.UnlockOSThread()
		}
		result <- isPermitted
	}()
	return <-result
}

// enterSystemCall is kept by the Go project for use by other packages: see go.dev/issue/67401.
//
//go:linkname enterSystemCall runtime.entersyscall
func enterSystemCall()

// runWatchdog never returns, and the runtime sees it as one long system call. An ordinary goroutine
// would not run while the garbage collector waits for the demoted thread to stop.
// It must not grow its stack, allocate or write a pointer.
//
//go:nosplit
//go:norace
func runWatchdog() {
	enterSystemCall()
	for {
		_, _, errno := syscall.RawSyscall6(unix.SYS_READ, watchdog.timerDescriptor, uintptr(unsafe.Pointer(&watchdog.buffer)), 8, 0, 0, 0)
		if errno == 0 {
			// The race detector's atomic operations are not safe here, and a stale value lasts one expiry at most.
			watchdog.expiryCount++
			setPolicy(watchdog.threadID, unix.SCHED_NORMAL)
		}
	}
}

// setPolicy uses a raw system call. An ordinary one would wake the runtime's monitor thread, which
// then polls every 20 µs.
//
//go:nosplit
//go:norace
func setPolicy(threadID uint32, policy uintptr) bool {
	_, _, errno := syscall.RawSyscall6(unix.SYS_SCHED_SETSCHEDULER, uintptr(threadID), policy, uintptr(unsafe.Pointer(&watchdog.priority)), 0, 0, 0)
	return errno == 0
}

func setTimer(interval unix.Timespec) bool {
	setting := unix.ItimerSpec{Value: interval, Interval: interval}
	_, _, errno := syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, watchdog.timerDescriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	return errno == 0
}

// demoteThread gives the calling thread SCHED_IDLE. The timer repeats, in case it first expires before that.
func demoteThread(maxTime time.Duration) {
	atomic.StoreUint32(&watchdog.threadID, uint32(unix.Gettid()))
	atomic.StoreUint32(&watchdog.expiryCount, 0)
	if setTimer(unix.NsecToTimespec(int64(maxTime))) {
		setPolicy(0, unix.SCHED_IDLE)
	}
}

func restoreThread() (hasExpired bool) {
	setPolicy(0, unix.SCHED_NORMAL)
	setTimer(unix.Timespec{})
	atomic.StoreUint32(&watchdog.threadID, 0)
	return atomic.LoadUint32(&watchdog.expiryCount) > 0
}
