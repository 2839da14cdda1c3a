package client

import (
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
		}
	})
}
