package background

import (
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func isDemoted(t *testing.T) bool {
	attributes, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		t.Error(err)
		return false
	}
	return attributes.Policy == unix.SCHED_IDLE
}

func enableDemotion(t *testing.T) {
	previousCount := runtime.GOMAXPROCS(2)
	t.Cleanup(func() {
		SetEnabled(false)
		runtime.GOMAXPROCS(previousCount)
	})
	suspendedUntil = (time.Time{})
	if !SetEnabled(true) {
		t.Skip("the process may not restore a thread's priority")
	}
}

func TestDisabledRunKeepsThePriority(t *testing.T) {
	hasRun := false
	Run(UrgentTime, func() { hasRun = !isDemoted(t) })
	if !hasRun {
		t.Error("the function did not run at normal priority")
	}
}

func TestOnlyOneThreadIsDemotedAndOnlyDuringTheCall(t *testing.T) {
	enableDemotion(t)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var isFirstDemoted, isSecondDemoted bool
	// On a saturated machine the watchdog may end a demotion before the function sees it.
	for attempt := 0; attempt < 100 && !isFirstDemoted; attempt++ {
		suspendedUntil = time.Time{}
		Run(UrgentTime, func() {
			isFirstDemoted = isDemoted(t)
			result := make(chan bool)
			go Run(UrgentTime, func() { result <- isDemoted(t) })
			isSecondDemoted = <-result
		})
	}
	if !isFirstDemoted || isSecondDemoted || isDemoted(t) {
		t.Errorf("isFirstDemoted=%v isSecondDemoted=%v isDemotedAfterwards=%v, expected only the first", isFirstDemoted, isSecondDemoted, isDemoted(t))
	}
}

func TestWatchdogRestoresThePriorityWithoutAProcessorAndSuspendsDemotion(t *testing.T) {
	enableDemotion(t)
	Run(UrgentTime, func() {
		// This goroutine keeps the only processor, and the collector stops the world repeatedly.
		runtime.GOMAXPROCS(1)
		for deadline := time.Now().Add(time.Minute); isDemoted(t); runtime.GC() {
			if time.Now().After(deadline) {
				t.Fatal("the thread is still demoted after a minute")
			}
		}
	})
	if suspendedUntil.IsZero() {
		t.Fatal("demotion is not suspended after an expiry")
	}
	runtime.GOMAXPROCS(2)
	suspendedUntil = time.Now().Add(time.Hour)
	Run(UrgentTime, func() {
		if isDemoted(t) {
			t.Error("a thread is demoted during the suspension")
		}
	})
}
