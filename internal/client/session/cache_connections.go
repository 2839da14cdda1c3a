package session

import (
	"context"
	"math/rand/v2"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// connectionsPerLookup keeps the connections of a reader in proportion to its scattered reads.
const connectionsPerLookup = 4

// cacheConnections selects the caches that a reader contacts before it needs them. Its lookups go to all caches of its region,
// and each first one would otherwise wait for a handshake, or for the timeout of a server that is down.
type cacheConnections struct {
	mutex        sync.Mutex
	selectedURLs map[string]bool
}

// selectNext returns up to connectionsPerLookup of caches that no earlier call has returned.
func (c *cacheConnections) selectNext(caches []download.Mirror) (selected []download.Mirror) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.selectedURLs) >= len(caches) {
		return nil
	}
	if c.selectedURLs == nil {
		c.selectedURLs = map[string]bool{}
	}
	firstIndex := rand.IntN(len(caches))
	for offset := 0; offset < len(caches) && len(selected) < connectionsPerLookup; offset++ {
		if cache := caches[(firstIndex+offset)%len(caches)]; !c.selectedURLs[cache.URL] {
			c.selectedURLs[cache.URL], selected = true, append(selected, cache)
		}
	}
	return selected
}

// openConnection leaves an idle connection to mirror. It sends an empty query, so that the scheduler learns whether mirror responds.
func openConnection(ctx context.Context, downloader *download.Downloader, mirror download.Mirror) {
	const maxEmptyAnswerBytes = 1 << 10
	route := formatQueryRoute(signing.Encode(protocol.Query{Pinned: true}))
	send := func(ctx context.Context, call *download.Call) ([]byte, error) {
		return call.Get(ctx, route, maxEmptyAnswerBytes)
	}
	_ = download.Ask(ctx, downloader, download.Lookup{Mirrors: []download.Mirror{mirror}}, send, func([]byte) int { return 0 }) // The scheduler has the failure.
}
