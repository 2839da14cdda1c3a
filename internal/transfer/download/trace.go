package download

import (
	"context"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

type traceKey struct{}

// WithTrace returns a context whose reads and lookups pass each request to record when it ends.
// record runs under the Downloader's mutex, so it must not block or call the Downloader.
func WithTrace(ctx context.Context, record func(schedule.RequestTrace)) context.Context {
	return context.WithValue(ctx, traceKey{}, record)
}

func findTrace(ctx context.Context) func(schedule.RequestTrace) {
	record, _ := ctx.Value(traceKey{}).(func(schedule.RequestTrace))
	return record
}
