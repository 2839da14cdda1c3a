package catchup

import (
	"context"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
)

// nextEpochTimeout bounds the wait of a peer's request for the next epoch, unless that is being stored.
// A voter's messages announce an epoch from its certificate on, which precedes its store.
const nextEpochTimeout = 2 * slowFetchDelay

// unstoredEpoch is a verified header after the ledger's.
type unstoredEpoch struct {
	header certificate.Header
	// behindSince is when the ledger began to lack any verified header.
	behindSince time.Time
}

// FindUnstoredHeader returns the newest verified header that an import or a commit of slowFetchDelay or more has yet to store,
// and the time since which the ledger is known to be behind. Unlike with a [NewerEpoch], no server may have its pages.
func (s *Service) FindUnstoredHeader() (header certificate.Header, behindSince time.Time, ok bool) {
	unstored := s.unstored.Load()
	if unstored == nil || unstored.header.Epoch <= s.getEpoch() {
		return certificate.Header{}, time.Time{}, false
	}
	return unstored.header, unstored.behindSince, true
}

func (s *Service) recordUnstoredHeader(header certificate.Header) {
	for {
		previous, next := s.unstored.Load(), &unstoredEpoch{header, time.Now()}
		if previous != nil && previous.header.Epoch > s.getEpoch() {
			next.behindSince = previous.behindSince
		}
		if (previous != nil && previous.header.Epoch >= header.Epoch) || s.unstored.CompareAndSwap(previous, next) {
			return
		}
	}
}

// Commit is [ledger.Ledger.Commit]. While that is slow, [Service.FindUnstoredHeader] returns the header of next.
func (s *Service) Commit(next certificate.Certificate, set changeset.Set) error {
	defer s.watchSlowCommit(s.ledger.Current(), next, s.recordUnstoredHeader).Stop()
	return s.ledger.Commit(next, set)
}

// watchSlowCommit calls record after slowFetchDelay, if next is a valid certificate of the epoch after state.
func (s *Service) watchSlowCommit(state *ledger.State, next certificate.Certificate, record func(certificate.Header)) *time.Timer {
	return time.AfterFunc(slowFetchDelay, func() {
		if next.Header.ParentHash == state.HeaderHash && next.Verify(s.ledger.ArchiveID(), state.Checkpoint().VoterKeys) == nil {
			record(next.Header)
		}
	})
}

// waitForNextEpoch delays a request for the epoch after the ledger's. A refusal would send the peer to a snapshot that proves nothing.
func (s *Service) waitForNextEpoch(ctx context.Context, epoch uint64) {
	if epoch != s.getEpoch()+1 || s.waitForEpoch(ctx, epoch, nextEpochTimeout) {
		return
	}
	if header, _, ok := s.FindUnstoredHeader(); ok && header.Epoch == epoch {
		s.waitForEpoch(ctx, epoch, callTimeout/2)
	}
}
