package ledger

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/signing"
)

// writeCertificate stores a verified certificate, and the next voters if its epoch changed them.
func writeCertificate(writes batch, verified certificate.Transition) {
	header := verified.Certificate.Header
	writes.set(makeEpochKey(certificatePrefix, header.Epoch), signing.Encode(verified.Certificate))
	if header.ChangesVoters() {
		writes.set(makeEpochKey(transitionPrefix, header.Epoch), signing.Encode(verified))
	}
}

// Certificate returns the certificate of epoch. The error wraps [ErrNotStored] for a future epoch,
// and for one that [Ledger.Import] skipped, until [Ledger.AddCertificate] supplies it.
func (l *Ledger) Certificate(epoch uint64) (certificate.Certificate, error) {
	state := l.Current()
	switch {
	case epoch == state.Header.Epoch:
		return state.Certificate, nil
	case epoch == 0:
		return certificate.Certificate{Header: certificate.GenesisHeader(l.genesis)}, nil
	case epoch < state.Header.Epoch:
		if stored, ok, err := getDecoded[certificate.Certificate](l.database, makeEpochKey(certificatePrefix, epoch)); ok || err != nil {
			return stored, err
		}
	}
	return certificate.Certificate{}, fmt.Errorf("certificate of epoch=%d at epoch=%d: %w", epoch, state.Header.Epoch, ErrNotStored)
}

// Chain proves the current epoch to a verifier that holds afterEpoch.
func (l *Ledger) Chain(afterEpoch uint64) (certificate.Chain, error) {
	return l.ChainTo(l.Current(), afterEpoch)
}

// ChainTo is [Ledger.Chain] for state, a result of [Ledger.Current] that may have been superseded.
func (l *Ledger) ChainTo(state *State, afterEpoch uint64) (certificate.Chain, error) {
	chain := certificate.Chain{Latest: state.Certificate}
	if afterEpoch >= state.Header.Epoch {
		return chain, nil
	}
	start, end := makeEpochKey(transitionPrefix, afterEpoch+1), makeEpochKey(transitionPrefix, state.Header.Epoch+1)
	err := l.database.scan(start, end, func(_, value []byte) (bool, error) {
		transition, err := signing.Decode[certificate.Transition](value)
		chain.Transitions = append(chain.Transitions, transition)
		return true, err
	})
	if err != nil {
		return certificate.Chain{}, err
	}
	return chain, nil
}

// AddCertificate verifies and stores the certificate of a skipped epoch.
func (l *Ledger) AddCertificate(skipped certificate.Certificate) error {
	epoch, currentEpoch := skipped.Header.Epoch, l.Current().Header.Epoch
	if epoch == 0 || epoch >= currentEpoch {
		return fmt.Errorf("add certificate: epoch=%d must be between 0 and the current epoch=%d, exclusive", epoch, currentEpoch)
	}
	voters := l.genesis.Members.VoterSet()
	err := l.database.scanBackward([]byte(transitionPrefix), makeEpochKey(transitionPrefix, epoch), func(_, value []byte) (bool, error) {
		transition, err := signing.Decode[certificate.Transition](value)
		voters = transition.NextVoters
		return false, err
	})
	if err != nil {
		return err
	}
	if err := skipped.Verify(l.archiveID, voters); err != nil {
		return err
	}
	return l.database.write(pebble.NoSync, func(writes batch) error {
		writes.set(makeEpochKey(certificatePrefix, epoch), signing.Encode(skipped))
		return nil
	})
}
