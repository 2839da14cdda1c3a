package voter

import (
	"context"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
)

// resendAnchorCertificate gives the other voters a certificate that this server may have assembled and
// never delivered before it lost its ledger. They hold its change set with their locks. This server
// votes only once one of them supplies that epoch, and they may be too few to certify it again.
func (s *Service) resendAnchorCertificate(ctx context.Context) {
	anchor := s.config.AnchorCertificate
	if len(anchor.Commits.Signatures) == 0 {
		return
	}
	message := &epoch.Message{Kind: epoch.KindDecision, Epoch: anchor.Header.Epoch, Header: &anchor.Header, Quorum: &anchor.Commits}
	isBehind := func() bool { return s.config.Ledger.Current().Header.Epoch < anchor.Header.Epoch }
	for delay := s.config.Policy.RoundTimeout; isBehind() && wakeup.Sleep(ctx, delay) == nil; delay = min(2*delay, s.config.Policy.EpochInterval/4) {
		s.sendAll([]epoch.Envelope{{To: s.config.AnchorPeers, Message: message}})
	}
}
