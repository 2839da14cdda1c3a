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

// LimitBatches lowers the operations of a publication, a batch and a part of a plan, until restore is called.
func LimitBatches(operationCount int) (restore func()) {
	single, streaming, part := singleLimits, streamingLimits, partLimits
	singleLimits.operationCount, streamingLimits.operationCount, partLimits.operationCount = operationCount, operationCount, operationCount+7
	return func() { singleLimits, streamingLimits, partLimits = single, streaming, part }
}
