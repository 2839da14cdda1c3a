package certifier

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
)

// nonceBatchInterval is the shortest time between two batches of nonces.
const nonceBatchInterval = 250 * time.Millisecond

// nonceBatch holds the nonces that share one certificate.
type nonceBatch struct {
	nonces []signing.Hash
	// paths is set before the flight ends.
	paths  []freshness.NoncePath
	flight *flight[*Proof]
}

// nonceBatcher obtains one certificate for all nonces of an interval.
type nonceBatcher struct {
	tasks     *taskGroup
	obtain    obtainFunc
	isInstant bool

	mutex       sync.Mutex
	openBatch   *nonceBatch
	nextBatchAt time.Time
}

// proveNonce returns a certificate that includes nonce, or the one with an expiry that has taken its place.
func (b *nonceBatcher) proveNonce(ctx context.Context, nonce signing.Hash) (*Proof, error) {
	batch, index, err := b.addNonce(nonce)
	if err != nil {
		return nil, err
	}
	shared, err := batch.flight.waitForResult(ctx)
	if err != nil {
		return nil, err
	}
	if shared.ExpiryUnixMilli != 0 {
		return shared, nil
	}
	own := shared.Certificate
	own.NoncePath = slices.Concat(batch.paths[index], own.NoncePath)
	return NewProof(own), nil
}

func (b *nonceBatcher) addNonce(nonce signing.Hash) (batch *nonceBatch, index int, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.openBatch == nil {
		opened, delay := &nonceBatch{}, time.Until(b.nextBatchAt)
		b.openBatch, b.nextBatchAt = opened, time.Now().Add(max(delay, 0)+nonceBatchInterval)
		opened.flight = startFlight(b.tasks, func(ctx context.Context) (*Proof, error) {
			_ = wakeup.Sleep(ctx, delay) // obtain reports the end of ctx.
			return b.obtain(ctx, certificateRequest{Nonce: b.closeBatch(opened), IsInstant: b.isInstant})
		})
	}
	batch = b.openBatch
	if len(batch.nonces) == freshness.MaxNonceCount {
		return nil, 0, fmt.Errorf("a batch has nonceCount=%d: %w", len(batch.nonces), transport.ErrOverloaded)
	}
	batch.nonces = append(batch.nonces, nonce)
	return batch, len(batch.nonces) - 1, nil
}

func (b *nonceBatcher) closeBatch(batch *nonceBatch) (root signing.Hash) {
	b.mutex.Lock()
	b.openBatch = nil
	b.mutex.Unlock()
	root, batch.paths = freshness.BuildNonceTree(batch.nonces)
	return root
}
