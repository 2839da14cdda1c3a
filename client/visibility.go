package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/backoff"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

// waitsServiceTime is how long a server may need to collect the waits of a quorum before another is asked too.
const waitsServiceTime = time.Second

// waitUntilVisible is the last step of every command. It returns once no reader can get an unmarked answer from
// before epoch, which c has verified. With [Options.NoWait] it returns at once.
func (c *Client) waitUntilVisible(ctx context.Context, epoch uint64) error {
	if c.skipsWait {
		return nil
	}
	collectContext, cancel := context.WithTimeout(ctx, defaultCertifyTimeout)
	defer cancel()
	for retryCount := 0; ; retryCount++ {
		wait, err := c.fetchWait(collectContext, epoch)
		if err == nil {
			return wakeup.Sleep(ctx, wait)
		}
		if wakeup.Sleep(collectContext, backoff.ComputeDelay(firstRetryDelay, maxRetryDelay, retryCount)) == nil {
			continue
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return fmt.Errorf("%w: epoch=%d has the change, but no quorum of voters acknowledged it within timeout=%v, so readers may not see it yet: %s",
			ErrUnavailable, epoch, defaultCertifyTimeout, err.Error())
	}
}

// fetchWait returns the longest wait that a quorum of voters has signed for epoch. One server collects them.
//
// A change of voters needs none, and the new voters may lack a quorum until a server restarts with its new key.
// A quorum of the former voters stopped signing earlier epochs when it locked that change.
func (c *Client) fetchWait(ctx context.Context, epoch uint64) (time.Duration, error) {
	checkpoint := c.checkpoint()
	if checkpoint.Header.ChangesVoters() {
		return freshness.MaxWait, nil
	}
	pending := c.prepareQuery(protocol.Query{WithWaits: true}, checkpoint, nil)
	return askFirst(ctx, c, askPlan{expectedDuration: waitsServiceTime}, func(ctx context.Context, target *server) (time.Duration, error) {
		result, err := c.sendQuery(ctx, target, pending)
		if err != nil {
			return 0, err
		}
		if result.answer.Waits == nil {
			return 0, fmt.Errorf("%w: the answer has no waits", ErrVerification)
		}
		wait, err := result.answer.Waits.Verify(c.archiveID, c.checkpoint(), epoch)
		if errors.Is(err, freshness.ErrInvalid) {
			err = fmt.Errorf("%w: %w", ErrVerification, err)
		}
		return wait, err
	})
}
