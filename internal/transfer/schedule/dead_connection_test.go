package schedule

import (
	"testing"
	"time"
)

func TestTimeoutOnAReusedConnectionIsRetriedOnceIfAProbeSucceeds(t *testing.T) {
	for name, test := range map[string]struct {
		isReused      bool
		probeOutcome  Outcome
		expectedCount int
	}{"dead connection": {true, Delivered, 2}, "silent server": {true, TimedOut, 1}, "new connection": {false, Delivered, 1}} {
		f, task := newFixture(), newPieceTask(100)
		f.config.StallTimeout, task.Wake = 10*time.Second, func() {}
		job := f.StartJob(f.now, task, newMirrors("eu", 1))
		var attempts []*Attempt
		f.pollUntil(job, func(step Step) bool {
			for _, started := range step.Start {
				if attempts = append(attempts, started); !test.isReused {
					started.RecordConnection(f.now, 0)
				}
			}
			for _, probe := range step.Probes {
				probe.Finish(f.now, Result{Outcome: test.probeOutcome, Err: errTest})
			}
			if last := attempts[len(attempts)-1]; f.now.Sub(last.sentAt) > f.config.StallTimeout {
				last.Finish(f.now, Result{Outcome: TimedOut, Err: errTest})
			}
			return step.State == Exhausted
		})
		if len(attempts) != test.expectedCount {
			t.Errorf("%s: attemptCount=%d, expected %d", name, len(attempts), test.expectedCount)
		}
	}
}
