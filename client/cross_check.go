package client

import (
	"context"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

// crossCheckSeedCount is the number of seeds that must lie together to hide an epoch.
const crossCheckSeedCount = 2

// isConfirmationRefuted reports whether another seed proves a later epoch than answer, if c would otherwise become
// confirmed on one server's claim. It waits for at most probeTimeout, since reads need no quorum.
func (c *Client) isConfirmationRefuted(ctx context.Context, answer *view) bool {
	if !answer.isConfirmed {
		return false
	}
	if !c.isConfirmed() {
		c.fetchEpochOfOtherSeeds(ctx, answer.url)
	}
	return c.checkpoint().Header.Epoch > answer.header.Epoch
}

// fetchEpochOfOtherSeeds advances the checkpoint to the epoch of seeds other than excludedURL.
func (c *Client) fetchEpochOfOtherSeeds(ctx context.Context, excludedURL string) {
	neededCount, otherSeedCount := crossCheckSeedCount, len(c.servers.seeds)
	if c.servers.isSeed(excludedURL) {
		neededCount, otherSeedCount = neededCount-1, otherSeedCount-1
	}
	if otherSeedCount == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	pending := c.prepareQuery(protocol.Query{Paths: []string{probePath}, Newest: true}, c.checkpoint(), nil)
	call := func(ctx context.Context, target *server) (*view, error) { return c.sendQuery(ctx, target, pending) }
	plan := askPlan{answerCount: neededCount, isSmall: true, excludedURL: excludedURL}
	_ = collectAnswers(ctx, c.servers, plan, call, func(next *view) int { // Without an answer, the confirmation stands.
		if !next.answer.IsUnconfirmed {
			neededCount--
		}
		return neededCount
	})
}
