package client

import (
	"context"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/publish"
)

// HasConfirmedCache reports whether a path is resolved from the cache without a request.
func (c *Client) HasConfirmedCache() bool { return c.session.Freshness.IsValid() }

// SelectAddress returns the address that a publisher with key selects for the first membership.
func (c *Client) SelectAddress(ctx context.Context, key Key) string {
	return publish.NewPublisher(c.session, key).SelectAddress(ctx, c.session.Genesis.Members)
}
