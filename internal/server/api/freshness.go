package api

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/lease"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

// runningImportTimeout is how long a status waits for an import before it reports the server as behind.
const runningImportTimeout = 500 * time.Millisecond

// CheckFreshness reports whether the ledger has the newest epoch. It returns within about 2.5 s.
func (h *Handler) CheckFreshness(ctx context.Context) protocol.Freshness {
	epoch, isConfirmed := h.config.Catchup.WaitForRecentEpoch(ctx)
	freshness := protocol.Freshness{IsUnconfirmed: !isConfirmed}
	ctx, cancel := context.WithTimeout(ctx, runningImportTimeout)
	defer cancel()
	if epoch > h.config.Ledger.Current().Header.Epoch && h.config.Ledger.WaitForEpoch(ctx, epoch) != nil {
		freshness.MissingEpoch = epoch
	}
	return freshness
}

// catchUpWithClient refreshes a ledger that is behind clientEpoch, but only until it has that epoch:
// a refresh would go on to wait for the next one.
func (h *Handler) catchUpWithClient(ctx context.Context, clientEpoch uint64) error {
	if h.config.Ledger.Current().Header.Epoch >= clientEpoch {
		return nil
	}
	var watcher sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	defer watcher.Wait()
	defer cancel()
	watcher.Go(func() {
		_ = h.config.Ledger.WaitForEpoch(ctx, clientEpoch) // The refresh reports a failure.
		cancel()
	})
	err := h.refreshLedger(ctx)
	if h.config.Ledger.Current().Header.Epoch < clientEpoch {
		return err
	}
	return nil
}

// miss is a lookup of one file of which the ledger has no live version in epoch.
type miss struct {
	epoch uint64
	key   lease.Key
}

// findMiss returns nil unless query is a miss. It ignores a read error, which the walk reports.
func (h *Handler) findMiss(query protocol.Query) *miss {
	state := h.config.Ledger.Current()
	switch {
	case query.AsOf != 0 && query.AsOf != manifest.NewestEpoch:
	case query.Digest != nil:
		if record, exists, _ := h.config.Ledger.LookupHash(query.Digest.Hash, query.Digest.IsSHA256); !exists || !record.IsLive() {
			return &miss{state.Header.Epoch, lease.ComputeHashKey(query.Digest.Hash)}
		}
	case len(query.Paths) == 1:
		if entry, exists, _ := state.Tree.Latest(query.Paths[0]); !exists || !entry.IsLive() {
			return &miss{state.Header.Epoch, lease.ComputePathKey(query.Paths[0])}
		}
	}
	return nil
}

// refreshForQuery returns nil once the ledger gives query the result that the newest epoch does. If the
// voters do not confirm that, it fails for a miss, and for a query that selects a later epoch.
func (h *Handler) refreshForQuery(ctx context.Context, query protocol.Query) error {
	found := h.findMiss(query)
	switch {
	case found != nil && h.config.Catchup.IsUnchangedSince(ctx, found.key, found.epoch):
		return nil
	case query.AsOf == manifest.NewestEpoch && found != nil:
		return h.confirmLedger(ctx, h.config.Catchup.ConfirmEpoch)
	case query.AsOf == manifest.NewestEpoch:
		return h.ConfirmLedger(ctx)
	}
	err := h.refreshLedger(ctx)
	if err != nil || (h.findMiss(query) == nil && query.AsOf <= h.config.Ledger.Current().Header.Epoch) {
		return err
	}
	return h.confirmLedger(ctx, h.config.Catchup.ConfirmEpoch)
}

// ConfirmLedger returns nil once the ledger has an epoch that the voters have confirmed as the newest.
func (h *Handler) ConfirmLedger(ctx context.Context) error {
	return h.confirmLedger(ctx, h.config.Catchup.ConfirmEpochWithoutLease)
}

// confirmLedger returns nil once the ledger has an epoch that confirm has shown to be the newest.
func (h *Handler) confirmLedger(ctx context.Context, confirm func(context.Context) (uint64, bool, error)) error {
	epoch, isConfirmed, err := confirm(ctx)
	switch {
	case err != nil:
		return &statusError{http.StatusServiceUnavailable, err}
	case !isConfirmed:
		return newStatusError(http.StatusServiceUnavailable, "this server %s to know of epochs after %d", protocol.UnconfirmedText, epoch)
	}
	return h.waitForImport(ctx, epoch)
}

// checkRecentEpoch precedes the answer to a lookup without Refresh. A server that the voters have shown
// to be behind does not answer. One that cannot reach them does, since reads need no quorum.
func (h *Handler) checkRecentEpoch(ctx context.Context, query protocol.Query) (isUnconfirmed bool, err error) {
	if query.Pinned || (len(query.Paths) != 1 && query.Digest == nil) {
		return false, nil
	}
	epoch, isConfirmed := h.config.Catchup.FindRecentEpoch(ctx)
	if !isConfirmed || epoch <= h.config.Ledger.Current().Header.Epoch {
		return !isConfirmed, nil
	}
	return false, h.waitForImport(ctx, epoch)
}
