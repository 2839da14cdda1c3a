package catchup

import (
	"context"
	"errors"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
)

// descentRequest names the header of an importing server and the header that it imports.
type descentRequest struct {
	Base   certificate.Header `cbor:"1,keyasint"`
	Target certificate.Header `cbor:"2,keyasint"`
}

// answerDescent reports whether the ledger had the membership of request.Base in that epoch.
// It fails if that is unknown, or if the ledger may be on another history than request.Target.
func (s *Service) answerDescent(request descentRequest) (bool, error) {
	targetRoot, isTargetKnown, targetErr := s.ledger.FindMembershipRoot(min(request.Target.Epoch, s.getEpoch()))
	baseRoot, isBaseKnown, baseErr := s.ledger.FindMembershipRoot(request.Base.Epoch)
	if !isBaseKnown || !isTargetKnown || targetRoot != request.Target.MembershipRoot {
		return false, fmt.Errorf("memberships of epoch=%d and epoch=%d: %w", request.Base.Epoch, request.Target.Epoch, errors.Join(ledger.ErrNotStored, baseErr, targetErr))
	}
	return baseRoot == request.Base.MembershipRoot, nil
}

// isMembershipLost reports whether every quorum of the voters of state has one that reached target through
// another membership in the epoch of state. The answers are unproven, so fewer decide nothing.
func (s *Service) isMembershipLost(ctx context.Context, state *ledger.State, target certificate.Header) bool {
	answerCounts, requiredCount := map[bool]int{}, len(state.Voters)-state.Voters.QuorumSize()+1
	findAnswer(ctx, s, state.Voters, descentMethod, descentRequest{state.Header, target}, func(isDescendant bool) bool {
		answerCounts[isDescendant]++
		return answerCounts[isDescendant] == requiredCount
	})
	return answerCounts[false] == requiredCount
}
