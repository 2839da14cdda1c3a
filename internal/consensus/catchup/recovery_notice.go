package catchup

import (
	"context"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// A notice has the transitions up to recoveryNoticeChainBytes, and the one that exceeds that.
const (
	recoveryNoticeChainBytes = 64 << 10
	maxRecoveryNoticeBytes   = 1 << 20
)

// sendRecoveryNotice gives the proof of a recovery to peer, if that is on a lost history and outside the membership.
// It was admitted in the lost epochs then, and no server answers its own comparisons.
func (s *Service) sendRecoveryNotice(ctx context.Context, peer signing.PublicKey) {
	state := s.ledger.Current()
	baseEpochs := state.Members.BaseEpochs
	if _, isMember := state.Members.FindServer(peer); isMember || len(baseEpochs) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, comparisonTimeout)
	defer cancel()
	answer, err := callPeer[status](ctx, s, peer, statusMethod, statusRequest{})
	if err != nil || membership.GetGeneration(answer.Epoch) >= membership.GetGeneration(state.Header.Epoch) || !s.isOnOtherHistory(answer) {
		return
	}
	index, _ := slices.BinarySearch(baseEpochs, answer.Epoch)
	if chain, err := s.ledger.ChainTo(state, baseEpochs[max(0, index-1)], recoveryNoticeChainBytes); err == nil {
		_, _ = s.network.Call(ctx, peer, recoveredMethod, signing.Encode(chain)) // Its next link repeats the notice.
	}
}

// serveRecoveryNotice judges the chain of a notice like one that a comparison has fetched.
func (s *Service) serveRecoveryNotice(_ context.Context, peer signing.PublicKey, data []byte) ([]byte, error) {
	if !s.haltNoticeLimiter.Allow() {
		return nil, nil
	}
	chain, err := signing.Decode[certificate.Chain](data)
	if err != nil {
		return nil, err
	}
	state := s.ledger.Current()
	own := s.buildPosition(state)
	decision, err := s.ledger.Decide(own, chain)
	if err == nil {
		s.applyDecision(state, own, peer, chain, decision)
	}
	return nil, err
}
