package auditor

import (
	"bytes"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// changeBurst is the number of attestations that may follow changes in quick succession.
// On average they are at least the policy's AttestationMinInterval apart.
const changeBurst = 3

// urgency says how soon an attestation is signed and how fast it spreads.
type urgency uint8

const (
	// urgencyNone waits for the end of the next audit round.
	urgencyNone urgency = iota
	// urgencyEarly is signed after the report delay, under the rate limit, and spreads by routine exchanges.
	urgencyEarly
	// urgencyDelayedFlood is urgencyFlood after the report delay.
	urgencyDelayedFlood
	// urgencyFlood is signed under the rate limit, and every server forwards it at once.
	urgencyFlood
	// urgencyRetraction is flooded, and signed within one tick.
	urgencyRetraction
)

// attester is the state behind the server's own attestations.
type attester struct {
	last               *attestation.Statement
	signedAt, failedAt time.Time
	// firstSequence is that of this incarnation's first attestation.
	firstSequence uint64
	// limiter paces early attestations. A token is one millisecond.
	limiter *rate.Limiter
	// An early attestation is due from dueAt, and is flooded from floodAt. Both are zero if none is requested.
	dueAt, floodAt time.Time
	hasRetraction  bool
	// checkedEpoch is the inventory epoch through which new files were looked for.
	checkedEpoch uint64
	hasScrubbed  bool
	// ledgerFullSince is zero unless new epochs wait for disk space.
	ledgerFullSince time.Time

	// duplicate is the latest attestation of another incarnation of this key, seen at duplicateSeenAt.
	// An acknowledgment of nonceSequence or above proves that it was live after it was first seen.
	duplicate       *attestation.Statement
	duplicateSeenAt time.Time
	nonceSequence   uint64
}

func newAttester(policy membership.Policy) attester {
	return attester{limiter: rate.NewLimiter(rate.Every(time.Millisecond), changeBurst*int(policy.AttestationMinInterval.Milliseconds()))}
}

func (s *Service) computeReportDelay() time.Duration {
	return attestation.ComputeReportDelay(s.Snapshot().Members, &s.config.Policy)
}

// advanceDeadline moves deadline, which is zero if it is not set, to at if that is earlier.
func advanceDeadline(deadline *time.Time, at time.Time) {
	if deadline.IsZero() || at.Before(*deadline) {
		*deadline = at
	}
}

func isReached(deadline, now time.Time) bool { return !deadline.IsZero() && !now.Before(deadline) }

func (s *Service) requestAttestation(level urgency, now time.Time) {
	if level == urgencyNone {
		return
	}
	a, dueAt := &s.attester, now
	if level < urgencyFlood {
		dueAt = now.Add(s.computeReportDelay())
	}
	advanceDeadline(&a.dueAt, dueAt)
	if level > urgencyEarly {
		advanceDeadline(&a.floodAt, dueAt)
	}
	a.hasRetraction = a.hasRetraction || level == urgencyRetraction
}

// observeOwnKey handles an attestation that carries this server's key.
func (s *Service) observeOwnKey(statement *attestation.Statement) {
	a, now := &s.attester, time.Now()
	if statement.Incarnation == s.incarnation || a.last == nil || statement.Sequence < a.firstSequence {
		return
	}
	if a.duplicate == nil || a.duplicate.Incarnation != statement.Incarnation {
		a.nonceSequence = a.last.Sequence + 1
	} else if statement.Sequence <= a.duplicate.Sequence {
		return
	}
	a.duplicate, a.duplicateSeenAt = statement, now
	s.requestAttestation(urgencyFlood, now)
	reply := statement.Duplicate
	if reply == nil || reply.Incarnation != s.incarnation || reply.Sequence < a.nonceSequence || wakeup.IsClosed(s.superseded) {
		return
	}
	if reply.FirstSequence > a.firstSequence || (reply.FirstSequence == a.firstSequence && bytes.Compare(statement.Incarnation[:], s.incarnation[:]) > 0) {
		s.logger.Error("a newer process runs with this server's key; this one stops signing", "peer_address", statement.PeerAddress)
		close(s.superseded)
	}
}

// stopIfCloned stops signing if another process has signed with this incarnation, as one does that
// was resumed from the same memory snapshot. Two attestations with one sequence would be evidence.
func (s *Service) stopIfCloned() {
	latest, found := s.config.Gossip.Latest(s.key)
	if !found || s.attester.last == nil || wakeup.IsClosed(s.superseded) {
		return
	}
	if statement := latest.Statement(); statement.Incarnation == s.incarnation && statement.Sequence > s.attester.last.Sequence {
		s.logger.Error("a clone of this process has signed with its incarnation; this one stops signing", "sequence", statement.Sequence)
		close(s.superseded)
	}
}

// attestIfDue signs an attestation at the end of an audit round, or earlier after a change.
func (s *Service) attestIfDue(now time.Time) {
	a, policy := &s.attester, &s.config.Policy
	statement := s.describeServer(now)
	s.requestAttestation(s.compareStatements(&statement, now), now)
	isIdle := s.schedule.runningCount == 0
	switch {
	case a.last == nil:
	case !s.schedule.roundDeadline.IsZero() && (isIdle || !now.Before(s.schedule.roundDeadline)):
		s.schedule.roundDeadline = time.Time{}
	case now.Sub(a.signedAt) > policy.AttestationInterval+4*s.tick:
	case a.hasRetraction && now.Sub(a.signedAt) >= s.tick/2:
	case isReached(a.dueAt, now) && (isIdle || now.Sub(a.dueAt) >= s.tick/2) && s.admitEarlyAttestation(now):
	default:
		return
	}
	s.signStatement(statement, now)
}

// admitEarlyAttestation allows one early attestation for each report delay, so that no fault can
// more than double the work of a server among hundreds.
func (s *Service) admitEarlyAttestation(now time.Time) bool {
	limiter, interval := s.attester.limiter, max(s.config.Policy.AttestationMinInterval, s.computeReportDelay())
	return limiter.AllowN(now, min(int(interval.Milliseconds()), limiter.Burst()))
}

// describeServer returns the next statement, without its sequence, verdicts and header hash.
func (s *Service) describeServer(now time.Time) attestation.Statement {
	statement := attestation.Statement{
		Incarnation: s.incarnation, UnixMilli: s.config.Gossip.Now().UnixMilli(),
		PublicURL: s.config.PublicURL, PeerAddress: s.config.PeerAddress, Inventory: s.config.Holdings.Inventory(),
		Full: s.config.Holdings.IsFull(), Draining: s.config.Holdings.IsDraining(), Scrubbing: s.isScrubbing.Load(),
	}
	if a := &s.attester; s.config.IsLedgerFull == nil || !s.config.IsLedgerFull() {
		a.ledgerFullSince = time.Time{}
	} else {
		advanceDeadline(&a.ledgerFullSince, now)
		statement.Full, statement.LedgerStalled = true, now.Sub(a.ledgerFullSince) >= s.config.Policy.AttestationMinInterval
	}
	if s.config.Budget != nil {
		statement.Budget = s.config.Budget()
	}
	statement.ShardFlags = s.Repairer.MarkRefusedShards(s.config.Holdings.ShardFlags())
	repairs := s.Repairer.Repairs()
	statement.Repairs = slices.Clone(repairs[:min(len(repairs), attestation.MaxRepairCount)])
	return statement
}

// compareStatements returns how soon peers need to learn of the difference from the last attestation.
func (s *Service) compareStatements(next *attestation.Statement, now time.Time) urgency {
	a := &s.attester
	last := a.last
	if last == nil {
		return urgencyFlood
	}
	isSameClaim := last.Inventory.HasSameClaim(&next.Inventory)
	clockStep := next.Time().Sub(last.Time()) - now.Sub(a.signedAt)
	switch {
	case next.Inventory.Epoch < last.Inventory.Epoch, !isSameClaim && s.files.isRetraction(&last.Inventory, &next.Inventory):
		return urgencyRetraction
	case next.Scrubbing != last.Scrubbing, next.Full != last.Full, next.LedgerStalled != last.LedgerStalled, next.Draining != last.Draining,
		clockStep.Abs() > s.config.Policy.AttestationMinInterval, now.Sub(a.signedAt) > 2*s.config.Policy.AttestationInterval:
		return urgencyFlood
	case len(last.Repairs) == 0 && len(next.Repairs) > 0:
		return urgencyDelayedFlood
	case !isSameClaim, next.ShardFlags != last.ShardFlags, !slices.EqualFunc(last.Repairs, next.Repairs, func(a, b attestation.Repair) bool { return a.Shard == b.Shard }):
		return urgencyEarly
	case next.Inventory.Epoch > max(last.Inventory.Epoch, a.checkedEpoch):
		a.checkedEpoch = next.Inventory.Epoch
		if len(s.files.listShards(next.Inventory.Shards, last.Inventory.Epoch)) > 0 {
			return urgencyEarly
		}
	}
	return urgencyNone
}

func (s *Service) signStatement(statement attestation.Statement, now time.Time) {
	a := &s.attester
	if latest, found := s.config.Gossip.Latest(s.key); found {
		statement.Sequence = latest.Statement().Sequence
		if a.last != nil && latest.Statement().Incarnation != s.incarnation {
			// After a restart of every server, sequences begin at 1 and recorded attestations outrank them.
			// This skips all that the other incarnation can have signed since, so that they cannot be replayed in turn.
			statement.Sequence += uint64(statement.Time().Sub(latest.Statement().Time()).Abs() / s.tick)
		}
	}
	if a.last != nil {
		statement.Sequence = max(statement.Sequence, a.last.Sequence)
	}
	statement.Sequence++
	header := s.config.Ledger.Current().Header
	statement.Epoch, statement.HeaderHash, statement.ManifestRoot = header.Epoch, header.Hash(), header.ManifestRoot
	statement.Inventory.Epoch = min(statement.Inventory.Epoch, header.Epoch)
	statement.Inventory.Missing = slices.Clone(statement.Inventory.Missing)
	statement.Verdicts = s.violations.LimitMinorityVerdicts(s.Snapshot(), s.listVerdicts(now), s.tracker.countPasses, now)
	statement.FlagExpiries, statement.Measurements = s.listFlagExpiries(statement.Verdicts), s.listMeasurements()
	if a.duplicate != nil && now.Sub(a.duplicateSeenAt) < s.config.Policy.PassLifetime {
		statement.Duplicate = &attestation.Duplicate{Incarnation: a.duplicate.Incarnation, Sequence: a.duplicate.Sequence, FirstSequence: a.firstSequence}
	} else {
		a.duplicate = nil
	}
	exact := statement.Inventory
	statement.Inventory = s.Pages.paginate(exact)
	verified, err := attestation.Sign(s.config.Key, s.config.ArchiveID, statement)
	if err != nil {
		if now.Sub(a.failedAt) >= s.config.Policy.AttestationInterval {
			a.failedAt = now
			s.logger.Error("cannot sign an attestation", "error", err)
		}
		return
	}
	if a.last == nil {
		a.firstSequence = statement.Sequence
	}
	isUrgent := a.hasRetraction || isReached(a.floodAt, now)
	statement.Inventory = exact // Later statements are compared with this form.
	a.last, a.signedAt = &statement, now
	a.dueAt, a.floodAt, a.hasRetraction = time.Time{}, time.Time{}, false
	s.metrics.attestations.Inc()
	s.config.Gossip.PublishAttestation(verified, isUrgent)
}
