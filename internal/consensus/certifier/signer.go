package certifier

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/deadline"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/aggregate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// clockReadingSlack covers the drift between two conversions of one expiry to the monotonic clock.
	clockReadingSlack = 10 * time.Millisecond
	// unstoredPollInterval is the time between the calls of [Config.FindUnstoredHeader] for a statement that waits.
	unstoredPollInterval = 250 * time.Millisecond
)

type signRequest struct {
	Epoch     uint64              `cbor:"1,keyasint"`
	Statement freshness.Statement `cbor:"2,keyasint"`
}

// signResponse has a signature, or the later epoch that forbids one.
type signResponse struct {
	Signature  *signing.Signature `cbor:"1,keyasint,omitempty"`
	LaterEpoch uint64             `cbor:"2,keyasint,omitempty"`
	// Share accompanies Signature if the voter has an aggregation key.
	Share aggregate.Share `cbor:"3,keyasint,omitempty"`
	// IsUnstored means that the voter has verified the header, and cannot serve its epoch yet.
	IsUnstored bool `cbor:"4,keyasint,omitempty"`
}

type acknowledgeResponse struct {
	WaitMilli uint32            `cbor:"1,keyasint"`
	Signature signing.Signature `cbor:"2,keyasint"`
}

// Signer applies the rules of [deadline.State] to the requests of collectors.
type Signer struct {
	config    Config
	startedAt time.Time
	shares    *shareSigner

	mutex sync.Mutex
	rules *deadline.State
	// changed is closed, and replaced, when a refusal of rules may have ended.
	changed chan struct{}
}

func newSigner(config Config) *Signer {
	return &Signer{
		config: config, startedAt: time.Now(), shares: newShareSigner(config),
		rules: deadline.New(0, config.Ledger.Current().Header.Epoch), changed: make(chan struct{}),
	}
}

// OnLock must be called for each lock of the voter, before it sends the commit.
func (s *Signer) OnLock(header certificate.Header) {
	s.useRules(func(state *ledger.State) {
		isSoleSigner := freshness.HasSoleSigner(len(state.Voters))
		s.rules.Lock(time.Since(s.startedAt), deadline.Lock{Epoch: header.Epoch, ChangesVoters: header.ChangesVoters(), IsSoleSigner: isSoleSigner})
		s.signalChange()
	})
}

// OnRestart must be called when the voter has finished Restart in epoch, after OnLock for the lock that
// it has adopted. An epoch of 0 means that Restart has begun again.
func (s *Signer) OnRestart(epoch uint64) {
	s.useRules(func(*ledger.State) {
		if epoch == 0 {
			s.rules.BeginRestart()
		} else {
			s.rules.FinishRestart(epoch)
		}
		s.signalChange()
	})
}

// watchLedger fixes the deadline of each epoch when the ledger gets it, and not only at the next request.
func (s *Signer) watchLedger(ctx context.Context) {
	for ctx.Err() == nil {
		var superseded <-chan struct{}
		s.useRules(func(state *ledger.State) { superseded = state.Superseded() })
		select {
		case <-superseded:
		case <-ctx.Done():
		}
	}
}

// useRules calls use with the mutex held, and with the rules at the epoch of state.
func (s *Signer) useRules(use func(state *ledger.State)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := s.config.Ledger.Current()
	if state.Header.Epoch > s.rules.GetEpoch() {
		now, _ := s.config.ReadClock()
		slotRemaining := min(time.UnixMilli(computeSlotExpiry(now)).Sub(now)+clockReadingSlack, freshness.Lifetime)
		s.rules.Advance(time.Since(s.startedAt), state.Header.Epoch, state.Header.ChangesVoters(), slotRemaining)
		s.signalChange()
	}
	use(state)
}

func (s *Signer) signalChange() {
	close(s.changed)
	s.changed = make(chan struct{})
}

// signStatement waits, within the collector's timeout, for a slot, an epoch or a Restart that is about to permit the statement.
func (s *Signer) signStatement(ctx context.Context, from signing.PublicKey, request signRequest) (response signResponse, err error) {
	ctx, cancel := context.WithTimeout(ctx, collectionTimeout)
	defer cancel()
	s.config.NotifyEpoch(from, request.Epoch)
	now, _ := s.config.ReadClock()
	_ = wakeup.Sleep(ctx, computeSlotDelay(now, max(request.Statement.ExpiryUnixMilli, 0))) // The rules refuse an early expiry.
	for {
		var changed <-chan struct{}
		s.useRules(func(state *ledger.State) {
			changed, response.LaterEpoch = s.changed, state.Header.Epoch
			err = s.permitStatement(state, request)
		})
		switch {
		case err == nil:
			signed := signing.Sign(s.config.Key, s.config.Ledger.ArchiveID(), request.Statement)
			return signResponse{Signature: &signed.Signature, Share: s.shares.signShare(from, request.Statement), IsUnstored: request.Epoch > response.LaterEpoch}, nil
		case errors.Is(err, deadline.ErrSuperseded):
			return response, nil
		case errors.Is(err, deadline.ErrUnverified), errors.Is(err, deadline.ErrRestarting), errors.Is(err, deadline.ErrLocked):
			select {
			case <-changed:
				continue
			case <-time.After(unstoredPollInterval):
				continue
			case <-ctx.Done():
			}
		}
		return response, fmt.Errorf("sign a statement for epoch=%d: %w", request.Epoch, err)
	}
}

// permitStatement records the statement of request in the rules, or returns the reason to refuse it.
func (s *Signer) permitStatement(state *ledger.State, request signRequest) error {
	statement, headerHash := request.Statement, state.HeaderHash
	if request.Epoch > state.Header.Epoch {
		unstored, ok := s.config.findUnstoredHeader(state)
		if !ok || unstored.Epoch != request.Epoch {
			return deadline.ErrUnverified
		}
		// A statement for a later certified header claims less than one for the ledger's, so the rules for that one suffice.
		headerHash, request.Epoch = unstored.Hash(), state.Header.Epoch
	} else if request.Epoch < state.Header.Epoch {
		stored, err := s.config.Ledger.Certificate(request.Epoch)
		if err != nil || stored.Header.NextVoterSetHash != state.Header.NextVoterSetHash {
			return deadline.ErrSuperseded
		}
		headerHash = stored.Header.Hash()
	}
	if statement.HeaderHash != headerHash {
		return fmt.Errorf("headerHash=%s differs from the certified %s", statement.HeaderHash, headerHash)
	}
	if err := s.checkVoter(state); err != nil {
		return err
	}
	// The clock is read first, so that a pause between the two readings can only lengthen a wait.
	now, _ := s.config.ReadClock()
	switch elapsed, hasNonce := time.Since(s.startedAt), (statement.NonceRoot != signing.Hash{}); {
	case hasNonce == (statement.ExpiryUnixMilli != 0) || (statement.IsInstant && !hasNonce):
		return errors.New("a statement has either an expiry or a nonce root")
	case statement.IsInstant:
		return s.rules.SignInstant(elapsed, request.Epoch)
	case hasNonce:
		return s.rules.Sign(elapsed, request.Epoch, deadline.NonceRemaining)
	default:
		return s.rules.Sign(elapsed, request.Epoch, time.UnixMilli(statement.ExpiryUnixMilli).Sub(now))
	}
}

func (s *Signer) checkVoter(state *ledger.State) error {
	if !slices.Contains(state.Voters, s.config.Key.Public()) {
		return fmt.Errorf("this server is no voter after epoch=%d", state.Header.Epoch)
	}
	return s.config.CheckHalted()
}

func (s *Signer) acknowledgeEpoch(ctx context.Context, from signing.PublicKey, epoch uint64) (acknowledgeResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, waitCollectionTimeout)
	defer cancel()
	s.config.NotifyEpoch(from, epoch)
	err := s.config.Ledger.WaitForEpoch(ctx, epoch)
	acknowledgement := freshness.Acknowledgement{Epoch: epoch}
	if err == nil {
		s.useRules(func(state *ledger.State) {
			wait, _ := s.rules.Acknowledge(time.Since(s.startedAt), epoch) // The ledger has epoch.
			acknowledgement.VoterSetHash, acknowledgement.WaitMilli = state.Header.NextVoterSetHash, uint32((wait + time.Millisecond - 1).Milliseconds())
			err = s.checkVoter(state)
		})
	}
	if err != nil {
		return acknowledgeResponse{}, fmt.Errorf("acknowledge epoch=%d: %w", epoch, err)
	}
	return acknowledgeResponse{acknowledgement.WaitMilli, signing.Sign(s.config.Key, s.config.Ledger.ArchiveID(), acknowledgement).Signature}, nil
}
