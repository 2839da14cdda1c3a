// Package accounting collects the servers' own statements of what has happened and of what they have served.
//
// Invariant: no server can make a call fail, or exceed its bounds of time and memory. One that tries is named in the result.
package accounting

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/client/report"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/history"
)

// requestTimeout bounds a whole request, so that a server cannot trickle its answer.
const requestTimeout = 20 * time.Second

var errNoURL = errors.New("its URL is unknown")

// fetchFunc returns the body of a GET of route from server, within [requestTimeout].
type fetchFunc func(ctx context.Context, server report.Server, route string, maxBytes int64) ([]byte, error)

func newFetcher(c *session.Client) fetchFunc {
	return func(ctx context.Context, server report.Server, route string, maxBytes int64) ([]byte, error) {
		baseURL, err := trustfile.ParseServerURL(server.PublicURL)
		if err != nil {
			return nil, errNoURL
		}
		ctx, cancel := context.WithTimeoutCause(ctx, requestTimeout, fmt.Errorf("no complete answer within timeout=%v", requestTimeout))
		defer cancel()
		return c.CallServer(ctx, baseURL, http.MethodGet, route, nil, maxBytes)
	}
}

func collectView(ctx context.Context, c *session.Client, snapshot *audit.Snapshot, since time.Time) *history.View {
	fetch := newFetcher(c)
	return history.CollectView(history.Query{
		Servers: audit.DescribeServers(snapshot, snapshot.Servers...), Policy: snapshot.Members.ResolvePolicy(c.Genesis.Policy), Since: since, Now: snapshot.Time,
		FetchLog: func(server report.Server, route string) ([]byte, error) {
			return fetch(ctx, server, route, history.MaxLogBytes)
		},
	})
}

// FetchEvents implements client.FetchEvents.
func FetchEvents(ctx context.Context, c *session.Client, since time.Time) (report.Events, error) {
	mesh, err := c.FetchMeshView(ctx)
	if err != nil {
		return report.Events{}, err
	}
	events := collectView(ctx, c, mesh.Snapshot, since).Events
	if len(events.Observers) == 0 && ctx.Err() == nil {
		return report.Events{}, fmt.Errorf("fetch the events: %w: no server sent its log: %q", model.ErrUnavailable, events.MissingObservers)
	}
	return events, ctx.Err()
}
