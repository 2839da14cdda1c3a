package session

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/renewal"
)

// Refresh implements client.Client.Refresh.
func (c *Client) Refresh(ctx context.Context) (model.Epoch, error) {
	newest, err := c.FindNewestEpoch(ctx)
	if err == nil && newest.IsUnconfirmed {
		return model.Epoch{}, NewUnconfirmedError(newest.Number)
	}
	return newest, err
}

// FindNewestEpoch implements client.Client.FindNewestEpoch.
func (c *Client) FindNewestEpoch(ctx context.Context) (model.Epoch, error) {
	result, err := c.AskPending(ctx, c.Freshness.PrepareQuery(protocol.Query{Newest: true}))
	if err != nil {
		return model.Epoch{}, fmt.Errorf("find the newest epoch: %w", err)
	}
	isFresh := result.IsFresh || c.Freshness.SearchCertificate(ctx)
	if !isFresh {
		c.Freshness.RecordMark()
	}
	newest := c.Epoch()
	newest.IsUnconfirmed = !isFresh
	return newest, nil
}

// NewUnconfirmedError wraps [model.ErrUnconfirmed].
func NewUnconfirmedError(epoch uint64) error {
	return fmt.Errorf("%w; the newest found is %d", model.ErrUnconfirmed, epoch)
}

// SelectEpoch implements client.Client.SelectEpoch.
func (c *Client) SelectEpoch(ctx context.Context, epoch uint64) (model.Epoch, error) {
	if epoch != 0 && epoch <= c.Checkpoint().Header.Epoch {
		err := c.updateExpiredCheckpoint(ctx)
		return model.Epoch{Number: epoch}, cmp.Or(err, c.CheckSkippedEpoch(ctx, epoch))
	}
	newest, err := c.FindNewestEpoch(ctx)
	if err != nil || epoch == 0 {
		return newest, err
	}
	return model.Epoch{Number: epoch}, cmp.Or(CheckEpoch(newest, epoch), c.CheckSkippedEpoch(ctx, epoch))
}

// updateExpiredCheckpoint finds the newest epoch if the checkpoint has expired. If no server answers
// within MaxCertificateWait, a checkpoint whose root is in the cache stays in use, marked.
func (c *Client) updateExpiredCheckpoint(ctx context.Context) error {
	startedAt := time.Now()
	if c.Freshness.StartRead(startedAt) != renewal.Expired {
		return nil
	}
	askContext, isCached := ctx, c.hasCachedRoot()
	if isCached {
		var cancel context.CancelFunc
		askContext, cancel = context.WithTimeout(ctx, MaxCertificateWait)
		defer cancel()
	}
	defer c.Lookups.WaitOrStart(askContext, CertificateKey)()
	if c.Freshness.StartRead(startedAt) != renewal.Expired {
		return nil
	}
	_, err := c.FindNewestEpoch(askContext)
	if err != nil && isCached && ctx.Err() == nil {
		c.Freshness.RecordMark()
		return nil
	}
	return err
}

func (c *Client) hasCachedRoot() bool {
	_, err := c.Pages.Page(c.Checkpoint().Header.ManifestRoot)
	return err == nil
}

// CheckEpoch returns nil if epoch is at most e, the newest epoch found.
func CheckEpoch(e model.Epoch, epoch uint64) error {
	switch {
	case epoch <= e.Number:
		return nil
	case e.IsUnconfirmed:
		return fmt.Errorf("epoch %d: %w", epoch, NewUnconfirmedError(e.Number))
	}
	return NewUnknownEpochError(epoch, e.Number)
}

// NewUnknownEpochError wraps [model.ErrUnknownEpoch].
func NewUnknownEpochError(epoch, newestEpoch uint64) error {
	return fmt.Errorf("%w %d: the newest epoch is %d", model.ErrUnknownEpoch, epoch, newestEpoch)
}
