package load

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// preciseTimer waits for a timerfd in the runtime's poller, so the thread that the timer wakes can
// run the request. After nanosleep, a request would wait for a second thread to wake.
type preciseTimer struct {
	file *os.File
	// raw is nil if no timerfd is available.
	raw syscall.RawConn
}

func newPreciseTimer() *preciseTimer {
	timer := new(preciseTimer)
	if descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC); err == nil {
		timer.file = os.NewFile(uintptr(descriptor), "timerfd")
		timer.raw, _ = timer.file.SyscallConn() // It fails only for a nil file.
	}
	return timer
}

// sleep may return early. duration is positive.
func (t *preciseTimer) sleep(duration time.Duration) {
	isArmed := false
	// Arming resets the count of expirations, so it is never read.
	armOnce := func(descriptor uintptr) (isDone bool) {
		if isArmed {
			return true
		}
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(duration.Nanoseconds())}
		isArmed = unix.TimerfdSettime(int(descriptor), 0, &setting, nil) == nil
		return !isArmed
	}
	if t.raw == nil || t.raw.Read(armOnce) != nil || !isArmed {
		time.Sleep(duration)
	}
}

func (t *preciseTimer) close() {
	_ = t.file.Close() // Nothing was written, and a nil file is allowed.
}
