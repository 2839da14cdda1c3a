package upload

import (
	"context"
	"errors"
	"net/url"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
)

// retryInterval separates the repetitions of an interrupted transfer within one [Batch.Run].
const retryInterval = 2 * time.Second

var errNotReady = errors.New("not ready")

// isInterruption reports whether err is one that a restart of the holder or a temporary lack of space causes.
func isInterruption(err error) bool {
	_, isTransportError := errors.AsType[*url.Error](err)
	return isTransportError || errors.Is(err, errNotReady) || errors.Is(err, errNoSpace)
}

// isActive is false for a transfer that is stalled, or has waited stallTimeout for its first response.
func (t *transfer) isActive() bool {
	return !t.isStalled && (t.hasResponse.Load() || time.Since(t.queuedAt) < stallTimeout)
}

// retryInterrupted repeats the interrupted transfers while only inactive ones delay the caller's retry, since
// their timeout grows with their size. Retries alone do not keep the collector running.
func (c *collector) retryInterrupted(ctx context.Context) {
	isDelayed := false
	for t := range c.running {
		if t.isActive() {
			return
		}
		isDelayed = isDelayed || !t.isRetry
	}
	if !isDelayed {
		return
	}
	a := c.newAssignment()
	for _, failed := range c.interrupted {
		for _, index := range failed.itemIndexes {
			if !c.rule.IsMetBy(c.states[index].signers) {
				a.addHolder(int(index), failed.server)
			}
		}
	}
	c.interrupted = nil
	a.routeItems(ctx, true)
}

// retryMissingCopies repeats the interrupted transfers to the holders of the target, which no quorum needs any more. After a power
// loss the first servers to start complete the quorum, and the others would have to repair their copies one by one.
func (c *collector) retryMissingCopies(ctx context.Context) {
	isRetried := map[placement.ServerIndex]bool{}
	for key, err := range c.failures {
		if index, _ := c.Members.FindServer(key); isInterruption(err) && !errors.Is(err, errNoSpace) { // Every transfer goes to a member.
			isRetried[placement.ServerIndex(index)] = true
		}
	}
	for t := range c.running {
		delete(isRetried, t.server)
	}
	if len(isRetried) == 0 {
		return
	}
	a, holderTarget := c.newAssignment(), c.Policy.HolderTarget(c.Members.StoringOperatorCount())
	for index := range c.Items {
		for rank, server := range c.table.FindWindow(c.getShard(index), &c.Policy, nil) {
			if rank < holderTarget && isRetried[server] {
				a.addHolder(index, server)
			}
		}
	}
	a.routeItems(ctx, true)
}
