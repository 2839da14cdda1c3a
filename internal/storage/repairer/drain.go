package repairer

import (
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// RecordDrainStart makes [Service.CheckDrain] ignore every attestation so far. Call it after the server has begun to drain.
func (s *Service) RecordDrainStart() {
	s.drainStart.Store(s.markStepStart())
}

// DrainCheck judges a drain by the servers that have attested since it began, and are not draining.
// Of several servers that drain at once, the last to begin therefore relies on none of the others.
type DrainCheck struct {
	// IsHeldElsewhere is the argument of holdings.Service.MeasureDrain.
	IsHeldElsewhere func(id content.ID, addedEpoch uint64) bool
	// HasVerifiedPeer means that another server is verified, whenever it attested.
	HasVerifiedPeer bool
	// AwaitedServerCount is the number of other verified servers that have not attested since the drain began.
	AwaitedServerCount int
	// AbsentServerCount, AbsenceDelay and CappedServerCount are as in holdings.DrainStatus.
	AbsentServerCount, CappedServerCount int
	AbsenceDelay                         time.Duration
	// MissingVoterCount is the number of voters that a quorum would lack without this server, if it votes, and 1 while it is a witness.
	MissingVoterCount int
	// IsVoteRequired means that the other voters are fewer than a quorum, even if all are online.
	IsVoteRequired bool
	// LacksReceipts and IsReceiptRequired are those of holdings.DrainStatus.
	LacksReceipts, IsReceiptRequired bool
}

// CheckDrain evaluates the newest snapshot.
func (s *Service) CheckDrain() DrainCheck {
	check := DrainCheck{IsHeldElsewhere: func(content.ID, uint64) bool { return false }}
	start, snapshot := s.drainStart.Load(), s.config.Snapshot()
	if snapshot == nil {
		return check
	}
	isCurrent := func(server *audit.ServerStatus) bool {
		return start.precedes(server, s.config.Policy.AttestationMinInterval)
	}
	if checker := s.getChecker(); checker != nil {
		checker, cappedCount := checker.RequireStatements(isCurrent).RequireBudgets(s.summarize)
		check.IsHeldElsewhere, check.CappedServerCount = checker.IsHeldElsewhere, cappedCount
	}
	var isVoter bool
	var onlineVoterCount int
	for _, server := range snapshot.Servers {
		votes := snapshot.Members.Operators[server.OperatorIndex].Voter == server.Key
		if server.Key == s.config.Server {
			isVoter = votes
			continue
		}
		delay := s.config.Policy.UnavailableDelay - server.MeasureUnverified(snapshot.Time, &s.config.Policy)
		if server.State == audit.Unverified && !server.Draining && delay > 0 {
			check.AbsentServerCount, check.AbsenceDelay = check.AbsentServerCount+1, max(check.AbsenceDelay, delay)
		}
		if server.State != audit.Verified {
			continue
		}
		check.HasVerifiedPeer = true
		if !isCurrent(server) {
			check.AwaitedServerCount++
		} else if votes && !server.Draining && (s.config.HasDiskFailure == nil || !s.config.HasDiskFailure(server.Key)) {
			onlineVoterCount++
		}
	}
	if voters := snapshot.Members.VoterSet(); isVoter {
		check.MissingVoterCount = max(0, voters.QuorumSize()-onlineVoterCount)
		check.IsVoteRequired = len(voters)-1 < voters.QuorumSize()
	}
	if slices.Contains(snapshot.Members.Witnesses, s.config.Server) {
		check.MissingVoterCount = 1 // The voter replaces a witness that drains.
	}
	if self := snapshot.Find(s.config.Server); self != nil && self.IsActive() {
		check.IsReceiptRequired = !s.canOthersSave(snapshot, (*audit.ServerStatus).IsActive)
		check.LacksReceipts = !s.canOthersSave(snapshot, func(server *audit.ServerStatus) bool {
			return acceptsUploads(server) && isCurrent(server)
		})
	}
	return check
}

func acceptsUploads(server *audit.ServerStatus) bool {
	return server.State == audit.Verified && !server.Draining && !server.Full
}

// isReceiptNeeded reports whether some other server accepts uploads, and so can hold new files, but too few do for a save.
func (s *Service) isReceiptNeeded(snapshot *audit.Snapshot) bool {
	hasOtherSigner := slices.ContainsFunc(snapshot.Servers, func(server *audit.ServerStatus) bool {
		return server.Key != s.config.Server && acceptsUploads(server)
	})
	return hasOtherSigner && !s.canOthersSave(snapshot, acceptsUploads)
}

// canOthersSave reports whether the receipts of the other servers for which isSigner is true suffice for a save.
func (s *Service) canOthersSave(snapshot *audit.Snapshot, isSigner func(*audit.ServerStatus) bool) bool {
	var operatorIndexes []int
	for _, server := range snapshot.Servers {
		if server.Key != s.config.Server && isSigner(server) && !slices.Contains(operatorIndexes, server.OperatorIndex) {
			operatorIndexes = append(operatorIndexes, server.OperatorIndex)
		}
	}
	return changeset.NewReceiptRule(s.config.Policy, snapshot.Members).Accepts(operatorIndexes)
}
