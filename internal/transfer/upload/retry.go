package upload

import (
	"context"
	"errors"
	"net/url"
	"time"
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
