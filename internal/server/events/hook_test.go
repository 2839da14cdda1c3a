package events

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/auditable-mirror-mesh/mirrormesh/client/report"
)

func TestHookMissesEventsPastItsLimitWithAWarning(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		runCount := 0
		hook := NewHook(func(context.Context, ...string) { runCount++ }, slog.New(slog.NewTextHandler(&log, nil)))
		for range 4097 {
			hook.Report(report.Event{})
		}
		go func() { _ = hook.Run(t.Context()) }() // It ends with the test.
		if synctest.Wait(); runCount != 4096 || strings.Count(log.String(), "misses an event") != 1 {
			t.Errorf("runCount=%d warningCount=%d, expected 4096 and 1", runCount, strings.Count(log.String(), "misses an event"))
		}
	})
}
