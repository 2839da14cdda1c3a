package events

import (
	"context"
	"log/slog"
	"strconv"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/report"
)

// maxQueuedEventCount holds the events of an outage of every server of a large mesh.
const maxQueuedEventCount = 4096

// Hook passes each event to the operator's program, one at a time and in order.
type Hook struct {
	runProgram func(ctx context.Context, environment ...string)
	logger     *slog.Logger
	queue      chan *report.Event
}

// NewHook returns a hook that calls runProgram with the variables of each event.
func NewHook(runProgram func(ctx context.Context, environment ...string), logger *slog.Logger) *Hook {
	return &Hook{runProgram, logger, make(chan *report.Event, maxQueuedEventCount)}
}

// Report never blocks: while the queue is full, the program misses event.
func (h *Hook) Report(event report.Event) {
	if event.Server == (report.ServerName{}) {
		h.logger.Info("recorded an event", "kind", event.Kind, "text", event.Text)
	}
	select {
	case h.queue <- &event:
	default:
		h.logger.Warn("event_hook is too slow, and misses an event", "kind", event.Kind, "text", event.Text)
	}
}

// Run runs the program until ctx ends.
func (h *Hook) Run(ctx context.Context) error {
	for {
		select {
		case event := <-h.queue:
			h.runProgram(ctx, "MIRRORMESH_EVENT="+string(event.Kind), "MIRRORMESH_EVENT_TIME="+event.Time.Format(time.RFC3339),
				"MIRRORMESH_EVENT_TEXT="+event.Text, "MIRRORMESH_EVENT_COUNT="+strconv.FormatInt(event.Count, 10),
				"MIRRORMESH_EVENT_OPERATOR="+event.Server.Operator, "MIRRORMESH_EVENT_SERVER="+event.Server.Name)
		case <-ctx.Done():
			return nil
		}
	}
}
