package session

import (
	"context"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// Limits on the retained ranges of one attestation. maxRetainedBytes holds any loss among 13 million files.
const (
	maxRetainedBytes      = 64 << 20
	retainedTimeout       = 30 * time.Second
	maxRetainedFetchCount = 16
)

// fetchRetained replaces each of attestations whose hashed ranges decide whether a verified server holds the file id.
// A server that does not send them gets no credit for their files. It reports whether it asked any.
func fetchRetained(ctx context.Context, c *Client, snapshot *audit.Snapshot, id content.ID, attestations []attestation.Verified) (hasAsked bool) {
	var fetches errgroup.Group
	fetches.SetLimit(maxRetainedFetchCount)
	for index, verified := range attestations {
		inventory, status := &verified.Statement().Inventory, snapshot.Find(verified.Signer())
		if !inventory.Retained.IsHash() || !inventory.Incomplete.Contains(snapshot.GetShard(id)) || status.State != audit.Verified {
			continue
		}
		hasAsked = true
		fetches.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, retainedTimeout)
			defer cancel()
			url, err := trustfile.ParseServerURL(status.PublicURL)
			if err != nil {
				return err
			}
			ranges, err := inventory.Retained.Fetch(nil, maxRetainedBytes, func(request []byte) ([]byte, error) {
				return c.CallServer(ctx, url, http.MethodPost, attestation.RetainedRoute, request, attestation.RetainedPageBytes)
			})
			if err == nil {
				attestations[index] = verified.ReplaceRetained(ranges)
			}
			return err
		})
	}
	_ = fetches.Wait() // The other servers still count.
	return hasAsked
}
