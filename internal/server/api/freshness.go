package api

import (
	"context"
	"net/http"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/catchup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/lease"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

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
	err := h.refreshLedger(ctx, catchup.ScopeSample)
	if h.config.Ledger.Current().Header.Epoch < clientEpoch {
		return err
	}
	return nil
}

// miss is a lookup of one file of which the ledger has no live version in epoch.
type miss struct {
	epoch     uint64
	key       lease.Key
	isRetired bool
}

// findMiss returns nil unless query is a miss. It ignores a read error, which the walk reports.
func (h *Handler) findMiss(query protocol.Query) *miss {
	state := h.config.Ledger.Current()
	switch {
	case query.AsOf > state.Header.Epoch:
		return &miss{epoch: state.Header.Epoch}
	case query.AsOf != 0:
	case query.Digest != nil:
		if record, exists, _ := h.config.Ledger.LookupHash(query.Digest.Hash, query.Digest.IsSHA256); !exists || !record.IsLive() {
			return &miss{state.Header.Epoch, lease.ComputeHashKey(query.Digest.Hash), exists}
		}
	case len(query.Paths) == 1:
		if entry, exists, _ := state.Tree.Latest(query.Paths[0]); !exists || !entry.IsLive() {
			return &miss{state.Header.Epoch, lease.ComputePathKey(query.Paths[0]), entry.IsRetired()}
		}
	}
	return nil
}

// refreshForQuery returns nil once the ledger gives query the result that the newest epoch does. A server
// that cannot rule out a newer epoch reports no file as absent.
func (h *Handler) refreshForQuery(ctx context.Context, query protocol.Query) error {
	found := h.findMiss(query)
	if found != nil && query.AsOf == 0 && h.config.Catchup.IsUnchangedSince(ctx, found.key, found.epoch) {
		return nil
	}
	if err := h.refreshLedger(ctx, catchup.ScopeSample); err != nil || h.findMiss(query) == nil {
		return err
	}
	epoch, isConfirmed, err := h.config.Catchup.ConfirmEpoch(ctx)
	if err != nil {
		return &statusError{http.StatusServiceUnavailable, err}
	}
	if err := h.waitForImport(ctx, epoch); err != nil {
		return err
	}
	found = h.findMiss(query)
	if found != nil && !found.isRetired && !isConfirmed {
		return newStatusError(http.StatusServiceUnavailable, "this server reaches too few voters to know of epochs after %d", found.epoch)
	}
	return nil
}
