package api

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/catchup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

// importTimeout is how long a request waits for the ledger to reach an epoch that peers have proven.
const importTimeout = 1500 * time.Millisecond

// CheckFreshness reports whether the ledger is fresh. It returns within 2.5 s.
func (h *Handler) CheckFreshness(ctx context.Context) protocol.Freshness {
	epoch, hasProof := h.config.Freshness.FindFreshEpoch(ctx)
	freshness := protocol.Freshness{IsUnconfirmed: !hasProof}
	if epoch > h.config.Ledger.Current().Header.Epoch {
		freshness.MissingEpoch = epoch
	}
	return freshness
}

// ConfirmLedger returns nil if the ledger is fresh, so that what it lacks may be reported as absent.
func (h *Handler) ConfirmLedger(ctx context.Context) error {
	switch freshness := h.CheckFreshness(ctx); {
	case freshness.IsUnconfirmed:
		return newStatusError(http.StatusServiceUnavailable, "this server %s to know of epochs after %d", protocol.UnconfirmedText, h.config.Ledger.Current().Header.Epoch)
	case freshness.MissingEpoch != 0:
		return &statusError{http.StatusServiceUnavailable, catchup.ErrBehind}
	default:
		return nil
	}
}

// catchUpWithClient returns once the ledger has clientEpoch, or a few peers have shown none so late. An epoch
// that only adds files is not announced at once, so a client can be ahead. It fails while a certified epoch is being fetched.
func (h *Handler) catchUpWithClient(ctx context.Context, clientEpoch uint64) error {
	if h.config.Ledger.Current().Header.Epoch >= clientEpoch {
		return nil
	}
	if _, behindSince, ok := h.config.Catchup.FindUnstoredHeader(); ok && time.Since(behindSince) >= importTimeout {
		return &statusError{http.StatusServiceUnavailable, catchup.ErrBehind} // A large epoch takes far longer than another server's answer.
	}
	var watcher sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	defer watcher.Wait()
	defer cancel()
	watcher.Go(func() {
		_ = h.config.Ledger.WaitForEpoch(ctx, clientEpoch) // The epochs are compared below.
		cancel()
	})
	epoch, err := h.config.Catchup.FindNewestEpoch(ctx)
	if err == nil {
		importCtx, cancelImport := context.WithTimeout(ctx, importTimeout)
		defer cancelImport()
		if h.config.Ledger.WaitForEpoch(importCtx, epoch) != nil {
			err = catchup.ErrBehind
		}
	}
	if err != nil && h.config.Ledger.Current().Header.Epoch < clientEpoch {
		return &statusError{http.StatusServiceUnavailable, err}
	}
	return nil
}
