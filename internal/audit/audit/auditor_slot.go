package audit

import (
	"cmp"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// maxSlotCount bounds the current and former auditors that are remembered for one server.
const maxSlotCount = 32

// auditorSlot is one current or former auditor of a server, with its latest verdict. The verdict stays
// until it expires, even if the auditor restarts and its next attestation omits it.
type auditorSlot struct {
	auditor, operator int
	// joinedAt and leftAt bound the assignment as this node saw it. leftAt is zero while it lasts.
	joinedAt, leftAt time.Time

	outcome   attestation.Outcome
	verdictAt time.Time
	epoch     uint64
	digest    attestation.ClaimDigest
	// sampled and sampledEpoch are the inventory of the latest pass whose claim this node has seen.
	sampled      *claim
	sampledEpoch uint64
}

func (s *auditorSlot) isCurrent() bool { return s.leftAt.IsZero() }

func (s *auditorSlot) recordVerdict(verdict *attestation.Verdict, attestedAt time.Time) {
	s.outcome, s.epoch, s.digest = verdict.Outcome, verdict.Epoch, verdict.Claim
	s.verdictAt = attestedAt.Add(-time.Duration(verdict.AgeMillis) * time.Millisecond)
	if s.outcome != attestation.OutcomePass {
		s.sampled = nil
	}
}

// tally is the count of one server's verdicts.
type tally struct {
	passes []*auditorSlot
	// voteCount is the number of auditors that count, and currentPassCount the passes among them
	// that come from current auditors.
	voteCount, currentPassCount int
	// failure is the most reported failing outcome, or zero if too few report it.
	failure attestation.Outcome
}

func (t *tally) isMajority() bool { return 2*len(t.passes) > t.voteCount }

// readOutcome returns the slot's outcome, or zero if it has expired or predates a loss.
func (r *record) readOutcome(s *auditorSlot, now time.Time, policy *membership.Policy) attestation.Outcome {
	if !isWithin(now, s.verdictAt, policy.PassLifetime, policy) {
		return 0
	}
	// Half of the delay absorbs the difference between the times at which nodes learned of the loss.
	if s.outcome == attestation.OutcomePass && s.verdictAt.Before(r.loss.At.Add(r.loss.Delay/2)) {
		return attestation.OutcomeLoss
	}
	return s.outcome
}

// countVerdicts counts one vote for each current auditor. A former auditor of a different operator
// substitutes for one that has not reported, so that a handover leaves no gap.
func (r *record) countVerdicts(buffer []*auditorSlot, now time.Time, policy *membership.Policy) tally {
	result := tally{passes: buffer[:0]}
	var failureCounts [attestation.MaxOutcome + 1]int
	operators := make([]int, 0, maxSlotCount)
	count := func(s *auditorSlot, outcome attestation.Outcome) {
		operators = append(operators, s.operator)
		if outcome == attestation.OutcomePass {
			result.passes = append(result.passes, s)
			return
		}
		failureCounts[outcome]++
		if failureCounts[outcome] > failureCounts[result.failure] {
			result.failure = outcome
		}
	}
	wasVerified := r.status != nil && r.status.State == Verified
	silentCount, handoverCount := 0, 0
	for index := range r.slots { // Current slots come first, then the most recently left.
		s := &r.slots[index]
		outcome := r.readOutcome(s, now, policy)
		switch {
		case !s.isCurrent():
			switch {
			case outcome == 0 || slices.Contains(operators, s.operator):
			case silentCount > 0:
				count(s, outcome)
				silentCount--
			case handoverCount > 0 && outcome == attestation.OutcomePass:
				count(s, outcome)
				handoverCount--
			}
		case outcome == attestation.OutcomePass:
			count(s, outcome)
			result.currentPassCount++
		case wasVerified && now.Sub(s.joinedAt).Abs() < computeHandoverPeriod(policy):
			// An auditor that returns from the other side of a partition brings a failure from before it healed.
			handoverCount++
		case outcome == 0:
			silentCount++
		default:
			count(s, outcome)
		}
	}
	if !IsCorroborated(failureCounts[result.failure], r.countCurrentSlots()) {
		result.failure = 0
	}
	result.voteCount = len(operators) + silentCount
	return result
}

// computeAudited returns the part of the latest inventory that a majority has sampled. laggingCount auditors
// cannot sample newer epochs. If the others are no majority, an epoch counts once all of them have sampled it.
// It also returns the claims of which that part is the intersection, if one of them has a gap.
func (r *record) computeAudited(votes *tally, laggingCount, shardBits int) (attestation.Inventory, []auditedClaim) {
	sampled := make([]*auditorSlot, 0, maxSlotCount)
	for _, s := range votes.passes {
		if found := r.claims.find(s.digest); found != nil {
			s.sampled, s.sampledEpoch = found, s.epoch
		}
		if s.sampled != nil {
			sampled = append(sampled, s)
		}
	}
	if len(sampled) <= votes.voteCount/2 {
		return attestation.Inventory{}, nil
	}
	fullMajority := r.countCurrentSlots()/2 + 1
	majority := min(len(sampled), fullMajority)
	// Epochs and claims are ranked apart, so that a minority of auditors can hold back neither.
	slices.SortFunc(sampled, func(a, b *auditorSlot) int { return cmp.Compare(b.sampledEpoch, a.sampledEpoch) })
	epochQuorum := min(majority, max(1, r.countCurrentSlots()-laggingCount))
	epoch := min(sampled[epochQuorum-1].sampledEpoch, r.latest.Inventory.Epoch)
	slices.SortFunc(sampled, func(a, b *auditorSlot) int { return cmp.Compare(b.sampled.order, a.sampled.order) })
	audited := r.intersectClaims(sampled[:majority], shardBits)
	audited.Epoch = epoch
	var claims []auditedClaim
	if !audited.Incomplete.IsEmpty() {
		claims = copyAuditedClaims(r.intersection.claims)
	}
	if majority < fullMajority {
		// A handover keeps a server verified with fewer votes, but makes no new claim count.
		return audited.Intersect(&r.status.Audited, shardBits), appendEarlierClaims(claims, r.status)
	}
	return audited, claims
}

// intersection is what several claims of one server all cover.
type intersection struct {
	claims    []*claim
	inventory attestation.Inventory
}

// intersectClaims returns what the latest claim and those that the slots sampled all cover. The
// slots are in descending order of claim. Most reviews find the claims of the previous one.
func (r *record) intersectClaims(slots []*auditorSlot, shardBits int) attestation.Inventory {
	claims := append(make([]*claim, 0, maxSlotCount+1), r.claims[len(r.claims)-1])
	for _, s := range slots {
		claims = append(claims, s.sampled)
	}
	claims = slices.Compact(claims)
	if !slices.Equal(claims, r.intersection.claims) {
		r.intersection = intersection{slices.Clone(claims), claims[0].inventory}
		for _, older := range claims[1:] {
			r.intersection.inventory = r.intersection.inventory.Intersect(&older.inventory, shardBits)
		}
	}
	return r.intersection.inventory
}
