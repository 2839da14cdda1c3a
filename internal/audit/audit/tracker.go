package audit

import (
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// record is what a node knows about one server.
type record struct {
	latest       *attestation.Statement
	claims       claimHistory
	incarnations incarnationHistory
	slots        []auditorSlot
	intersection intersection
	isAvailable  bool
	hasEvidence  bool
	loss         LossRecord
	lostSamples  []challenge.Sample
	// lossUnixMilli and conflictEpoch identify the latest loss and conflict, so that a replay has no effect.
	lossUnixMilli int64
	conflictEpoch uint64
	conflictAt    time.Time
	// requiredEpoch is the epoch that most of its auditors had attested at requiredAt.
	requiredEpoch uint64
	requiredAt    time.Time
	// missedEpoch is the last epoch of most of its auditors that it lacked while it was behind or had too few passes.
	missedEpoch uint64
	// These are the times of the latest such verdicts, from any server.
	withholdingReportedAt, falseVerdictsReportedAt, outsourcingReportedAt time.Time
	// outsourcingVerdictAt is that of the latest from one of its auditors.
	outsourcingVerdictAt time.Time
	// returnAccusations holds, by operator, when a server came back online with a verdict on a violation.
	returnAccusations map[int]time.Time
	// returnChallenges holds the open challenges with which servers came back online, at most one for each of AuditorCount operators.
	returnChallenges []returnChallenge

	// priorUnverified is [ServerStatus.PriorUnverified], until the server is verified.
	priorUnverified time.Duration

	link     protocol.Link
	measured MeasuredLink
	status   *ServerStatus
	// hasCurrentMajority is true if the server is verified without the passes of former auditors.
	hasCurrentMajority bool
	// reviewAt is the earliest time at which status can change by itself. Zero forces a review.
	reviewAt time.Time
}

// Tracker derives snapshots from attestations, evidence and time. Observations take effect at the
// next [Tracker.Update]. Every time is mesh time. A Tracker is not safe for concurrent use.
type Tracker struct {
	policy  membership.Policy
	members *membership.Membership
	// allShards holds every shard of the policy.
	allShards attestation.ShardSet
	// holderOperators maps each operator to the one that it counts as among holders.
	holderOperators []int
	reportDelay     time.Duration
	records         []record
	snapshot        *Snapshot
	// window is the rotation window of the slots.
	window int64
	// roster is that of the slots. It is nil if more than the available servers has changed since.
	roster                     *Roster
	slotVersion                uint64
	updatedAt, linksReviewedAt time.Time
	reach                      reach
}

// NewTracker returns a tracker that has seen no attestation.
func NewTracker(members *membership.Membership, policy membership.Policy) *Tracker {
	shards := make([]uint32, policy.ShardCount())
	for index := range shards {
		shards[index] = uint32(index)
	}
	tracker := &Tracker{policy: policy, allShards: attestation.NewShardSet(shards...), snapshot: &Snapshot{shardBits: policy.ShardBits}}
	tracker.SetMembers(members)
	return tracker
}

// Evaluate returns the snapshot that attestations and the keys with verified evidence give at now.
// It has no history, so a claim that changed since its last audits counts as claimed only.
func Evaluate(members *membership.Membership, policy membership.Policy, attestations []attestation.Verified, excluded []signing.PublicKey, now time.Time) *Snapshot {
	tracker := NewTracker(members, policy)
	for _, verified := range attestations {
		tracker.ObserveAttestation(verified, now)
	}
	for _, key := range excluded {
		tracker.Exclude(key)
	}
	return tracker.Update(now)
}

// SetMembers adopts a membership that is not older than the previous one.
func (t *Tracker) SetMembers(members *membership.Membership) {
	if members == t.members {
		return
	}
	t.members, t.roster, t.linksReviewedAt = members, nil, time.Time{}
	t.reportDelay = attestation.ComputeReportDelay(members, &t.policy)
	t.holderOperators = mergeOperators(members, t.policy.HolderTarget(members.StoringOperatorCount()))
	t.records = append(t.records, make([]record, len(members.Servers)-len(t.records))...)
	t.reviewAll()
}

func (t *Tracker) reviewAll() {
	for index := range t.records {
		t.records[index].reviewAt = time.Time{}
	}
}

// touchRecord returns the record of key, marked for review, or nil if key is not a member.
func (t *Tracker) touchRecord(key signing.PublicKey) (*record, int) {
	index, found := t.members.FindServer(key)
	if !found {
		return nil, 0
	}
	t.records[index].reviewAt = time.Time{}
	return &t.records[index], index
}

// ForgetIncarnations drops what the attestations so far say about a duplicate of key.
func (t *Tracker) ForgetIncarnations(key signing.PublicKey) {
	if r, _ := t.touchRecord(key); r != nil {
		r.incarnations = incarnationHistory{}
	}
}

// ObserveAttestation records an attestation. They may arrive in any order, and more than once.
func (t *Tracker) ObserveAttestation(verified attestation.Verified, now time.Time) {
	r, auditor := t.touchRecord(verified.Signer())
	if r == nil {
		return
	}
	statement := verified.Statement()
	r.incarnations.add(statement, r.latest, now, &t.policy)
	if r.latest != nil && (statement.Sequence <= r.latest.Sequence || t.isReplay(r, statement, now)) {
		return
	}
	isReturning := r.latest != nil && !t.isOnline(r, now)
	hasNewEpoch := r.latest != nil && statement.Epoch > r.latest.Epoch
	r.latest = statement
	r.claims.add(&statement.Inventory, now)
	for index := range statement.Verdicts {
		verdict := &statement.Verdicts[index]
		if uint64(verdict.Server) >= uint64(len(t.records)) {
			break
		}
		target := &t.records[verdict.Server]
		if isReturning && causeByOutcome[verdict.Outcome].IsViolation() {
			t.recordReturnAccusation(target, auditor, now)
		}
		if isReturning && len(verdict.Samples) > 0 && (verdict.Outcome == attestation.OutcomeOpen || verdict.Outcome == attestation.OutcomeLoss) {
			target.addReturnChallenge(returnChallenge{auditor, t.holderOperators[t.members.Servers[auditor].OperatorIndex], *verdict, now}, &t.policy)
		}
		if verdict.Outcome == attestation.OutcomeWithholding {
			target.withholdingReportedAt = now
		}
		if verdict.Outcome == attestation.OutcomeFalseVerdicts {
			target.falseVerdictsReportedAt = now
		}
		if verdict.Outcome == attestation.OutcomeOutsourcing {
			target.outsourcingReportedAt = now
		}
		if position := target.findSlot(auditor); position >= 0 {
			if verdict.Outcome == attestation.OutcomeOutsourcing {
				target.outsourcingVerdictAt = now
			}
			s := &target.slots[position]
			// Most verdicts only renew a pass that counts, which the target's next review picks up.
			before := *s
			s.recordVerdict(verdict, statement.Time())
			if !target.hasCurrentMajority || s.outcome != attestation.OutcomePass || before.outcome != s.outcome ||
				s.digest != before.digest || s.verdictAt.Before(before.verdictAt) {
				target.reviewAt = time.Time{}
			} else if s.epoch != before.epoch || hasNewEpoch {
				t.scheduleEpochReview(target, now)
			}
		}
	}
}

// isReplay reports whether statement comes from another incarnation than the server's fresh latest
// attestation, and is clearly older or not fresh. After a restart of every server, sequences begin
// at 1, so any recorded attestation has a higher one.
func (t *Tracker) isReplay(r *record, statement *attestation.Statement, now time.Time) bool {
	return statement.Incarnation != r.latest.Incarnation && t.isOnline(r, now) &&
		(r.latest.Time().Sub(statement.Time()) > t.policy.AttestationMinInterval || !isWithin(now, statement.Time(), computeOfflineAge(&t.policy), &t.policy))
}

// scheduleEpochReview follows a pass that only covers newer files, or whose auditor has reached a
// newer epoch, which the server must then reach too. Under steady publishing that is every
// pass, so one review covers those of a report delay.
func (t *Tracker) scheduleEpochReview(r *record, now time.Time) {
	if deadline := now.Add(min(t.reportDelay, t.policy.AttestationMinInterval)); deadline.Before(r.reviewAt) {
		r.reviewAt = deadline
	}
}

func (r *record) findSlot(auditor int) int {
	for position := range r.slots {
		if r.slots[position].auditor == auditor {
			return position
		}
	}
	return -1
}

// Exclude records that the caller has verified evidence against key.
func (t *Tracker) Exclude(key signing.PublicKey) {
	if r, _ := t.touchRecord(key); r != nil {
		r.hasEvidence, t.roster = true, nil
	}
}

// ObserveLoss records a verified loss that key signed at signedAt. An old or repeated one only sets [Target.LostSamples].
func (t *Tracker) ObserveLoss(key signing.PublicKey, signedAt, now time.Time, samples ...challenge.Sample) {
	r, _ := t.touchRecord(key)
	if r != nil {
		r.lostSamples = samples
	}
	if r == nil || signedAt.UnixMilli() <= r.lossUnixMilli || !isWithin(now, signedAt, t.policy.PassLifetime, &t.policy) {
		return
	}
	r.lossUnixMilli = signedAt.UnixMilli()
	if r.loss.Count == 0 || signedAt.After(r.loss.At.Add(r.loss.Delay/2)) { // Otherwise it is a late part of the previous loss.
		r.loss.Add(now, &t.policy)
	}
}

// RestoreLoss sets the losses of key to those from before a restart.
func (t *Tracker) RestoreLoss(key signing.PublicKey, loss LossRecord) {
	if r, _ := t.touchRecord(key); r != nil {
		r.loss = loss
	}
}

// RestoreUnverified sets [ServerStatus.PriorUnverified] of key.
func (t *Tracker) RestoreUnverified(key signing.PublicKey, duration time.Duration) {
	if r, _ := t.touchRecord(key); r != nil {
		r.priorUnverified = duration
	}
}

// ObserveConflict records a verified vote conflict of key in epoch. It makes the server
// unverified for one pass lifetime, once for each epoch.
func (t *Tracker) ObserveConflict(key signing.PublicKey, epoch uint64, now time.Time) {
	if r, _ := t.touchRecord(key); r != nil && (r.conflictAt.IsZero() || epoch > r.conflictEpoch) {
		r.conflictEpoch, r.conflictAt = epoch, now
	}
}

// Update applies the observations and the passage of time, and returns the current snapshot.
// It reviews only the servers that something happened to.
func (t *Tracker) Update(now time.Time) *Snapshot {
	if now.Before(t.updatedAt) {
		t.rewindClock(now)
	}
	t.updatedAt = now
	t.updateSlots(now)
	if t.reach.update(t.roster.hasMostOperators(), now) {
		t.reviewAll()
	}
	t.reviewLinks(now)
	servers, generation := make([]*ServerStatus, len(t.records)), t.snapshot.Generation
	isChanged := t.members != t.snapshot.Members
	buffer := make([]*auditorSlot, 0, maxSlotCount)
	t.recordMissedEpochs(buffer, now)
	for index := range t.records {
		r := &t.records[index]
		if !now.Before(r.reviewAt) {
			previous := r.status
			t.reviewServer(index, buffer, now)
			isChanged = isChanged || !isEquivalent(previous, r.status)
		}
		servers[index] = r.status
	}
	if isChanged {
		generation++
	}
	t.snapshot = t.snapshot.derive(now, t.members, servers, generation)
	return t.snapshot
}

// rewindClock keeps a correction of the local clock from extending a delay by the correction.
func (t *Tracker) rewindClock(now time.Time) {
	t.reviewAll()
	for index := range t.records {
		if loss := &t.records[index].loss; loss.At.After(now) {
			loss.At = now
		}
	}
}

// updateSlots recomputes every server's auditors if the window, the membership or the set of
// available servers has changed.
func (t *Tracker) updateSlots(now time.Time) {
	hasStaleSlots := t.roster == nil
	for index := range t.records {
		r := &t.records[index]
		if now.Before(r.reviewAt) {
			continue
		}
		isAvailable := r.latest != nil && !r.hasEvidence && !precedesRecovery(r.latest, t.members) &&
			isWithin(now, r.latest.Time(), computeReplacementAge(&t.policy), &t.policy)
		hasStaleSlots = hasStaleSlots || isAvailable != r.isAvailable
		r.isAvailable = isAvailable
	}
	window := ComputeWindow(t.policy, now)
	if !hasStaleSlots && window == t.window {
		return
	}
	roster := NewRoster(t.members, t.policy, func(server int) bool { return t.records[server].isAvailable })
	// A node that starts just after a rotation needs the outgoing auditors too.
	if previous := ComputeWindow(t.policy, now.Add(-t.policy.PassLifetime)); t.slotVersion == 0 && previous != window {
		t.assignSlots(roster, previous, nil, now)
	}
	var changedOperators []bool
	if t.roster != nil && window == t.window {
		changedOperators = roster.listChangedOperators(t.roster)
	}
	t.assignSlots(roster, window, changedOperators, now)
	t.window, t.roster = window, roster
	t.slotVersion++
}

// assignSlots recomputes the auditors of each server that has a slot of one of changedOperators,
// or of every server if that is nil.
func (t *Tracker) assignSlots(roster *Roster, window int64, changedOperators []bool, now time.Time) {
	var auditors []int
	for target := range t.records {
		r := &t.records[target]
		if changedOperators != nil && !r.hasSlotOf(changedOperators) {
			continue
		}
		auditors = auditors[:0]
		if t.members.Servers[target].State == membership.ServerActive && !r.hasEvidence {
			auditors = roster.AppendAuditors(auditors, target, window)
		}
		currentCount, keptCount := 0, 0
		for ; currentCount < len(r.slots) && r.slots[currentCount].isCurrent(); currentCount++ {
			if slices.Contains(auditors, r.slots[currentCount].auditor) {
				keptCount++
			}
		}
		if keptCount != currentCount || keptCount != len(auditors) {
			t.replaceSlots(roster, target, auditors, now)
		}
	}
}

func (r *record) hasSlotOf(operators []bool) bool {
	for index := range r.slots {
		if operators[r.slots[index].operator] {
			return true
		}
	}
	return false
}

func (t *Tracker) replaceSlots(roster *Roster, target int, auditors []int, now time.Time) {
	r := &t.records[target]
	slots := make([]auditorSlot, 0, len(auditors)+2)
	for _, auditor := range auditors {
		s := auditorSlot{auditor: auditor, operator: roster.findOperator(auditor), joinedAt: now}
		if position := r.findSlot(auditor); position >= 0 {
			s = r.slots[position]
			if !s.isCurrent() {
				s.joinedAt, s.leftAt = now, time.Time{}
			}
		} else if verdict := t.records[auditor].latest.FindVerdict(target); verdict != nil {
			s.recordVerdict(verdict, t.records[auditor].latest.Time())
		}
		slots = append(slots, s)
	}
	for _, s := range r.slots {
		isExcluded := t.records[s.auditor].hasEvidence || t.members.Servers[s.auditor].State == membership.ServerExcluded
		if !slices.Contains(auditors, s.auditor) && !isExcluded && len(slots) < maxSlotCount {
			if s.isCurrent() {
				s.leftAt = now
			}
			slots = append(slots, s)
		}
	}
	r.slots, r.reviewAt = slots, time.Time{}
}
