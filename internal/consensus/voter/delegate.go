package voter

import (
	"context"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// delegate has the voter of this server's operator submit a small change as well, and fetches the
// epoch that it names. A server without a vote may have no links to the proposers and be epochs
// behind, which costs its own submission several wide-area round trips.
func (s *Service) delegate(ctx context.Context, change changeset.Change) {
	members := s.config.Ledger.Current().Members
	serverIndex, isMember := members.FindServer(s.key)
	if !isMember {
		return
	}
	operator := members.Operators[members.Servers[serverIndex].OperatorIndex]
	if !operator.HasVoter() || operator.Voter == s.key {
		return
	}
	request := signing.Encode(change)
	if len(request) > epoch.MaxInlineBytes {
		return
	}
	response, err := s.config.Network.Call(ctx, operator.Voter, MethodDelegate, request)
	if err != nil {
		return
	}
	if certifiedEpoch, err := signing.Decode[uint64](response); err == nil {
		s.config.NotifyEpoch(operator.Voter, certifiedEpoch)
	}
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
