package catchup

import (
	"context"
	"fmt"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
)

// isSuperseded reports whether this server refuses the history that ends at header although it is not shorter
// than the ledger's: it has the same voters, predates a recovery, and files have changed since. Without
// such a change, following it loses no file and restores those that the recovery lost.
func (s *Service) isSuperseded(header certificate.Header) bool {
	state := s.ledger.Current()
	return header.Epoch >= state.Header.Epoch && s.predatesRecoveredFiles(state, header)
}

// isChainSuperseded is isSuperseded for a verified chain. It also covers a shorter history that changed
// its voters and changed them back, to which checkBranch would otherwise yield.
func (s *Service) isChainSuperseded(chain certificate.Chain) bool {
	state := s.ledger.Current()
	if count := len(chain.Transitions); count > 0 && chain.Transitions[count-1].Certificate.Header.Epoch > findLastVoterEpoch(state) {
		return s.predatesRecoveredFiles(state, chain.Latest.Header)
	}
	return s.isSuperseded(chain.Latest.Header)
}

// predatesRecoveredFiles reports whether header has the voters of state, predates a recovery, and files have changed since.
func (s *Service) predatesRecoveredFiles(state *ledger.State, header certificate.Header) bool {
	if header.NextVoterSetHash != state.Header.NextVoterSetHash ||
		!s.predatesRecovery(state, header) || state.Header.UnixMilli < s.anchor.resetUnixMilli.Load() {
		return false
	}
	for later := state.Header; later.Epoch > 0 && later.UnixMilli > header.UnixMilli; {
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
	refusalCount := 0
	isRefused := findAnswer(ctx, s, state.Voters, supersededMethod, state.Header, func(isSuperseded bool) bool {
		if isSuperseded {
			refusalCount++
		}
		return refusalCount > len(state.Voters)-state.Voters.QuorumSize()
	})
	if !isRefused || s.ledger.Current() != state {
		return nil
	}
	s.anchor.recordReset(header.Time()) // Another server may return with the same history.
	return s.reportObsolete(proven, fmt.Errorf("%w: its voters lost epoch=%d in a recovery, and have since certified epoch=%d", ErrObsoleteLedger, state.Header.Epoch, header.Epoch))
}
