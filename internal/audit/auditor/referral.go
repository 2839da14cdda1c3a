package auditor

import (
	"context"
	"fmt"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/gossip"
)

// reportReferral names a report that Server served and that did not verify. It is no accusation:
// the receiver fetches that report from Server, and counts only what it receives itself.
type reportReferral struct {
	Server signing.PublicKey `cbor:"1,keyasint"`
	Report gossip.ReportID   `cbor:"2,keyasint"`
}

// ReferReport asks the auditors of server to fetch the invalid report id from it. It does not block.
func (s *Service) ReferReport(server signing.PublicKey, id gossip.ReportID) {
	s.inbox.mutex.Lock()
	defer s.inbox.mutex.Unlock()
	if queued := &s.inbox.queued; len(queued.referrals) < maxReferralCount {
		queued.referrals = append(queued.referrals, reportReferral{server, id})
	}
}

func (s *Service) sendReferrals(self int, referrals []reportReferral) {
	snapshot := s.Snapshot()
	for _, referral := range referrals {
		accused := snapshot.Find(referral.Server)
		if accused == nil || !s.limits.admitReferral(snapshot.Servers[self].OperatorIndex) {
			continue
		}
		for auditor := range s.tracker.ListAuditors(accused.Index) {
			if auditor != self {
				s.config.Network.Send(snapshot.Servers[auditor].Key, methodReferReport, signing.Encode(referral))
			}
		}
	}
}

func (s *Service) handleReportReferral(ctx context.Context, from signing.PublicKey, request []byte) ([]byte, error) {
	referral, err := signing.Decode[reportReferral](request)
	if err != nil {
		return nil, err
	}
	sender, err := s.findActiveMember(from)
	if err != nil {
		return nil, err
	}
	if _, err := s.findActiveMember(referral.Server); err != nil {
		return nil, err
	}
	// Every receiver of one announcement refers it, and a server that was just flagged needs no further offense.
	if time.Until(s.config.Misconduct.GetFlagExpiry(referral.Server)) > s.config.Policy.AuditorRotationInterval-s.config.Policy.AuditInterval {
		return nil, nil
	}
	if !s.limits.admitReferral(sender.OperatorIndex) {
		return nil, fmt.Errorf("operator=%d exceeds the limit of %d referrals in one audit interval", sender.OperatorIndex, maxReferralCount)
	}
	ctx, cancel := context.WithTimeout(ctx, s.config.Policy.AuditTimeout)
	defer cancel()
	if encoded, offense := s.config.Gossip.CheckReport(ctx, referral.Server, referral.Report); offense != nil {
		s.config.Misconduct.ReportInvalidMessage(referral.Server, encoded, offense)
	}
	return nil, nil
}
