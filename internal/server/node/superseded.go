package node

import (
	"context"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// observerCount servers are asked in each poll, and pollsPerAttestation polls run in each attestation interval.
	observerCount       = 3
	pollsPerAttestation = 3
	observerTimeout     = 10 * time.Second
	maxServersBytes     = 32 << 20
)

// listObserverURLs returns the public URL of one server of each operator, other than self.
func listObserverURLs(snapshot *audit.Snapshot, self signing.PublicKey) (urls []string) {
	isListed := map[int]bool{}
	for _, server := range snapshot.Servers {
		isUsable := server.State == audit.Verified || server.State == audit.Unverified
		if isUsable && server.Key != self && server.PublicURL != "" && !isListed[server.OperatorIndex] {
			urls, isListed[server.OperatorIndex] = append(urls, server.PublicURL), true
		}
	}
	return urls
}

// waitForSilentKey returns when ctx ends, or when most of the servers that answer a poll report this
// server's key as offline. It uses their public routes, since a peer link would compete with those of
// the other process. A false report only makes that process yield in turn.
func (n *node) waitForSilentKey(ctx context.Context) {
	urls := slices.Clone(n.observerURLs)
	if len(urls) == 0 {
		urls = slices.Clone(n.archive.ServerURLs)
	}
	for wakeup.Sleep(ctx, n.archive.Genesis.Policy.AttestationInterval/pollsPerAttestation) == nil {
		rand.Shuffle(len(urls), func(a, b int) { urls[a], urls[b] = urls[b], urls[a] })
		answerCount, offlineCount := 0, 0
		for _, url := range urls {
			cause, isKnown := n.fetchCause(ctx, url, n.key.Public())
			if !isKnown {
				continue
			}
			if cause == audit.CauseOffline || cause == audit.CauseNeverAttested {
				offlineCount++
			}
			if answerCount++; answerCount == observerCount {
				break
			}
		}
		if 2*offlineCount > answerCount {
			n.logger.Info("the other process with this server's key is silent; starting again")
			return
		}
	}
}

// fetchCause returns the cause of the state of key according to the server at publicURL.
func (n *node) fetchCause(ctx context.Context, publicURL string, key signing.PublicKey) (cause audit.Cause, isKnown bool) {
	ctx, cancel := context.WithTimeout(ctx, observerTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, publicURL+protocol.ServersRoute, nil)
	if err != nil {
		return "", false
	}
	response, err := n.httpClient.Do(request)
	if err != nil {
		return "", false
	}
	defer func() { _ = response.Body.Close() }()
	var report protocol.ServersReport
	if response.StatusCode != http.StatusOK || json.NewDecoder(io.LimitReader(response.Body, maxServersBytes)).Decode(&report) != nil {
		return "", false
	}
	for _, server := range report.Servers {
		if server.ID == key {
			return audit.Cause(server.Cause), true
		}
	}
	return "", false
}
