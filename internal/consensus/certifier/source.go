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

// certificateRequest asks for the certificate of a slot, or for one that includes Nonce.
type certificateRequest struct {
	ExpiryUnixMilli int64        `cbor:"1,keyasint,omitempty"`
	Nonce           signing.Hash `cbor:"2,keyasint,omitzero"`
}

func (r certificateRequest) hasNonce() bool { return r.Nonce != signing.Hash{} }

// Proof is a certificate with verified signatures. It is immutable.
type Proof struct {
	freshness.Certificate
	Encoded []byte
}

// NewProof encodes verified.
func NewProof(verified freshness.Certificate) *Proof {
	return &Proof{verified, signing.Encode(verified)}
}

// slotKey includes the voters, since a certificate of former voters is of no use to a client.
type slotKey struct {
	expiryUnixMilli int64
	voterSetHash    signing.Hash
}

// nonceBatch holds the nonces that share one certificate.
type nonceBatch struct {
	nonces []signing.Hash
	// paths is set before the flight ends.
	paths  []freshness.NoncePath
	flight *flight[*Proof]
}

// source merges any number of requests into one call of obtain for each slot, and one for each batch of nonces.
type source struct {
	config Config
	tasks  *taskGroup
	obtain func(context.Context, certificateRequest) (*Proof, error)
	slots  flightCache[slotKey, *Proof]

	mutex       sync.Mutex
	openBatch   *nonceBatch
	nextBatchAt time.Time
}

// serveRequest returns an encoded certificate. For a peer whose clock is a little ahead, it waits for the requested slot.
func (s *source) serveRequest(ctx context.Context, _ signing.PublicKey, request certificateRequest) (encoded []byte, err error) {
	var proof *Proof
	if request.hasNonce() {
		proof, err = s.proveNonce(ctx, request.Nonce)
	} else {
		now, _ := s.config.ReadClock()
		if delay := computeSlotDelay(now, request.ExpiryUnixMilli); delay <= freshness.ClockMargin {
			_ = wakeup.Sleep(ctx, delay) // waitForResult reports the end of ctx.
		}
		proof, err = s.joinSlot().waitForResult(ctx)
	}
	if proof == nil {
		return nil, err
	}
	return proof.Encoded, nil // The peer's clock may accept what this server's has rejected.
}

// joinSlot returns the flight of the current slot.
func (s *source) joinSlot() *flight[*Proof] {
	key := s.getSlotKey()
	return s.slots.joinFlight(s.tasks, key, func(ctx context.Context) (*Proof, error) {
		return s.obtain(ctx, certificateRequest{ExpiryUnixMilli: key.expiryUnixMilli})
	})
}

func (s *source) getSlotKey() slotKey {
	now, _ := s.config.ReadClock()
	return slotKey{computeSlotExpiry(now), s.config.Ledger.Current().Header.NextVoterSetHash}
}

// proveNonce returns a certificate that includes nonce.
func (s *source) proveNonce(ctx context.Context, nonce signing.Hash) (*Proof, error) {
	batch, index, err := s.addNonce(nonce)
	if err != nil {
		return nil, err
	}
	shared, err := batch.flight.waitForResult(ctx)
	if err != nil {
		return nil, err
	}
	own := shared.Certificate
	own.NoncePath = slices.Concat(batch.paths[index], own.NoncePath)
	return NewProof(own), nil
}

func (s *source) addNonce(nonce signing.Hash) (batch *nonceBatch, index int, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.openBatch == nil {
		opened, delay := &nonceBatch{}, time.Until(s.nextBatchAt)
		s.openBatch, s.nextBatchAt = opened, time.Now().Add(max(delay, 0)+nonceBatchInterval)
		opened.flight = startFlight(s.tasks, func(ctx context.Context) (*Proof, error) {
			_ = wakeup.Sleep(ctx, delay) // obtain reports the end of ctx.
			return s.obtain(ctx, certificateRequest{Nonce: s.closeBatch(opened)})
		})
	}
	batch = s.openBatch
	if len(batch.nonces) == freshness.MaxNonceCount {
		return nil, 0, fmt.Errorf("a batch has nonceCount=%d: %w", len(batch.nonces), transport.ErrOverloaded)
	}
	batch.nonces = append(batch.nonces, nonce)
	return batch, len(batch.nonces) - 1, nil
}

func (s *source) closeBatch(batch *nonceBatch) (root signing.Hash) {
	s.mutex.Lock()
	s.openBatch = nil
	s.mutex.Unlock()
	root, batch.paths = freshness.BuildNonceTree(batch.nonces)
	return root
}
