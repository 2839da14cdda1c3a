package voter

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"
)

func TestVoterAcceptsNoChangeBesideAnotherHistory(t *testing.T) {
	t.Parallel()
	var isResolved atomic.Bool
	c := startCluster(t, 1, 2, func(serverIndex int, config *Config) {
		config.CheckHistory = func() error {
			if serverIndex == 0 && !isResolved.Load() {
				return errors.New("another history exists")
			}
			return nil
		}
	})
	for serverIndex := range 2 { // The second server forwards the change to the voter.
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		if epoch, err := c.servers[serverIndex].Submit(ctx, c.newFileChange()); err == nil {
			t.Errorf("serverIndex=%d: Submit = %d, expected an error", serverIndex, epoch)
		}
		cancel()
	}
	if status := c.servers[0].Status(); !status.IsStalled {
		t.Errorf("status=%+v, expected a stall", status)
	}
	isResolved.Store(true)
	c.saveFile(1, time.Minute)
}

func TestVotersPrepareNoChangeBesideAnotherHistory(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4, 4, func(serverIndex int, config *Config) {
		if serverIndex < 2 {
			config.CheckHistory = func() error { return errors.New("another history exists") }
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	if epoch, err := c.servers[3].Submit(ctx, c.newFileChange()); err == nil {
		t.Errorf("Submit = %d, expected an error", epoch)
	}
}
