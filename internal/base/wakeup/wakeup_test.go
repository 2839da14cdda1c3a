package wakeup

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestSleepEndsWithItsDurationOrItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		start := time.Now()
		first, second := Sleep(ctx, time.Second), Sleep(ctx, time.Hour)
		if first != nil || !errors.Is(second, context.DeadlineExceeded) || time.Since(start) != 3*time.Second {
			t.Errorf("Sleep returned %v and %v after %v, expected nil and a timeout after 3s", first, second, time.Since(start))
		}
	})
}

func TestUnreadSignalsMerge(t *testing.T) {
	channel := make(chan struct{}, 1)
	Signal(channel)
	Signal(channel)
	if len(channel) != 1 {
		t.Errorf("signalCount=%d, expected 1", len(channel))
	}
}
