package upload

import (
	"errors"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
)

func uploadBesidePausedHolder(t *testing.T, size int, failure behavior, restartDelay time.Duration) (time.Duration, error) {
	members, startTime := membershiptest.New(4, 4), time.Now()
	mesh := &fakeMesh{largeArchive: &members, behaviors: []behavior{paused, failure}, restartTime: startTime.Add(restartDelay)}
	_, err := mesh.upload(t.Context(), make([]byte, size))
	return time.Since(startTime), err
}

func TestPausedHolderDelaysNoRetry(t *testing.T) {
	testBothSizes(t, func(t *testing.T, size int) {
		const restartDelay = 5 * time.Second
		for _, failure := range []behavior{restarting, temporarilyFull} {
			if elapsed, err := uploadBesidePausedHolder(t, size, failure, restartDelay); err != nil || elapsed > restartDelay+retryInterval {
				t.Errorf("failure=%d: upload = %v after elapsed=%v, expected nil within %v", failure, err, elapsed, restartDelay+retryInterval)
			}
		}
	})
}

func TestRetriesEndWithThePausedTransfer(t *testing.T) {
	testBothSizes(t, func(t *testing.T, size int) {
		for _, failure := range []behavior{restarting, temporarilyFull} {
			if elapsed, err := uploadBesidePausedHolder(t, size, failure, time.Hour); !errors.Is(err, ErrTooFewReceipts) || elapsed > 2*failureTimeout {
				t.Errorf("failure=%d: upload = %v after elapsed=%v, expected ErrTooFewReceipts within %v", failure, err, elapsed, 2*failureTimeout)
			}
		}
	})
}
