package client

import (
	"context"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/report"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/accounting"
)

// FetchEvents returns what has happened to the archive of c from since on. It merges the logs of servers of
// up to nine operators, so it covers the times at which some of them were down or cut off. The logs carry no proof.
func FetchEvents(ctx context.Context, c *Client, since time.Time) (report.Events, error) {
	return accounting.FetchEvents(ctx, c.session, since)
}

// FetchUsage returns the downloads and each operator's contribution on the days, in UTC, from that of from to that of to.
// It reads the whole manifest, and asks every active server except those of omittedOperators. One that fails is named in the result.
func FetchUsage(ctx context.Context, c *Client, from, to time.Time, omittedOperators ...string) (report.Usage, error) {
	return accounting.FetchUsage(ctx, c.session, from, to, omittedOperators)
}
