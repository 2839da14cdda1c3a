package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/renewal"
)

// Refresh returns the newest epoch that a server has, with the voters' signed statement that it reflects every
// change whose command returned before the call. If no server asked has one, the error wraps [ErrUnconfirmed].
func (c *Client) Refresh(ctx context.Context) (Epoch, error) {
	newest, err := c.FindNewestEpoch(ctx)
	if err == nil && newest.IsUnconfirmed {
		return Epoch{}, newUnconfirmedError(newest.Number)
	}
	return newest, err
}

// FindNewestEpoch is [Client.Refresh] for a reader, who needs no quorum: without that statement it returns the
// newest epoch found, with IsUnconfirmed set. Pass the errors of reads in that epoch to [Epoch.ConvertMiss].
func (c *Client) FindNewestEpoch(ctx context.Context) (Epoch, error) {
	result, err := c.askPending(ctx, c.freshness.prepareQuery(protocol.Query{Newest: true}))
	if err != nil {
		return Epoch{}, fmt.Errorf("find the newest epoch: %w", err)
	}
	isFresh := result.isFresh || c.freshness.searchCertificate(ctx)
	if !isFresh {
		c.freshness.recordMark()
	}
	newest := c.Epoch()
	newest.IsUnconfirmed = !isFresh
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
// that Number, once c has verified it. For a later epoch the error wraps [ErrUnknownEpoch] or [ErrUnconfirmed],
// and for a lost one [ErrSkippedEpoch]. Whether a version has been retired depends on the newest epoch, so c advances to that too.
func (c *Client) SelectEpoch(ctx context.Context, epoch uint64) (Epoch, error) {
	if epoch != 0 && epoch <= c.checkpoint().Header.Epoch {
		err := c.updateExpiredCheckpoint(ctx)
		return Epoch{Number: epoch}, cmp.Or(err, c.checkSkippedEpoch(ctx, epoch))
	}
	newest, err := c.FindNewestEpoch(ctx)
	if err != nil || epoch == 0 {
		return newest, err
	}
	return Epoch{Number: epoch}, cmp.Or(newest.checkEpoch(epoch), c.checkSkippedEpoch(ctx, epoch))
}

// checkSkippedEpoch returns an error if a recovery before the checkpoint has skipped epoch. A walk
// as of that epoch would show the recovery's base in its place.
func (c *Client) checkSkippedEpoch(ctx context.Context, epoch uint64) error {
	newestEpoch := c.epochs.newest.Load().Header.Epoch
	if epoch == 0 || epoch > newestEpoch || !c.members.Load().BaseEpochs.IsSkipped(epoch, newestEpoch) {
		return nil
	}
	members, err := c.fetchCheckpointMembership(ctx) // One from before the recovery calls its whole generation skipped.
	if err == nil && members.BaseEpochs.IsSkipped(epoch, c.checkpoint().Header.Epoch) {
		err = fmt.Errorf("epoch %d: %w", epoch, ErrSkippedEpoch)
	}
	return err
}

// updateExpiredCheckpoint finds the newest epoch if the checkpoint has expired. If no server answers
// within maxCertificateWait, a checkpoint whose root is in the cache stays in use, marked.
func (c *Client) updateExpiredCheckpoint(ctx context.Context) error {
	startedAt := time.Now()
	if c.freshness.startRead(startedAt) != renewal.Expired {
		return nil
	}
	askContext, isCached := ctx, c.hasCachedRoot()
	if isCached {
		var cancel context.CancelFunc
		askContext, cancel = context.WithTimeout(ctx, maxCertificateWait)
		defer cancel()
	}
	defer c.lookups.waitOrStart(askContext, certificateKey)()
	if c.freshness.startRead(startedAt) != renewal.Expired {
		return nil
	}
	_, err := c.FindNewestEpoch(askContext)
	if err != nil && isCached && ctx.Err() == nil {
		c.freshness.recordMark()
		return nil
	}
	return err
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
