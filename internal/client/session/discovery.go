package session

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

const (
	// discoveryTimeout bounds one request for a seed's directory of servers.
	discoveryTimeout = 2 * time.Second
	// minDiscoveryInterval separates such requests.
	minDiscoveryInterval = 10 * time.Second
)

// discovery finds further servers for a client that knows only its seeds, if those are behind or cut off.
type discovery struct {
	// sourceURL is the last server that has refused a query with status 503, or marked its answer.
	sourceURL atomic.Pointer[string]
	request   singleFlight
	// requestedAt belongs to the caller that runs request.
	requestedAt time.Time
	// mirrors holds the discovered servers. They stay beside every holder map, which may be that of a cut-off server.
	mirrors atomic.Pointer[[]download.Mirror]
}

// discoverServers reports whether c knows more servers than its seeds, after one shared request for them if it did not.
func (c *Client) discoverServers(ctx context.Context) bool {
	if done, finish := c.discovery.request.join(); finish != nil {
		c.fetchSeedDirectory(ctx)
		finish()
	} else {
		WaitForTask(ctx, done)
	}
	return c.Servers.learned.Load() != nil
}

// fetchSeedDirectory learns the servers in the directory of sourceURL. They are hints, like a holder map.
func (c *Client) fetchSeedDirectory(ctx context.Context) {
	sourceURL := c.discovery.sourceURL.Load()
	if sourceURL == nil || c.Servers.learned.Load() != nil || time.Since(c.discovery.requestedAt) < minDiscoveryInterval {
		return
	}
	// A server answers a pinned query of epoch 0 however far behind it is.
	query := protocol.Query{Pinned: true, WithDirectory: true}
	requestContext, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	data, err := c.CallServer(requestContext, *sourceURL, http.MethodPost, protocol.QueryRoute+"?"+protocol.RoutingParameter, signing.Encode(query), query.GetMaxAnswerBytes())
	if ctx.Err() != nil {
		return
	}
	c.discovery.requestedAt = time.Now()
	if err != nil {
		return // The caller has the failure of its own query.
	}
	answer, err := protocol.ParseAnswer(data)
	mirrors := ConvertMirrors(answer.Directory, len(answer.Directory))
	if err == nil && slices.ContainsFunc(mirrors, func(mirror download.Mirror) bool { return !c.Servers.IsSeed(mirror.URL) }) {
		c.discovery.mirrors.Store(&mirrors)
		c.Servers.setLearned(mirrors, schedule.SelectCaches(mirrors))
	}
}

// appendDiscovered returns mapped, followed by the discovered servers that it omits, as a cut-off server's map does.
func (d *discovery) appendDiscovered(mapped []download.Mirror) []download.Mirror {
	discovered := d.mirrors.Load()
	if discovered == nil {
		return mapped
	}
	isMapped := map[string]bool{}
	for _, mirror := range mapped {
		isMapped[mirror.URL] = true
	}
	return slices.Concat(mapped, slices.DeleteFunc(slices.Clone(*discovered), func(mirror download.Mirror) bool { return isMapped[mirror.URL] }))
}
