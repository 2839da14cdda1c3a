package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

func TestPacerQueuesOnlyABacklogAfterAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reads := pacer{yielding: download.New(download.Options{}).NewQueue(1)}
		reads.yielding.TryAcquire(1) // A read that has yielded and has not run again.
		expectStart := func(state string, expected bool) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if err := reads.startRead(ctx); (err == nil) != expected {
				t.Errorf("startRead %s: err=%v, expected isStarted=%v", state, err, expected)
			}
		}
		for range maxUnpacedReadCount + 1 {
			expectStart("before an outage", true)
		}
		reads.recordOutage()
		reads.finishRead()
		expectStart("with a backlog", false)
		reads.finishRead()
		expectStart("without a backlog", true)
		time.Sleep(pacingDuration)
		expectStart("after pacingDuration", true)
	})
}
