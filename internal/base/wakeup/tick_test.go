package wakeup

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestLoopsThatStartApartWakeTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		for _, step := range []struct{ delay, interval, expected time.Duration }{
			{300 * time.Millisecond, time.Second, time.Second},
			{0, time.Second, 2 * time.Second},
			{700 * time.Millisecond, 2 * time.Second, 4 * time.Second},
			{1999 * time.Millisecond, 2 * time.Second, 8 * time.Second},
		} {
			time.Sleep(step.delay)
			if <-AfterTick(step.interval); time.Since(startedAt) != step.expected {
				t.Errorf("step=%+v ended after %v", step, time.Since(startedAt))
			}
		}
	})
}
