package voter

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// quorumProbeTimeoutCount is how long a voter has to answer checkRemainingQuorum, in round timeouts.
const quorumProbeTimeoutCount = 4

// errEndsQuorum is wrapped by the refusal of checkRemainingQuorum. It is no rejection, since another server may reach those voters.
var errEndsQuorum = errors.New("the change would stop all saving")

// previewVoters returns the voters after change, and whether it ends a key's vote other than by the claim of a running server.
func (s *Service) previewVoters(state *ledger.State, change changeset.Change) (voters membership.VoterSet, endsVote bool) {
	if change.Membership == nil || change.Membership.Change.Kind == membership.ClaimVote {
		return nil, false
	}
	editor := membership.NewEditor(s.config.ArchiveID, state.Header.Epoch+1, state.Members)
	_ = editor.Preview(change.Membership.Change) // A change that no longer applies leaves the voters as they are.
	voters = editor.Result().VoterSet()
	return voters, slices.ContainsFunc(state.Voters, func(voter signing.PublicKey) bool { return !slices.Contains(voters, voter) })
}

// hasVoterChangeSince reports whether an epoch after checkedEpoch changed a voter. The operator that
// change edits is ignored, so that it cannot delay its own removal.
func hasVoterChangeSince(state *ledger.State, change changeset.Change, checkedEpoch uint64) bool {
	return change.Membership != nil && slices.ContainsFunc(state.Members.Operators, func(operator membership.Operator) bool {
		return operator.VoterEpoch > checkedEpoch && operator.Name != change.Membership.Change.Operator
	})
}

// listVotersToProbe returns the voters after change if it ends a vote without lowering the quorum, and otherwise nil.
func (s *Service) listVotersToProbe(state *ledger.State, change changeset.Change) membership.VoterSet {
	if voters, endsVote := s.previewVoters(state, change); endsVote && voters.QuorumSize() >= state.Voters.QuorumSize() {
		return voters
	}
	return nil
}

// hasStaleQuorumCheck reports whether the submitter of entry must repeat checkRemainingQuorum before it is proposed.
func (s *Service) hasStaleQuorumCheck(entry *poolEntry) bool {
	return !entry.isLocal && hasVoterChangeSince(s.parent, entry.change, entry.checkedEpoch) && s.listVotersToProbe(s.parent, entry.change) != nil
}

// probeVoter reports whether voter answers, follows the ledger and can write to its disk.
func (s *Service) probeVoter(ctx context.Context, members *membership.Membership, voter signing.PublicKey) bool {
	_, isMember := members.FindServer(voter)
	switch {
	case !isMember: // A key that a change adds cannot answer before its admission.
		return true
	case s.HasDiskFailure(voter) || s.config.GetAuditStatus(voter).IsBehind:
		return false
	case voter == s.key:
		return true
	}
	_, err := s.config.Network.Call(ctx, voter, MethodProbe, nil)
	return err == nil
}

// checkRemainingQuorum returns an error if change ends a vote without lowering the quorum, and too few
// of the voters after it can vote. No later change could then be certified to undo it.
func (s *Service) checkRemainingQuorum(ctx context.Context, state *ledger.State, change changeset.Change) error {
	voters := s.listVotersToProbe(state, change)
	if voters == nil {
		return nil
	}
	parentCtx := ctx
	ctx, cancel := context.WithTimeout(ctx, quorumProbeTimeoutCount*s.config.Policy.RoundTimeout)
	defer cancel()
	var (
		probes      sync.WaitGroup
		mutex       sync.Mutex
		answerCount int
		silentNames []string
	)
	for _, voter := range voters {
		probes.Go(func() {
			canVote := s.probeVoter(ctx, state.Members, voter)
			mutex.Lock()
			defer mutex.Unlock()
			if !canVote {
				silentNames = append(silentNames, state.Members.Operators[state.Members.FindServerOperator(voter)].Name)
			} else if answerCount++; answerCount == voters.QuorumSize() {
				cancel()
			}
		})
	}
	probes.Wait()
	if answerCount >= voters.QuorumSize() {
		return nil
	}
	if err := parentCtx.Err(); err != nil {
		return fmt.Errorf("probe the remaining voters: %w", err)
	}
	slices.Sort(silentNames)
	return fmt.Errorf("%w: %d of the %d remaining voters are available, and %d are needed; first restore or remove the operators %q",
		errEndsQuorum, answerCount, len(voters), voters.QuorumSize(), silentNames)
}
