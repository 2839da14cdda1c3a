package upload

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
)

func uploadBesidePausedHolder(t *testing.T, failure behavior, restartDelay time.Duration) (time.Duration, error) {
	members, startTime := membershiptest.New(4, 4), time.Now()
	mesh := &fakeMesh{largeArchive: &members, behaviors: []behavior{paused, failure}, restartTime: startTime.Add(restartDelay)}
	_, err := mesh.upload(t.Context(), make([]byte, maxInlineSize+1))
	return time.Since(startTime), err
}

func TestPausedHolderDelaysNoRetry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const restartDelay = 5 * time.Second
		for _, failure := range []behavior{restarting, temporarilyFull} {
			if elapsed, err := uploadBesidePausedHolder(t, failure, restartDelay); err != nil || elapsed > restartDelay+retryInterval {
				t.Errorf("failure=%d: upload = %v after elapsed=%v, expected nil within %v", failure, err, elapsed, restartDelay+retryInterval)
			}
		}
	})
}

func TestRetriesEndWithThePausedTransfer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, failure := range []behavior{restarting, temporarilyFull} {
			if elapsed, err := uploadBesidePausedHolder(t, failure, time.Hour); !errors.Is(err, ErrTooFewReceipts) || elapsed > 2*failureTimeout {
				t.Errorf("failure=%d: upload = %v after elapsed=%v, expected ErrTooFewReceipts within %v", failure, err, elapsed, 2*failureTimeout)
			}
		}
	})
}
