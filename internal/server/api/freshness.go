package api

import (
	"context"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/catchup"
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
