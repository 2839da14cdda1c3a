package certifier

import (
	"cmp"
	"context"
	"errors"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// certificateRequest asks for the certificate of a slot, or for one that includes Nonce.
type certificateRequest struct {
	ExpiryUnixMilli int64        `cbor:"1,keyasint,omitempty"`
	Nonce           signing.Hash `cbor:"2,keyasint,omitzero"`
	// IsInstant asks for a statement without a lifetime. The certificate of the slot may take its place.
	IsInstant bool `cbor:"3,keyasint,omitempty"`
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

// source merges any number of requests into one call of obtain for each slot, and one for each batch of nonces.
type source struct {
	config Config
	tasks  *taskGroup
	obtain obtainFunc
	slots  flightCache[slotKey, *Proof]
	// nonces and instants batch the requests for a nonce, with and without a lifetime.
	nonces, instants *nonceBatcher
	// relaySource is the source of the server's fetcher, which may be this one.
	relaySource *source
}

// obtainFunc returns the certificate that request asks for.
type obtainFunc func(ctx context.Context, request certificateRequest) (*Proof, error)

func newSource(config Config, tasks *taskGroup, obtain obtainFunc) *source {
	return &source{
		config: config, tasks: tasks, obtain: obtain,
		nonces:   &nonceBatcher{config: config, tasks: tasks, obtain: obtain},
		instants: &nonceBatcher{config: config, tasks: tasks, obtain: obtain, isInstant: true},
	}
}

// serveRequest returns an encoded certificate. For a peer whose clock is a little ahead, it waits for the requested slot.
func (s *source) serveRequest(ctx context.Context, _ signing.PublicKey, request certificateRequest) (encoded []byte, err error) {
	var proof *Proof
	switch {
	case request.IsInstant:
		proof, err = s.proveInstant(ctx, request.Nonce)
	case request.hasNonce():
		proof, err = s.nonces.proveNonce(ctx, request.Nonce)
	case s.config.hasSoleSigner(): // The flight would fail, and with it the instant requests of its slot.
		err = errors.New("a certificate of up to three voters needs a nonce")
	default:
		now, _ := s.config.ReadClock()
		if delay := computeSlotDelay(now, request.ExpiryUnixMilli); delay <= freshness.ClockMargin {
			_ = wakeup.Sleep(ctx, delay) // waitForResult reports the end of ctx.
		}
		slot := s.findSlot()
		// The sender of a late request chose this server for an earlier slot, and the current one has its own collectors.
		if isLate := request.ExpiryUnixMilli < computeSlotExpiry(now); !isLate || slot == nil {
			slot = s.joinSlot()
		}
		proof, err = slot.waitForResult(ctx)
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

// findSlot returns a flight that this server has already started for the current slot, or nil.
func (s *source) findSlot() *flight[*Proof] {
	key := s.getSlotKey()
	return cmp.Or(s.slots.findFlight(key), s.relaySource.slots.findFlight(key))
}

// proveInstant starts a collection only if no request has needed the certificate of the current slot, or the local clock
// rejects that. Otherwise it shares that flight, and also its failure: slow voters would be no faster with more requests.
func (s *source) proveInstant(ctx context.Context, nonce signing.Hash) (*Proof, error) {
	if slot := s.findSlot(); slot != nil {
		if proof, err := slot.waitForResult(ctx); err == nil || proof == nil {
			return proof, err
		}
	}
	return s.instants.proveNonce(ctx, nonce)
}
