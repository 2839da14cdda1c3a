package voter

import (
	"context"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// claimVotes claims the operator's vote whenever this server should hold it, or holds it without the aggregation key that it needs.
func (s *Service) claimVotes(ctx context.Context) {
	var vacantSince time.Time
	for {
		ledgerChanged, state := s.config.Ledger.Changed(), s.config.Ledger.Current()
		var retry <-chan time.Time
		operator, isCandidate := findCandidacy(state.Members, s.key)
		if isCandidate {
			retry = time.After(s.config.Policy.TakeoverDelay / 10)
		}
		if !isCandidate || slices.Contains(operator.VoterCandidates, operator.Voter) {
			vacantSince = time.Time{}
		} else if vacantSince.IsZero() {
			vacantSince = time.Now()
		}
		// A server that has lost its anchor could be the only voter of the next epoch, and never finish Restart.
		if isCandidate && !s.config.Anchor.Get().Voting.IsIncomplete && (operator.Voter == s.key || s.isClaimDue(operator, vacantSince)) {
			s.submitClaim(ctx, operator.Name, state)
		}
		select {
		case <-ctx.Done():
			return
		case <-ledgerChanged:
		case <-retry:
		}
	}
}

// findCandidacy returns the operator whose vote key may claim, and does not hold or holds without the aggregation key that it needs.
func findCandidacy(members *membership.Membership, key signing.PublicKey) (membership.Operator, bool) {
	serverIndex, ok := members.FindServer(key)
	if !ok {
		return membership.Operator{}, false
	}
	operatorIndex := members.Servers[serverIndex].OperatorIndex
	operator := members.Operators[operatorIndex]
	mayClaim := operator.Voter != key || membership.NeedsAggregationKey(members, key)
	return operator, mayClaim && slices.Contains(operator.VoterCandidates, key) && members.IsVoteEligible(operatorIndex)
}

// isClaimDue staggers the candidates in the order of the standby list. vacantSince is zero
// while a listed candidate holds the vote.
func (s *Service) isClaimDue(operator membership.Operator, vacantSince time.Time) bool {
	getUnverifiedFor := func(key signing.PublicKey) time.Duration {
		failedFor, _ := s.diskFailures.measureFailure(key)
		return max(s.config.GetAuditStatus(key).UnverifiedFor, failedFor)
	}
	takeoverDelay := s.config.Policy.TakeoverDelay
	var stagger time.Duration
	for _, candidate := range operator.VoterCandidates[:slices.Index(operator.VoterCandidates, s.key)] {
		if candidate != operator.Voter && getUnverifiedFor(candidate) < takeoverDelay {
			stagger += takeoverDelay / 4
		}
	}
	isDraining := s.config.IsDraining != nil && s.config.IsDraining()
	if !vacantSince.IsZero() {
		return time.Since(vacantSince) >= stagger && !isDraining
	}
	isVoterLost := getUnverifiedFor(operator.Voter)-stagger >= takeoverDelay // The sum may overflow.
	// A standby that is unverified itself may be the one that is cut off.
	return getUnverifiedFor(s.key) == 0 && (isVoterLost || (!isDraining && s.precedesDrainingVoter(operator)))
}

// precedesDrainingVoter reports whether the operator's voter is a later candidate than this server, and may be switched off.
func (s *Service) precedesDrainingVoter(operator membership.Operator) bool {
	return slices.Index(operator.VoterCandidates, s.key) < slices.Index(operator.VoterCandidates, operator.Voter) &&
		s.config.GetAuditStatus(operator.Voter).IsDraining
}

func (s *Service) submitClaim(ctx context.Context, operatorName string, state *ledger.State) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if s.config.CheckInbound != nil {
		if err := s.config.CheckInbound(ctx); err != nil {
			s.config.Logger.Warn("not claiming the operator's vote", "operator", operatorName, "error", err)
			return
		}
	}
	// The claim names the epoch that it was decided on, so it fails if the voter has changed since.
	if s.config.Refresh(ctx) != nil || s.config.Ledger.Current().Header.Epoch > state.Header.Epoch+membership.VoteClaimEpochCount/2 {
		return
	}
	newClaim := membership.NewVoteClaim
	if membership.NeedsAggregationKey(state.Members, s.key) {
		newClaim = membership.NewRegisteringClaim
	}
	claim := newClaim(s.config.ArchiveID, s.config.Key, operatorName, state.Header.Epoch)
	if claimedEpoch, err := s.Submit(ctx, changeset.Change{Membership: &claim}); err != nil {
		s.config.Logger.Warn("could not claim the operator's vote", "operator", operatorName, "error", err)
	} else {
		s.config.Logger.Info("claimed the operator's vote", "operator", operatorName, "epoch", claimedEpoch)
	}
}
