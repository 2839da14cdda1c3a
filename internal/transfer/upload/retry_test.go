package upload

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
)

func uploadBesidePausedHolder(t *testing.T, restartDelay time.Duration) (time.Duration, error) {
	members, startTime := membershiptest.New(4, 4), time.Now()
	mesh := &fakeMesh{largeArchive: &members, behaviors: []behavior{paused, restarting}, restartTime: startTime.Add(restartDelay)}
	_, err := mesh.upload(t.Context(), make([]byte, maxInlineSize+1))
	return time.Since(startTime), err
}

func TestPausedHolderDelaysNoRetry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const restartDelay = 5 * time.Second
		if elapsed, err := uploadBesidePausedHolder(t, restartDelay); err != nil || elapsed > restartDelay+retryInterval {
			t.Errorf("upload = %v after elapsed=%v, expected nil within %v", err, elapsed, restartDelay+retryInterval)
		}
	})
}

func TestRetriesEndWithThePausedTransfer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if elapsed, err := uploadBesidePausedHolder(t, time.Hour); !errors.Is(err, ErrTooFewReceipts) || elapsed > 2*failureTimeout {
			t.Errorf("upload = %v after elapsed=%v, expected ErrTooFewReceipts within %v", err, elapsed, 2*failureTimeout)
		}
	})
}
