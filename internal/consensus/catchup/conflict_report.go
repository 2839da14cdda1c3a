package catchup

import (
	"context"
	"fmt"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const maxConflictReportBytes = certificate.MaxChainPartBytes

// conflictReport proves a lost history with other voters. That Holder stores it is the sender's claim.
type conflictReport struct {
	Holder  signing.PublicKey      `cbor:"1,keyasint"`
	Chain   certificate.Chain      `cbor:"2,keyasint"`
	Members *membership.Membership `cbor:"3,keyasint"`
}

func (r conflictReport) hasActiveHolder() bool {
	index, ok := r.Members.FindServer(r.Holder)
	return ok && r.Members.Servers[index].State == membership.ServerActive
}

// reportConflict records a verified report whose chain came from its holder, and sends it to the voters, since
// more than a third of them must refuse a change. Messages can be lost, so a voter repeats it after later comparisons.
func (s *Service) reportConflict(report conflictReport) {
	if !report.hasActiveHolder() {
		return
	}
	voters := s.ledger.Current().Voters
	// The message precedes the record, so that the local disk does not delay the voters.
	if !slices.Contains(s.anchor.listConflicts(), report.Holder) || (slices.Contains(voters, s.self) && s.reportLimiter.Allow()) {
		message := signing.Encode(report)
		for _, voter := range voters {
			if voter != s.self {
				s.network.Send(voter, conflictMethod, message)
			}
		}
	}
	s.anchor.recordConflict(report.Holder)
}

// handleConflictReport never forwards a report, so a conflict that its holder has ended cannot circulate.
func (s *Service) handleConflictReport(ctx context.Context, sender signing.PublicKey, data []byte) ([]byte, error) {
	report, err := signing.Decode[conflictReport](data)
	if err != nil || report.Members == nil || report.Holder == s.self || slices.Contains(s.anchor.listConflicts(), report.Holder) {
		return nil, err
	}
	state := s.ledger.Current()
	base, err := s.ledger.FindLastVoterChange(state)
	if err != nil || !s.predatesRecovery(state, report.Chain.Latest.Header) {
		return nil, err
	}
	proven, err := base.Advance(s.ledger.ArchiveID(), report.Chain)
	if err != nil {
		return nil, err
	}
	if !contradictsVoters(state, proven.Header) || report.Members.Root() != proven.Header.MembershipRoot || !report.hasActiveHolder() {
		return nil, fmt.Errorf("epoch=%d proves no history with other voters and holder=%s", proven.Header.Epoch, report.Holder)
	}
	if !s.isOnLedgerHistory(ctx, report.Holder) && s.anchor.recordConflict(report.Holder) {
		s.logger.Warn("a peer reported the holder of a lost history", "sender", sender, "holder", report.Holder)
	}
	return nil, nil
}

// recordEmptyHolder ends the conflict with peer, which has answered from an empty ledger.
func (s *Service) recordEmptyHolder(peer signing.PublicKey) {
	if slices.Contains(s.anchor.listConflicts(), peer) {
		s.anchor.clearConflicts(peer)
		s.emptiedHolders.Store(peer, true)
	}
}

// isHolderEmptied reports whether the conflict with holder has ended with its answer from an empty ledger.
func (s *Service) isHolderEmptied(holder signing.PublicKey) bool {
	_, isEmptied := s.emptiedHolders.Load(holder)
	return isEmptied && !slices.Contains(s.anchor.listConflicts(), holder)
}

// recheckConflict compares with holder. An emptied holder knows only the voters of the genesis, so the conflict
// also ends on the word of more voters than may be faulty, or on a relayed proof.
func (s *Service) recheckConflict(ctx context.Context, holder signing.PublicKey) {
	if s.isAffirmedByVoters(ctx, s.ledger.Current().Voters, emptiedMethod, holder) || s.hasEmptyProof(ctx, holder) {
		s.anchor.clearConflicts(holder)
	}
	if s.network.IsReachable(holder) {
		s.ComparePeer(ctx, holder)
	}
}

// isOnLedgerHistory reports whether peer names a header of the ledger as its newest within hedgeDelay.
func (s *Service) isOnLedgerHistory(ctx context.Context, peer signing.PublicKey) bool {
	ctx, cancel := context.WithTimeout(ctx, hedgeDelay)
	defer cancel()
	answer := s.fetchStatus(ctx, peer, headerRequest)
	return answer != nil && answer.HeaderHash != nil && s.hasHeader(answer.Epoch, *answer.HeaderHash)
}

func (s *Service) hasHeader(epoch uint64, hash signing.Hash) bool {
	localHash := s.findHeaderHash(epoch)
	return localHash != nil && *localHash == hash
}
