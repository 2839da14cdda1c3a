package upload

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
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

func TestHoldersThatRestartBeforeTheCertificateGetTheirCopies(t *testing.T) {
	testBothSizes(t, func(t *testing.T, size int) {
		const restartDelay = 5 * time.Second
		mesh := &fakeMesh{behaviors: []behavior{restarting, honest, restarting, temporarilyFull, restarting}, restartTime: time.Now().Add(restartDelay)}
		batch := mesh.newBatch(make([]byte, size))
		var storedRanks sync.Map
		batch.ReadSpan = func(_ context.Context, mirror download.Mirror, _ content.Object, _ content.Span) error {
			if _, isRepeated := storedRanks.Swap(mirror.Operator, true); isRepeated {
				t.Errorf("rank=%d has signed twice", mirror.Operator)
			}
			return nil
		}
		require.NoError(t, batch.Run(t.Context(), func([]changeset.AttachedReceipt) error {
			time.Sleep(3 * restartDelay)
			return nil
		}))
		for rank, expected := range []bool{true, true, true, false, true, true, true, true, false} { // Rank 7 completes the quorum.
			if _, actual := storedRanks.Load(rank); actual != expected {
				t.Errorf("rank=%d: isStored=%t, expected %t", rank, actual, expected)
			}
		}
	})
}
