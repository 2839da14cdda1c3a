package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

const (
	// unconfirmedLifetime is how long after a failed confirmation reads do not wait for another one.
	unconfirmedLifetime = 10 * time.Second
	// confirmationRetryInterval is the delay before they start one in the background.
	confirmationRetryInterval = time.Second
	// While lookups get marked answers, that delay is retryIntervalPerServer for each known server, up to
	// maxConfirmationRetryInterval. A failing attempt asks every server, and each of those asks the voters.
	retryIntervalPerServer       = 20 * time.Millisecond
	maxConfirmationRetryInterval = unconfirmedLifetime / 2
	// markedLookupLifetime is how long the marked answer to one such read's lookup stands for those of the others.
	// A server without a confirmation waits longer than this before it asks the voters again.
	markedLookupLifetime = 100 * time.Millisecond
	// probePath is what a probe looks up for a request that names no file. It need not exist.
	probePath = "probe"
)

// Refresh returns the newest epoch, after the voters have confirmed that no later one was certified
// before the call. It asks servers of several operators. If none of them can obtain that
// confirmation, the error wraps [ErrUnconfirmed].
func (c *Client) Refresh(ctx context.Context) (Epoch, error) {
	newest, err := c.FindNewestEpoch(ctx)
	if err == nil && newest.IsUnconfirmed {
		return Epoch{}, newUnconfirmedError(newest.Number)
	}
	return newest, err
}

// FindNewestEpoch is [Client.Refresh] for a reader, who needs no quorum: without a confirmation it returns the
// newest epoch found, with IsUnconfirmed set. Pass the errors of reads in that epoch to [Epoch.ConvertMiss].
func (c *Client) FindNewestEpoch(ctx context.Context) (Epoch, error) {
	return c.pollForEpoch(ctx, func(*view) bool { return false })
}

// pollForEpoch is [Client.FindNewestEpoch], but ends with an answer that isFinal accepts.
func (c *Client) pollForEpoch(ctx context.Context, isFinal func(*view) bool) (Epoch, error) {
	result, err := c.pollOperators(ctx, protocol.Query{}, isFinal)
	if err != nil {
		return Epoch{}, fmt.Errorf("find the newest epoch: %w", err)
	}
	newest := c.Epoch()
	newest.IsUnconfirmed = !result.isConfirmed
	return newest, nil
}

// ConvertMiss returns err, the error of a lookup or a listing in e, as a statement about the newest epoch.
// If e is unconfirmed, that turns [ErrNotFound] and [ErrRetired] into [ErrUnconfirmed].
func (e Epoch) ConvertMiss(err error) error {
	if e.IsUnconfirmed && (errors.Is(err, ErrNotFound) || errors.Is(err, ErrRetired)) {
		return fmt.Errorf("%w; a later one may differ from this: %s", ErrUnconfirmed, err.Error())
	}
	return err
}

func newUnconfirmedError(epoch uint64) error {
	return fmt.Errorf("%w; the newest found is %d", ErrUnconfirmed, epoch)
}

// SelectEpoch returns the result of [Client.FindNewestEpoch] if epoch is 0. Otherwise it returns an Epoch with only
// that Number, once c has verified it. For a later epoch the error wraps [ErrUnknownEpoch] or [ErrUnconfirmed].
// Whether a version has been retired depends on the newest epoch, so c confirms that as for the read of a live file.
func (c *Client) SelectEpoch(ctx context.Context, epoch uint64) (Epoch, error) {
	if epoch != 0 && epoch <= c.checkpoint().Header.Epoch {
		return Epoch{Number: epoch}, c.confirmCheckpoint(ctx)
	}
	newest, err := c.FindNewestEpoch(ctx)
	if err != nil || epoch == 0 {
		return newest, err
	}
	return Epoch{Number: epoch}, newest.checkEpoch(epoch)
}

// confirmCheckpoint advances to the newest epoch, unless the checkpoint has a recent confirmation. If no server
// can confirm it, it stays in use, unconfirmed. So does one whose root is in the cache, if no server answers.
func (c *Client) confirmCheckpoint(ctx context.Context) error {
	if c.isConfirmed() || c.isConfirmationFailing() || (c.hasCachedRoot() && c.isRetryUnanswered()) {
		return nil
	}
	defer c.epochs.waitForColdQuery(ctx)()
	_, err := c.runLookup(ctx, protocol.Query{Paths: []string{probePath}}, func(ctx context.Context, isFailing bool) (*view, error) {
		if isFailing || c.isConfirmed() {
			return nil, nil
		}
		return c.pollOperators(ctx, protocol.Query{}, func(answer *view) bool { return answer.isConfirmed })
	})
	if err == nil {
		return nil
	}
	if !c.hasCachedRoot() || ctx.Err() != nil {
		return fmt.Errorf("find the newest epoch: %w", err)
	}
	c.markUnconfirmed()
	return nil
}

func (c *Client) hasCachedRoot() bool {
	_, err := c.pages.Page(c.checkpoint().Header.ManifestRoot)
	return err == nil
}

// checkEpoch returns nil if epoch is at most e, the newest epoch found.
func (e Epoch) checkEpoch(epoch uint64) error {
	switch {
	case epoch <= e.Number:
		return nil
	case e.IsUnconfirmed:
		return fmt.Errorf("epoch %d: %w", epoch, newUnconfirmedError(e.Number))
	}
	return newUnknownEpochError(epoch, e.Number)
}

func newUnknownEpochError(epoch, newestEpoch uint64) error {
	return fmt.Errorf("%w %d: the newest epoch is %d", ErrUnknownEpoch, epoch, newestEpoch)
}

// isConfirmed reports whether a server confirmed, within the last epoch interval, that the checkpoint
// was the newest. Only then is a path resolved from the cache. It does not replace [Client.Refresh].
func (c *Client) isConfirmed() bool {
	confirmedAt := c.epochs.confirmedAt.Load()
	return confirmedAt != nil && time.Since(*confirmedAt) < c.genesis.Policy.EpochInterval
}

// isConfirmationFailing reports whether a confirmation has just failed, so that the read of a live file
// goes on without one. It then repeats the attempt in the background.
func (c *Client) isConfirmationFailing() bool {
	return c.retryAfterRecentFailure(c.epochs.unconfirmedAt.Load())
}

// hasRecentMarkedLookup reports whether a read may use the checkpoint without a lookup, although it is unconfirmed.
func (c *Client) hasRecentMarkedLookup() bool {
	return c.epochs.isLastLookupMarked(markedLookupLifetime) && c.isConfirmationFailing()
}

func (c *Client) computeRetryInterval() time.Duration {
	learned := c.servers.learned.Load()
	if learned == nil || !c.epochs.isLastLookupMarked(confirmationRetryInterval) {
		return confirmationRetryInterval
	}
	return min(max(time.Duration(len(learned.all))*retryIntervalPerServer, confirmationRetryInterval), maxConfirmationRetryInterval)
}

// recordLookup takes the answer to a lookup that follows a failed confirmation.
func (t *epochTracker) recordLookup(isMarked bool) {
	var markedAt *time.Time
	if isMarked {
		markedAt = new(time.Now())
	}
	t.markedLookupAt.Store(markedAt)
}

func (t *epochTracker) isLastLookupMarked(maxAge time.Duration) bool {
	markedAt := t.markedLookupAt.Load()
	return markedAt != nil && time.Since(*markedAt) < maxAge
}

// isRetryUnanswered reports whether the background attempt after a failed confirmation is still running, or
// has just ended without an answer. Silent servers make it last longer than unconfirmedLifetime.
func (c *Client) isRetryUnanswered() bool {
	return c.epochs.unconfirmedAt.Load() != nil && (c.epochs.isRetrying.Load() || c.retryAfterRecentFailure(c.epochs.retryFailedAt.Load()))
}

// retryAfterRecentFailure reports whether failedAt, which may be nil, is within unconfirmedLifetime.
// If so, it starts a confirmation in the background once the retry interval has passed.
func (c *Client) retryAfterRecentFailure(failedAt *time.Time) bool {
	if failedAt == nil || time.Since(*failedAt) > unconfirmedLifetime {
		return false
	}
	if time.Since(*failedAt) > c.computeRetryInterval() && c.epochs.isRetrying.CompareAndSwap(false, true) {
		c.startBackground(func(ctx context.Context) {
			defer c.epochs.isRetrying.Store(false)
			if _, err := c.FindNewestEpoch(ctx); err != nil {
				c.epochs.retryFailedAt.Store(new(time.Now())) // Reads of live files wait for their own attempt.
			}
		})
	}
	return true
}

func (t *epochTracker) markConfirmed() {
	t.confirmedAt.Store(new(time.Now()))
	t.unconfirmedAt.Store(nil)
}

func (c *Client) markUnconfirmed() {
	c.epochs.confirmedAt.Store(nil)
	if c.epochs.unconfirmedAt.Swap(new(time.Now())) == nil && c.onUnconfirmed != nil {
		c.onUnconfirmed(c.Epoch())
	}
}
