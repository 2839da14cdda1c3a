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

const (
	// nonceBatchInterval is the time between two batches of nonces.
	nonceBatchInterval = 250 * time.Millisecond
	// With a sole signer every new client sends a nonce, and a certificate is cheap. A batch then follows the
	// end of the previous one, but its start by at least minNonceBatchInterval, which is within a peer's message rate.
	minNonceBatchInterval = 2 * time.Millisecond
)

// nonceBatch holds the nonces that share one certificate.
type nonceBatch struct {
	nonces []signing.Hash
	// closedAt is zero while the batch takes nonces. paths is set before the flight ends.
	closedAt time.Time
	paths    []freshness.NoncePath
	flight   *flight[*Proof]
}

// waitForInterval returns when the batch after b may close, or ctx has ended.
func (b *nonceBatch) waitForInterval(ctx context.Context, hasSoleSigner bool) {
	ctx, cancel := context.WithDeadline(ctx, b.closedAt.Add(nonceBatchInterval))
	defer cancel()
	if !hasSoleSigner {
		<-ctx.Done()
		return
	}
	_, _ = b.flight.waitForResult(ctx) // The callers of b report its error, and those of the next batch the end of ctx.
	_ = wakeup.Sleep(ctx, time.Until(b.closedAt.Add(minNonceBatchInterval)))
}

// nonceBatcher obtains one certificate for all nonces of an interval.
type nonceBatcher struct {
	config    Config
	tasks     *taskGroup
	obtain    obtainFunc
	isInstant bool

	mutex     sync.Mutex
	lastBatch *nonceBatch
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
	if previous := b.lastBatch; previous == nil || !previous.closedAt.IsZero() {
		opened := &nonceBatch{}
		b.lastBatch = opened
		opened.flight = startFlight(b.tasks, func(ctx context.Context) (*Proof, error) {
			if previous != nil {
				previous.waitForInterval(ctx, b.config.hasSoleSigner())
			}
			return b.obtain(ctx, certificateRequest{Nonce: b.closeBatch(opened), IsInstant: b.isInstant})
		})
	}
	batch = b.lastBatch
	if len(batch.nonces) == freshness.MaxNonceCount {
		return nil, 0, fmt.Errorf("a batch has nonceCount=%d: %w", len(batch.nonces), transport.ErrOverloaded)
	}
	batch.nonces = append(batch.nonces, nonce)
	return batch, len(batch.nonces) - 1, nil
}

func (b *nonceBatcher) closeBatch(batch *nonceBatch) (root signing.Hash) {
	b.mutex.Lock()
	batch.closedAt = time.Now()
	b.mutex.Unlock()
	root, batch.paths = freshness.BuildNonceTree(batch.nonces)
	return root
}
