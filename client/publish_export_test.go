package client

import (
	"context"
	"os"
	"syscall"
)

// HasConfirmedCache reports whether a path is resolved from the cache without a request.
func (c *Client) HasConfirmedCache() bool { return c.isConfirmed() }

// FailPendingLogReads makes each listing of the pending publications fail with EIO.
func (c *Client) FailPendingLogReads() {
	c.pending.readDirectory = func(string) ([]os.DirEntry, error) { return nil, syscall.EIO }
}

// SelectAddress is selectAddress for the first membership.
func (p *Publisher) SelectAddress(ctx context.Context) string {
	return p.selectAddress(ctx, p.client.genesis.Members)
}
