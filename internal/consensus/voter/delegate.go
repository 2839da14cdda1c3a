package voter

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// delegateCandidateCount is the number of voters that are probed to find a running delegate.
const delegateCandidateCount = 3

// delegate has a nearby voter submit the change, and waits for the epoch that it names. A server
// without a vote has no links to the proposers and may be epochs behind, which would cost it several
// wide-area round trips. A failure, or a false answer, only delays the direct submission.
func (u *submission) delegate(ctx context.Context) {
	s := u.service
	voter, isFound := u.findDelegate(ctx)
	if !isFound {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, 2*s.config.Policy.RoundTimeout)
	defer cancel()
	response, err := s.config.Network.Call(ctx, voter, MethodDelegate, signing.Encode(u.change))
	if err != nil {
		return
	}
	if certifiedEpoch, err := signing.Decode[uint64](response); err == nil {
		s.config.NotifyEpoch(voter, certifiedEpoch)
		_ = s.config.Ledger.WaitForEpoch(ctx, certifiedEpoch) // The caller looks for the change in the ledger.
	}
}

// findDelegate returns the first candidate that answers a probe within a fifth of the round timeout.
func (u *submission) findDelegate(ctx context.Context) (signing.PublicKey, bool) {
	s := u.service
	candidates := listDelegateCandidates(s.config.Ledger.Current(), s.key)
	ctx, cancel := context.WithTimeout(ctx, s.config.Policy.RoundTimeout/5)
	defer cancel()
	replies := make(chan submitReply, len(candidates))
	for _, voter := range candidates {
		u.calls.Go(func() {
			_, err := s.config.Network.Call(ctx, voter, MethodProbe, nil)
			replies <- submitReply{voter: voter, err: err}
		})
	}
	for range candidates {
		if reply := <-replies; reply.err == nil {
			return reply.voter, true
		}
	}
	return signing.PublicKey{}, false
}

// listDelegateCandidates returns the voter of the operator of self, and random voters of its region.
func listDelegateCandidates(state *ledger.State, self signing.PublicKey) []signing.PublicKey {
	members := state.Members
	selfIndex, isMember := members.FindServer(self)
	if !isMember {
		return nil
	}
	local := members.Servers[selfIndex]
	var candidates []signing.PublicKey
	for _, voterIndex := range rand.Perm(len(state.Voters)) {
		serverIndex, _ := members.FindServer(state.Voters[voterIndex]) // Every voter is a member.
		switch voter := members.Servers[serverIndex]; {
		case voter.OperatorIndex == local.OperatorIndex:
			candidates = slices.Insert(candidates, 0, voter.Key)
		case local.Region != "" && voter.Region == local.Region:
			candidates = append(candidates, voter.Key)
		}
	}
	return candidates[:min(len(candidates), delegateCandidateCount)]
}

func (s *Service) handleDelegate(ctx context.Context, _ signing.PublicKey, request []byte) ([]byte, error) {
	change, err := signing.Decode[changeset.Change](request)
	if err != nil {
		return nil, err
	}
	// The request shares the memory bound of the public ones.
	chargedBytes := int64(len(request) + requestBlockBytes)
	if !s.requestSlots.TryAcquire(chargedBytes) {
		return nil, ErrBusy
	}
	defer s.requestSlots.Release(chargedBytes)
	ctx, cancel := context.WithTimeout(ctx, 2*s.config.Policy.RoundTimeout)
	defer cancel()
	certifiedEpoch, err := s.submit(ctx, change, false)
	return signing.Encode(certifiedEpoch), err
}
