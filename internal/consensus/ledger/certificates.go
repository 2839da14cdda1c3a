package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Citations, save certificates and newcomers need only the certificates that changed the voters.
// See journal/ledger-growth.md.
const (
	// RecentCertificateCount is the number of most recent epochs whose certificates are all kept:
	// a week at one epoch a minute.
	RecentCertificateCount = 7 * 24 * 60
	// ChangeCertificateCount is the number of most recent epochs with a change whose certificates are
	// kept, however old: 18 years at 10 changes a day.
	ChangeCertificateCount = 1 << 16
	// pruneStepEpochCount is the number of epochs between deletions. Each leaves a range tombstone.
	pruneStepEpochCount = 256
)

var emptySetHash = changeset.Set{}.Hash()

func makeCertificateKey(header certificate.Header) []byte {
	if header.ChangeSetHash == emptySetHash {
		return makeEpochKey(emptyEpochPrefix, header.Epoch)
	}
	return makeEpochKey(certificatePrefix, header.Epoch)
}

// writeCertificate stores a verified certificate, and the next voters if its epoch changed them.
func writeCertificate(writes keyWriter, verified certificate.Transition) {
	header := verified.Certificate.Header
	writes.set(makeCertificateKey(header), signing.Encode(verified.Certificate))
	if header.ChangesVoters() {
		writes.set(makeEpochKey(transitionPrefix, header.Epoch), signing.Encode(verified))
	}
}

// findFirstRecentEpoch returns the epoch from which a ledger at currentEpoch keeps every certificate.
func (l *Ledger) findFirstRecentEpoch(currentEpoch uint64) uint64 {
	return (currentEpoch - min(currentEpoch, l.recentCertificateCount)) / pruneStepEpochCount * pruneStepEpochCount
}

// pruneCertificates deletes old certificates in a write that moves from currentEpoch to nextEpoch.
// It keeps that of currentEpoch, since the new head may follow separately.
func (l *Ledger) pruneCertificates(writes batch, currentEpoch, nextEpoch uint64) error {
	firstRecentEpoch := l.findFirstRecentEpoch(nextEpoch)
	if firstRecentEpoch <= l.findFirstRecentEpoch(currentEpoch) {
		return nil
	}
	endEpoch := min(firstRecentEpoch, currentEpoch)
	writes.deleteRange([]byte(emptyEpochPrefix), makeEpochKey(emptyEpochPrefix, endEpoch))
	startEpoch, isStored, err := getDecoded[uint64](l.database, firstPrunedEpochKey)
	if err != nil {
		return err
	}
	if !isStored {
		// An earlier release promised to keep the certificates that it has stored.
		writes.set(firstPrunedEpochKey, signing.Encode(currentEpoch+1))
		return nil
	}
	start := makeEpochKey(certificatePrefix, startEpoch)
	oldestKept, err := l.database.findKeyFromEnd(start, makePrefixEnd(certificatePrefix), l.changeCertificateCount)
	if end := slices.MinFunc([][]byte{oldestKept, makeEpochKey(certificatePrefix, endEpoch)}, bytes.Compare); bytes.Compare(start, end) < 0 {
		writes.deleteRange(start, end)
	}
	return err
}

// IsRecent reports whether the certificate of epoch is kept even if its change set is empty.
func (l *Ledger) IsRecent(epoch uint64) bool {
	return epoch >= l.findFirstRecentEpoch(l.Current().Header.Epoch)
}

func (l *Ledger) readCertificate(epoch uint64) (stored certificate.Certificate, ok bool, err error) {
	stored, ok, err = getDecoded[certificate.Certificate](l.database, makeEpochKey(certificatePrefix, epoch))
	if ok || err != nil {
		return stored, ok, err
	}
	stored, ok, err = getDecoded[certificate.Certificate](l.database, makeEpochKey(emptyEpochPrefix, epoch))
	if ok || err != nil {
		return stored, ok, err
	}
	transition, ok, err := getDecoded[certificate.Transition](l.database, makeEpochKey(transitionPrefix, epoch))
	return transition.Certificate, ok, err
}

// Certificate returns the certificate of epoch. The error wraps [ErrNotStored] for a future epoch,
// for one outside [RecentCertificateCount] and [ChangeCertificateCount] that changed no voter, and for one that [Ledger.Import]
// skipped, until [Ledger.AddCertificate] supplies it.
func (l *Ledger) Certificate(epoch uint64) (certificate.Certificate, error) {
	state := l.Current()
	switch {
	case epoch == state.Header.Epoch:
		return state.Certificate, nil
	case epoch == 0:
		return certificate.Certificate{Header: certificate.GenesisHeader(l.genesis)}, nil
	case epoch < state.Header.Epoch:
		if stored, ok, err := l.readCertificate(epoch); ok || err != nil {
			return stored, err
		}
	}
	return certificate.Certificate{}, fmt.Errorf("certificate of epoch=%d at epoch=%d: %w", epoch, state.Header.Epoch, ErrNotStored)
}

// Chain is [Ledger.ChainTo] for the current epoch and [certificate.MaxChainPartBytes].
func (l *Ledger) Chain(afterEpoch uint64) (certificate.Chain, error) {
	return l.ChainTo(l.Current(), afterEpoch, certificate.MaxChainPartBytes)
}

// ChainTo proves state, a result of [Ledger.Current], to a verifier that holds afterEpoch. Once
// its transitions exceed maxBytes the chain is partial: it ends at the last of them, before the
// epoch of state, and a call with that epoch continues it.
func (l *Ledger) ChainTo(state *State, afterEpoch uint64, maxBytes int) (certificate.Chain, error) {
	chain := certificate.Chain{Latest: state.Certificate}
	if afterEpoch >= state.Header.Epoch {
		return chain, nil
	}
	start, end := makeEpochKey(transitionPrefix, afterEpoch+1), makeEpochKey(transitionPrefix, state.Header.Epoch+1)
	byteCount := 0
	err := l.database.scan(start, end, func(_, value []byte) (bool, error) {
		transition, err := signing.Decode[certificate.Transition](value)
		chain.Transitions = append(chain.Transitions, transition)
		byteCount += len(value)
		if byteCount > maxBytes {
			chain.Latest = transition.Certificate
		}
		return byteCount <= maxBytes, err
	})
	if err == nil {
		chain.Ancestry, err = state.History.Prove(afterEpoch, chain.Latest.Header)
	}
	if err != nil {
		return certificate.Chain{}, err
	}
	return chain, nil
}

// FindVoters returns the voters that certify epoch, which is at most one after the current epoch.
func (l *Ledger) FindVoters(epoch uint64) (membership.VoterKeys, error) {
	voters := membership.GetVoterKeys(l.genesis.Members)
	err := l.database.scanBackward([]byte(transitionPrefix), makeEpochKey(transitionPrefix, epoch), func(_, value []byte) (bool, error) {
		transition, err := signing.Decode[certificate.Transition](value)
		voters = certificate.GetCheckpoint(transition).VoterKeys
		return false, err
	})
	return voters, err
}

// AddCertificate verifies and stores the certificate of a skipped epoch. That of an expired
// epoch lasts until the next deletion.
func (l *Ledger) AddCertificate(skipped certificate.Certificate) error {
	epoch, currentEpoch := skipped.Header.Epoch, l.Current().Header.Epoch
	if epoch == 0 || epoch >= currentEpoch {
		return fmt.Errorf("add certificate: epoch=%d must be between 0 and the current epoch=%d, exclusive", epoch, currentEpoch)
	}
	// A lost history has certificates of the same voters.
	if hash, err := l.Current().History.FindHeaderHash(epoch); err == nil && hash != skipped.Header.Hash() {
		return fmt.Errorf("%w: epoch=%d has headerHash=%s, expected %s", certificate.ErrConflict, epoch, skipped.Header.Hash(), hash)
	} else if err != nil && (!errors.Is(err, ErrNotStored) || certificate.HasAncestry(skipped.Header) || l.Current().Members.BaseEpochs.IsSkipped(epoch, currentEpoch)) {
		return err
	}
	voters, err := l.FindVoters(epoch)
	if err != nil {
		return err
	}
	if err := skipped.Verify(l.archiveID, voters); err != nil {
		return err
	}
	return l.database.write(pebble.NoSync, func(writes batch) error {
		writes.set(makeCertificateKey(skipped.Header), signing.Encode(skipped))
		return nil
	})
}
