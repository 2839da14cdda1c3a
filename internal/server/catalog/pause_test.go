package catalog

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAMissedHeartbeatCausesARefresh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var detector pauseDetector
		refreshCount := 0
		expectRefreshCount := func(expected int) {
			t.Helper()
			err := detector.refreshAfterPause(func() error {
				refreshCount++
				return nil
			})
			if err != nil || refreshCount != expected {
				t.Fatalf("refreshCount = %d, expected %d", refreshCount, expected)
			}
		}
		expectRefreshCount(1)
		time.Sleep(time.Minute + heartbeatInterval/2)
		expectRefreshCount(1)
		// The process resumes from a pause, and its heartbeat runs before the next request.
		detector.lastHeartbeat.Add(-int64(3 * time.Second))
		time.Sleep(heartbeatInterval)
		expectRefreshCount(2)
		expectRefreshCount(2)
	})
}

func TestRefreshThatSpansAPauseIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var detector pauseDetector
		refreshCount := 0
		for range 3 {
			err := detector.refreshAfterPause(func() error {
				refreshCount++
				if refreshCount == 1 {
					detector.lastHeartbeat.Add(-int64(3 * time.Second))
				}
				time.Sleep(2 * maxHeartbeatGap) // A slow refresh is not a pause.
				return nil
			})
			if err != nil {
				t.Fatal(err)
			}
		}
		if refreshCount != 2 {
			t.Errorf("refreshCount = %d, expected 2", refreshCount)
		}
	})
}
