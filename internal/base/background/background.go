// Package background runs periodic computation at the lowest CPU priority, so that reads preempt it.
// See journal/background-priority.md.
//
// Invariant: no thread keeps that priority for longer than the caller allows, whatever the Go
// scheduler and garbage collector do. A busy machine therefore delays votes and gossip by a bounded time.
package background

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// The times for which a computation may keep the lowest priority.
const (
	// UrgentTime is for work that a vote waits for. It is well below the default round timeout.
	UrgentTime = 400 * time.Millisecond
	// RoutineTime is for the rest. It is below the time for which a refresh awaits a claimed epoch.
	RoutineTime = time.Second
)

// suspensionTime is how long no thread is demoted after one has used up its time.
const suspensionTime = 3 * time.Second

var (
	isEnabled   atomic.Bool
	expiryCount atomic.Uint64
	// slot is held while a thread is demoted. With one at most, reads always find a free processor.
	slot sync.Mutex
	// suspendedUntil is guarded by slot.
	suspendedUntil time.Time
)

// SetEnabled turns demotion on or off for the process, and reports whether it is on. It is off at
// first, since it gains nothing where the computations are short. It stays off except on Linux
// with the right to restore a thread's priority: CAP_SYS_NICE, or an RLIMIT_NICE of 20.
func SetEnabled(enabled bool) bool {
	enabled = enabled && startWatchdog()
	isEnabled.Store(enabled)
	return enabled
}

// CountExpiries returns how often a computation has used up its time at the lowest priority.
func CountExpiries() uint64 { return expiryCount.Load() }

// Run calls compute on the calling goroutine, for up to maxTime at the lowest priority if that is possible now.
func Run(maxTime time.Duration, compute func()) {
	if !isEnabled.Load() || runtime.GOMAXPROCS(0) < 2 || !slot.TryLock() {
		compute()
		return
	}
	if time.Now().Before(suspendedUntil) {
		slot.Unlock()
		compute()
		return
	}
	// While a thread is locked, the runtime clones new threads from another one, at normal priority.
	runtime.LockOSThread()
	demoteThread(maxTime)
	defer func() {
		if hasExpired := restoreThread(); hasExpired {
			expiryCount.Add(1)
			suspendedUntil = time.Now().Add(suspensionTime)
		}
		runtime.UnlockOSThread()
		slot.Unlock()
	}()
	compute()
}
