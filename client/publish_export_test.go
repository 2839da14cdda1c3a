package client

import (
	"context"
)

// HasConfirmedCache reports whether a path is resolved from the cache without a request.
func (c *Client) HasConfirmedCache() bool { return c.freshness.isValid() }

// SelectAddress is selectAddress for the first membership.
func (p *Publisher) SelectAddress(ctx context.Context) string {
	return p.selectAddress(ctx, p.client.genesis.Members)
}
