package catchup

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
)

// maxProposerClockSkew is how far an epoch may be dated before its ancestor without a step of a clock.
const maxProposerClockSkew = time.Second

// IsSuperseded reports whether this server refuses the history that ends at header although it is not shorter
// than the ledger's: it has the same voters, predates a recovery, and files have changed since. Without
// such a change, following it loses no file and restores those that the recovery lost.
func (s *Service) IsSuperseded(header certificate.Header) bool {
	newest := s.getNewestHeader(s.ledger.Current())
	return header.Epoch >= newest.Epoch && s.predatesRecoveredFiles(newest, header)
}

func newSupersededError(epoch uint64) error {
	return fmt.Errorf("%w: epoch=%d predates the recovery of this server, and files have changed since", errNoProof, epoch)
}

// getNewestHeader returns the header of state, or its locked child, which another server may have reported as saved.
func (s *Service) getNewestHeader(state *ledger.State) certificate.Header {
	if locked := s.ledger.GetLockedHeader(); locked.ParentHash == state.HeaderHash && !locked.ChangesVoters() {
		return locked
	}
	return state.Header
}

// isChainSuperseded is IsSuperseded for a verified chain. It also covers a shorter history that changed
// its voters and changed them back, to which checkBranch would otherwise yield.
func (s *Service) isChainSuperseded(chain certificate.Chain) bool {
	state := s.ledger.Current()
	if count := len(chain.Transitions); count > 0 && chain.Transitions[count-1].Certificate.Header.Epoch > findLastVoterEpoch(state) {
		return s.predatesRecoveredFiles(s.getNewestHeader(state), chain.Latest.Header)
	}
	return s.IsSuperseded(chain.Latest.Header)
}

// predatesRecoveredFiles reports whether header has the voters of newest, predates a recovery, and files have changed since.
func (s *Service) predatesRecoveredFiles(newest, header certificate.Header) bool {
	resetUnixMilli := max(s.anchor.pendingResetUnixMilli.Load(), s.anchor.resetUnixMilli.Load())
	// A reset after newest may have replaced an earlier one. Only the order of the headers then shows that recovery.
	mayBeDescendant := header.ParentHash == newest.Hash() ||
		(newest.UnixMilli < resetUnixMilli && newest.Time().Sub(header.Time()) <= maxProposerClockSkew)
	if mayBeDescendant || header.NextVoterSetHash != newest.NextVoterSetHash || header.UnixMilli >= resetUnixMilli {
		return false
	}
	for later := newest; later.Epoch > 0 && later.UnixMilli > header.UnixMilli; {
		earlier, err := s.ledger.Certificate(later.Epoch - 1)
		// An epoch that an import skipped, or that was pruned, may have changed files.
		if err != nil || earlier.Header.ManifestRoot != later.ManifestRoot {
			return true
		}
		later = earlier.Header
	}
	return false
}

// checkSuperseded stops the service if the voters of state have certified proven after a recovery that lost state,
// and every quorum has one that refuses state. Voters that do not refuse it may be importing it.
func (s *Service) checkSuperseded(ctx context.Context, state *ledger.State, proven certificate.Checkpoint) error {
	header := proven.Header
	if header.Epoch > state.Header.Epoch || header.UnixMilli <= state.Header.UnixMilli ||
		!slices.Equal(proven.Voters, state.Voters) || s.hasHeader(header.Epoch, header.Hash()) {
		return nil
	}
	if !s.isAffirmedByVoters(ctx, state.Voters, supersededMethod, state.Header) || s.ledger.Current() != state {
		return nil
	}
	s.anchor.recordReset(header.Time()) // Another server may return with the same history.
	return s.reportObsolete(proven, fmt.Errorf("%w: its voters lost epoch=%d in a recovery, and have since certified epoch=%d", ErrObsoleteLedger, state.Header.Epoch, header.Epoch))
}
