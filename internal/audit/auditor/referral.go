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
func (i *Inbox) ReferReport(server signing.PublicKey, id gossip.ReportID) {
	i.addForNextTick(func(queued *events) {
		if len(queued.referrals) < maxReferralCount {
			queued.referrals = append(queued.referrals, reportReferral{server, id})
		}
	})
}

func (s *Service) sendReferrals(self int, referrals []reportReferral) {
	snapshot := s.Snapshot()
	for _, referral := range referrals {
		accused := snapshot.Find(referral.Server)
		if accused == nil || !s.limits.admitReferral(snapshot.Servers[self].OperatorIndex) {
			continue
		}
		for _, auditor := range s.tracker.listAuditors(accused.Index) {
			if auditor != self {
				s.config.Network.Send(s.Snapshot().Servers[auditor].Key, methodReferReport, signing.Encode(referral))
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
	// Every receiver of one announcement refers it, and a server that was just flagged needs no further violation.
	if time.Until(s.config.Monitor.GetFlagExpiry(referral.Server)) > s.config.Policy.AuditorRotationInterval-s.config.Policy.AuditInterval {
		return nil, nil
	}
	if !s.limits.admitReferral(sender.OperatorIndex) {
		return nil, fmt.Errorf("operator=%d exceeds the limit of %d referrals in one audit interval", sender.OperatorIndex, maxReferralCount)
	}
	ctx, cancel := context.WithTimeout(ctx, s.config.Policy.AuditTimeout)
	defer cancel()
	if encoded, violation := s.config.Gossip.CheckReport(ctx, referral.Server, referral.Report); violation != nil {
		s.config.Monitor.ReportInvalidMessage(referral.Server, encoded, violation)
	}
	return nil, nil
}
