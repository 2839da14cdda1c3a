package limits

import (
	"context"
	"log/slog"
	"maps"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
)

const (
	// A stop waits for each request that has transferred something within drainStallTimeout.
	drainStallTimeout = 10 * time.Second
	drainPollInterval = 20 * time.Millisecond
)

// drainedRequest is a request that was in progress when a stop began.
type drainedRequest struct {
	requestCount int64
	// acknowledgedBytes is the kernel's count at sampledAt, which is zero before the first sample.
	acknowledgedBytes int64
	sampledAt         time.Time
}

// WaitForRequests returns once the requests that are in progress have ended or stalled, or when ctx ends.
func (t *Table) WaitForRequests(ctx context.Context, logger *slog.Logger) {
	requests := map[*Socket]*drainedRequest{}
	t.mutex.Lock()
	for socket := range t.sockets {
		requests[socket] = &drainedRequest{requestCount: socket.requestCount.Load()}
	}
	t.mutex.Unlock()
	for isFirst := true; ; isFirst = false {
		maps.DeleteFunc(requests, func(socket *Socket, request *drainedRequest) bool {
			hasEnded := socket.isClosed.Load() || socket.idleOrder.Load() != 0 || socket.requestCount.Load() != request.requestCount
			return hasEnded || request.isStalled(socket, time.Now())
		})
		if len(requests) > 0 && isFirst {
			logger.Info("stopping after the requests in progress; a second signal stops at once", "request_count", len(requests))
		}
		if len(requests) == 0 || wakeup.Sleep(ctx, drainPollInterval) != nil {
			return
		}
	}
}

// isStalled also asks the kernel, since one write to a slow reader can take longer than drainStallTimeout.
func (r *drainedRequest) isStalled(socket *Socket, now time.Time) bool {
	if now.Sub(time.Unix(0, socket.progressUnixNano.Load())) <= drainStallTimeout || now.Sub(r.sampledAt) <= drainStallTimeout {
		return false
	}
	if socket.tcp == nil {
		return true
	}
	progress, err := socket.tcp.ReadProgress()
	if err != nil || progress.QueuedBytes == 0 || (!r.sampledAt.IsZero() && progress.AcknowledgedBytes == r.acknowledgedBytes) {
		return true
	}
	r.acknowledgedBytes, r.sampledAt = progress.AcknowledgedBytes, now
	return false
}
