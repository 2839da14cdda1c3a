package client

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

// maxPlanningEpochAge is well within the time for which servers keep the pages of a past epoch.
const maxPlanningEpochAge = time.Minute

// epochPoller advances the client's checkpoint for a publisher. It asks for no proof of freshness: the
// voters judge every plan, and the demand for such a proof would make the command wait for its expiry.
type epochPoller struct {
	mutex    sync.Mutex
	pollTime time.Time
}

// pollEpoch returns the newest verified epoch, after asking several servers unless it did within maxAge.
func (e *epochPoller) pollEpoch(ctx context.Context, c *Client, maxAge time.Duration) (uint64, error) {
	startTime := time.Now()
	e.mutex.Lock()
	isRecent := startTime.Sub(e.pollTime) < maxAge
	e.mutex.Unlock()
	if isRecent {
		return c.Epoch().Number, nil
	}
	pending, neededCount := c.prepareQuery(protocol.Query{Newest: true}, c.checkpoint(), nil), directoryAnswerCount
	err := collectAnswers(ctx, c.servers, askPlan{answerCount: neededCount, isSmall: true},
		func(ctx context.Context, target *server) (*view, error) { return c.sendQuery(ctx, target, pending) },
		func(*view) int { neededCount--; return neededCount })
	if err != nil {
		return 0, fmt.Errorf("find the newest epoch: %w", err)
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.pollTime = time.Now()
	return c.Epoch().Number, nil
}

// findEpoch is pollEpoch, and retries while no server answers.
func (p *Publisher) findEpoch(ctx context.Context, maxAge time.Duration) (uint64, error) {
	return retryUnavailable(ctx, p.Timeout, func(ctx context.Context) (uint64, error) { return p.poller.pollEpoch(ctx, p.client, maxAge) })
}

// fetchAuthorizedMembership returns the membership of the newest verified epoch, if the key may change paths in it.
func (p *Publisher) fetchAuthorizedMembership(ctx context.Context, paths ...string) (*membership.Membership, error) {
	members, err := retryUnavailable(ctx, p.Timeout, p.client.fetchCheckpointMembership)
	if err != nil {
		return nil, err
	}
	publisher, _, isPublisher := members.FindPublisher(p.key.Public())
	if !isPublisher {
		return nil, fmt.Errorf("key %s is not a publisher of archive %q", p.key.Public(), p.client.genesis.Name)
	}
	if !members.HasFormat(4) {
		return nil, fmt.Errorf("changing files needs archive format 4, and archive %q has format %d; the admins must run `mirrormesh admin upgrade` first",
			p.client.genesis.Name, max(1, members.Format))
	}
	for _, path := range paths {
		if err := publisher.CheckPath(path); err != nil {
			return nil, err
		}
	}
	return members, nil
}
