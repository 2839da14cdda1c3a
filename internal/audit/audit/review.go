package audit

import (
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

var causeByOutcome = map[attestation.Outcome]Cause{
	0:                                    CauseAwaitingAudit,
	attestation.OutcomeOpen:              CauseOpenChallenge,
	attestation.OutcomePublicRead:        CausePublicRead,
	attestation.OutcomeLoss:              CauseLoss,
	attestation.OutcomeDuplicate:         CauseDuplicate,
	attestation.OutcomeFalseProgress:     CauseFalseProgress,
	attestation.OutcomeProtocolViolation: CauseProtocolViolation,
	attestation.OutcomeWithholding:       CauseWithholding,
	attestation.OutcomeFalseVerdicts:     CauseFalseVerdicts,
	attestation.OutcomeFalseReceipt:      CauseFalseReceipt,
	attestation.OutcomeOutsourcing:       CauseOutsourcing,
}

// reviewServer replaces the status of one server and schedules its next review.
func (t *Tracker) reviewServer(index int, buffer []*auditorSlot, now time.Time) {
	r, server := &t.records[index], &t.members.Servers[index]
	r.claims.pruneBefore(now.Add(-t.policy.PassLifetime))
	r.slots = slices.DeleteFunc(r.slots, func(s auditorSlot) bool {
		return !s.isCurrent() && now.Sub(s.leftAt).Abs() >= t.policy.PassLifetime
	})
	votes := r.countVerdicts(buffer, now, &t.policy)
	t.advanceRequiredEpoch(r, now)
	cause := t.findCause(r, server, &votes, now)
	explanation := explanations[cause]
	status := &ServerStatus{
		Index: index, Key: server.Key, OperatorIndex: server.OperatorIndex, PassCount: len(votes.passes), AuditorCount: votes.voteCount,
		State: explanation.state, Cause: cause, Reason: explanation.reason, Remedy: explanation.remedy, Link: r.link, Measured: r.measured,
	}
	status.mergedOffset = t.holderOperators[server.OperatorIndex] - server.OperatorIndex
	status.auditingOffset = t.roster.findOperator(index) - server.OperatorIndex
	if latest := r.latest; latest != nil {
		status.PublicURL, status.AttestedAt, status.Epoch = latest.PublicURL, latest.Time(), latest.Epoch
		if status.State == Verified || status.State == Unverified {
			status.Claimed, status.Repairs, status.Full, status.Draining = latest.Inventory, latest.Repairs, latest.Full, latest.Draining
			status.ShardFlags, status.Budget = latest.ShardFlags, latest.Budget
		}
	}
	if status.State == Verified {
		status.Audited, status.auditedClaims = r.computeAudited(&votes, t.countLaggingPasses(votes.passes), t.policy.ShardBits)
		// A valid attestation may name shards past the policy's, which pass every audit since they have no files.
		status.Audited.Shards = t.allShards.Intersect(status.Audited.Shards)
	}
	if status.State == Verified {
		r.priorUnverified = 0
	}
	status.PriorUnverified, status.MayBeEarlier = r.priorUnverified, !t.reach.hasAllVerdicts(now, t.policy.PassLifetime)
	status.inheritTimes(r.status, votes.passes, t.reach.since, now)
	r.status, r.reviewAt = status, t.findNextReview(r, now)
	r.hasCurrentMajority = status.State == Verified && 2*votes.currentPassCount > r.countCurrentSlots()
}

func (r *record) countCurrentSlots() int {
	count := 0
	for count < len(r.slots) && r.slots[count].isCurrent() {
		count++
	}
	return count
}

func (t *Tracker) isDuplicated(r *record, now time.Time) bool {
	return isWithin(now, r.incarnations.overlapsAt, t.policy.PassLifetime, &t.policy)
}

func (t *Tracker) isOnline(r *record, now time.Time) bool {
	return r.latest != nil && isWithin(now, r.latest.Time(), computeOfflineAge(&t.policy), &t.policy)
}

func (t *Tracker) isBehind(r *record) bool {
	return precedesRecovery(r.latest, t.members) || (r.latest.Epoch < r.requiredEpoch && r.latest.Time().Sub(r.requiredAt) > t.policy.PassLifetime)
}

// precedesRecovery reports whether statement is of a generation that the last recovery of members has ended. Its signer cannot audit.
func precedesRecovery(statement *attestation.Statement, members *membership.Membership) bool {
	count := len(members.BaseEpochs)
	return count > 0 && membership.GetGeneration(statement.Epoch) <= membership.GetGeneration(members.BaseEpochs[count-1])
}

// findMajorityEpoch returns the newest epoch that most current auditors of r have attested, or 0 if it has none.
func (t *Tracker) findMajorityEpoch(r *record) uint64 {
	epochs := make([]uint64, 0, maxSlotCount)
	for index := range r.countCurrentSlots() {
		if latest := t.records[r.slots[index].auditor].latest; latest != nil {
			epochs = append(epochs, latest.Epoch)
		}
	}
	if len(epochs) == 0 {
		return 0
	}
	slices.Sort(epochs)
	return epochs[(len(epochs)-1)/2]
}

// advanceRequiredEpoch sets the next epoch that an online server must attest within one pass lifetime,
// once it has attested the previous one. That is never above the epoch of most of its auditors.
func (t *Tracker) advanceRequiredEpoch(r *record, now time.Time) {
	if !t.isOnline(r, now) {
		r.requiredEpoch = 0
		return
	}
	majorityEpoch := t.findMajorityEpoch(r)
	if r.latest.Epoch >= r.requiredEpoch {
		r.requiredEpoch, r.requiredAt = majorityEpoch, now
	}
	r.requiredEpoch = min(r.requiredEpoch, majorityEpoch)
}

func (t *Tracker) findCause(r *record, server *membership.Server, votes *tally, now time.Time) Cause {
	switch {
	case r.hasEvidence || server.State == membership.ServerExcluded:
		return CauseEvidence
	case server.State == membership.ServerRemoved:
		return CauseRemoved
	case r.latest == nil:
		return CauseNeverAttested
	case !t.isOnline(r, now) && r.latest.Time().After(now):
		return CauseClockAhead
	case !t.isOnline(r, now):
		return CauseOffline
	case t.isDuplicated(r, now):
		return CauseDuplicate
	case isWithin(now, r.conflictAt, t.policy.PassLifetime, &t.policy):
		return CauseVoteConflict
	case t.isBehind(r):
		return CauseBehind
	case r.loss.IsDelaying(now) || r.latest.Scrubbing:
		return CauseLoss
	case r.countCurrentSlots() == 0:
		return CauseNoAuditors
	case !votes.isMajority():
		return causeByOutcome[votes.failure]
	case t.members.StoringOperatorCount() <= 1:
		return CauseSelfAudited
	}
	return CausePassing
}

// findNextReview returns the first future time at which something that the status depends on expires.
func (t *Tracker) findNextReview(r *record, now time.Time) time.Time {
	next := now.Add(t.policy.AttestationInterval)
	consider := func(at time.Time, lifetime time.Duration) {
		if at.IsZero() {
			return
		}
		if expiry := at.Add(lifetime); expiry.After(now) && expiry.Before(next) {
			next = expiry
		}
	}
	if r.latest != nil {
		consider(r.latest.Time(), computeReplacementAge(&t.policy))
		consider(r.latest.Time(), computeOfflineAge(&t.policy))
	}
	consider(r.incarnations.overlapsAt, t.policy.PassLifetime)
	consider(r.conflictAt, t.policy.PassLifetime)
	consider(r.loss.At, r.loss.Delay)
	for index := range r.slots {
		consider(r.slots[index].verdictAt, t.policy.PassLifetime)
		consider(r.slots[index].joinedAt, computeHandoverPeriod(&t.policy))
	}
	return next
}

// inheritTimes takes no VerifiedSince from before reachSince.
func (s *ServerStatus) inheritTimes(previous *ServerStatus, passes []*auditorSlot, reachSince, now time.Time) {
	since := now
	if previous != nil {
		s.LastPassAt = previous.LastPassAt
		inherited := previous.UnverifiedSince
		if s.State == Verified {
			inherited = previous.VerifiedSince
		}
		if !inherited.IsZero() && !inherited.After(now) && (s.State != Verified || !inherited.Before(reachSince)) {
			since, s.MayBeEarlier = inherited, previous.MayBeEarlier
		}
	}
	if s.State == Verified {
		s.VerifiedSince = since
	} else {
		s.UnverifiedSince = since
	}
	for index, pass := range passes {
		if index == 0 || pass.verdictAt.After(s.LastPassAt) {
			s.LastPassAt = pass.verdictAt
		}
	}
}

// isEquivalent reports whether two statuses of one server belong to the same [Snapshot.Generation].
func isEquivalent(a, b *ServerStatus) bool {
	return a != nil && a.State == b.State && a.Link == b.Link && a.PublicURL == b.PublicURL && a.Full == b.Full && a.Draining == b.Draining && a.ShardFlags == b.ShardFlags &&
		a.Claimed.Epoch == b.Claimed.Epoch && a.Audited.Epoch == b.Audited.Epoch &&
		a.Claimed.HasSameClaim(&b.Claimed) && a.Audited.HasSameClaim(&b.Audited) &&
		slices.EqualFunc(a.auditedClaims, b.auditedClaims, func(a, b auditedClaim) bool { return a.digest == b.digest }) && slices.Equal(a.Repairs, b.Repairs)
}
