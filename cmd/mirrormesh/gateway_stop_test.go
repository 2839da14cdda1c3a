package main

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
)

func TestGatewayStopsAMinuteAfterTheSignal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		waitForGatewayRequests(t.Context(), func(ctx context.Context) { _ = wakeup.Sleep(ctx, time.Hour) })
		if actual := time.Since(startedAt); actual != time.Minute {
			t.Errorf("the stop waited %v for a request of an hour, expected a minute", actual)
		}
	})
}
