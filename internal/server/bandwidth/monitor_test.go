package bandwidth

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/tcpsocket"
)

func TestOnlyALastingQueueOfADeliveringSocketIsABacklog(t *testing.T) {
	type progress = tcpsocket.Progress
	for name, testCase := range map[string]struct {
		previous, current progress
		expected          int64
	}{
		"slow path":          {progress{QueuedBytes: 700}, progress{QueuedBytes: 900, AcknowledgedBytes: 10}, 700},
		"recent write":       {progress{}, progress{QueuedBytes: 900, AcknowledgedBytes: 10}, 0},
		"unreachable reader": {progress{QueuedBytes: 900}, progress{QueuedBytes: 900}, 0},
		"slow reader":        {progress{QueuedBytes: 900}, progress{QueuedBytes: 900, AcknowledgedBytes: 10, ReceiverLimited: 1}, 0},
	} {
		if actual := computePersistentBacklog(testCase.previous, testCase.current); actual != testCase.expected {
			t.Errorf("%s: backlog=%d, expected %d", name, actual, testCase.expected)
		}
	}
}
