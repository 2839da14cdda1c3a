package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

func TestFailingConfirmationIsRepeatedLessOftenInALargeMesh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, test := range []struct {
			serverCount int
			isMarked    bool
			expected    time.Duration
		}{{10, true, time.Second}, {100, true, 2 * time.Second}, {600, true, 5 * time.Second}, {600, false, time.Second}} {
			c := &Client{servers: &serverList{}, epochs: &epochTracker{}}
			c.servers.learned.Store(&learnedServers{all: make([]download.Mirror, test.serverCount)})
			c.epochs.recordLookup(true)
			c.epochs.recordLookup(test.isMarked)
			if actual := c.computeRetryInterval(); actual != test.expected {
				t.Errorf("%+v: interval=%v", test, actual)
			}
			// A closed client runs no background task, so isRetrying stays set once a retry is due.
			c.lifetime, c.cancel = context.WithCancel(t.Context())
			c.cancel()
			for _, failureAge := range []time.Duration{test.expected, test.expected + time.Millisecond} {
				c.epochs.unconfirmedAt.Store(new(time.Now().Add(-failureAge)))
				if isFailing, isRetrying := c.isConfirmationFailing(), c.epochs.isRetrying.Load(); !isFailing || isRetrying != (failureAge > test.expected) {
					t.Errorf("%+v: failureAge=%v isFailing=%t isRetrying=%t", test, failureAge, isFailing, isRetrying)
				}
			}
		}
	})
}
