package audit

import (
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Bounds on what a node remembers about one server.
const (
	maxClaimCount       = 8
	maxIncarnationCount = 4
	// maxLossDoublings caps the delay after a loss at 1,024 times the policy's LossDelay.
	maxLossDoublings = 10
	// lossMemoryFactor times LossDelay (a day by default) without a loss resets the delay.
	lossMemoryFactor = 1440
)

// claim is the shards and missing IDs of one or more consecutive attestations.
type claim struct {
	inventory attestation.Inventory
	digest    attestation.ClaimDigest
	// order is higher for a newer claim of the same server.
	order      uint64
	replacedAt time.Time
	// unpaged is the claim without its pages, which an auditor samples if it could not fetch one.
	// Its order is 0, so it counts only if too few auditors have sampled more. It is nil without pages.
	unpaged *claim
}

// claimHistory holds a server's recent claims, oldest first, so that a pass can be matched with
// the claim that it sampled.
type claimHistory []*claim

func (h *claimHistory) add(inventory *attestation.Inventory, now time.Time) {
	next := &claim{inventory: *inventory, order: 1}
	if len(*h) > 0 {
		last := (*h)[len(*h)-1]
		if last.inventory.HasSameClaim(inventory) {
			last.inventory.Epoch = inventory.Epoch
			return
		}
		last.replacedAt, next.order = now, last.order+1
	}
	next.digest = inventory.Digest()
	if inventory.PageRoot != (signing.Hash{}) {
		next.unpaged = &claim{inventory: *inventory}
		next.unpaged.inventory.PageRoot = signing.Hash{}
		next.unpaged.digest = next.unpaged.inventory.Digest()
	}
	*h = append(slices.Delete(*h, 0, max(len(*h)+1-maxClaimCount, 0)), next)
}

func (h *claimHistory) pruneBefore(cutoff time.Time) {
	for len(*h) > 1 && (*h)[0].replacedAt.Before(cutoff) {
		*h = slices.Delete(*h, 0, 1)
	}
}

func (h claimHistory) find(digest attestation.ClaimDigest) *claim {
	for _, c := range slices.Backward(h) {
		if c.digest == digest {
			return c
		}
		if c.unpaged != nil && c.unpaged.digest == digest {
			return c.unpaged
		}
	}
	return nil
}

// incarnationSpan is the first and the last attestation seen from one incarnation.
type incarnationSpan struct {
	incarnation                 signing.Incarnation
	firstSequence, lastSequence uint64
	firstAt, lastAt             time.Time
}

// incarnationHistory tells two live incarnations from a restart.
type incarnationHistory struct {
	spans []incarnationSpan
	// reversals are the arrival times of the last attestations that came from another incarnation
	// than the latest one and did not succeed it, unless a restart explains them.
	reversals  [3]time.Time
	overlapsAt time.Time
}

// add records statement, where latest is the server's highest sequence so far, or nil.
func (h *incarnationHistory) add(statement, latest *attestation.Statement, now time.Time, policy *membership.Policy) {
	at := statement.Time()
	index := slices.IndexFunc(h.spans, func(span incarnationSpan) bool { return span.incarnation == statement.Incarnation })
	isKnown := index >= 0
	if !isKnown {
		h.spans = append(slices.Delete(h.spans, 0, max(len(h.spans)+1-maxIncarnationCount, 0)),
			incarnationSpan{incarnation: statement.Incarnation, firstSequence: statement.Sequence, firstAt: at})
		index = len(h.spans) - 1
	} else if statement.Sequence <= h.spans[index].lastSequence {
		return
	}
	span := &h.spans[index]
	span.lastSequence, span.lastAt = statement.Sequence, at
	if !isWithin(now, at, policy.PassLifetime, policy) {
		return // Old attestations can be replayed by anyone, and say nothing about the present.
	}
	for _, other := range h.spans {
		startedLater := other.firstSequence >= span.firstSequence && !other.firstAt.Before(span.firstAt)
		if other.incarnation != span.incarnation && startedLater && at.After(other.firstAt) && at.Sub(other.lastAt) < computeOfflineAge(policy) {
			h.overlapsAt = now
		}
	}
	// Times and sequences are the signer's own choice, so the order of arrival counts as well.
	if latest != nil && latest.Incarnation != statement.Incarnation && (isKnown || statement.Sequence <= latest.Sequence) &&
		!h.isRestart(span, latest.Incarnation) {
		h.reversals = [3]time.Time{h.reversals[1], h.reversals[2], now}
		if now.Sub(h.reversals[0]).Abs() < policy.PassLifetime {
			h.overlapsAt = now
		}
	}
}

// isRestart reports whether one of span and the other incarnation ended before the other began. A new
// process reuses each sequence that was in transit at the crash, or on the other side of a partition.
func (h *incarnationHistory) isRestart(span *incarnationSpan, other signing.Incarnation) bool {
	return slices.ContainsFunc(h.spans, func(candidate incarnationSpan) bool {
		return candidate.incarnation == other && (span.lastAt.Before(candidate.firstAt) || candidate.lastAt.Before(span.firstAt))
	})
}

// LossRecord counts a server's audit losses. The zero value has none.
type LossRecord struct {
	Count int
	// At is the time of the latest loss. No pass counts until At plus Delay.
	At    time.Time
	Delay time.Duration
}

// NewLossRecord returns the record of count losses, of which the latest was at the given time.
func NewLossRecord(count int, at time.Time, policy *membership.Policy) LossRecord {
	if count <= 0 {
		return LossRecord{}
	}
	return LossRecord{Count: count, At: at, Delay: policy.LossDelay << min(count-1, maxLossDoublings)}
}

// Add records a loss and doubles the delay. A loss during the delay is part of the previous one.
func (l *LossRecord) Add(now time.Time, policy *membership.Policy) {
	if l.IsDelaying(now) {
		return
	}
	if now.Sub(l.At)-l.Delay > lossMemoryFactor*policy.LossDelay {
		l.Count = 0
	}
	*l = NewLossRecord(l.Count+1, now, policy)
}

// IsDelaying reports whether the delay of the latest loss includes now.
func (l *LossRecord) IsDelaying(now time.Time) bool {
	return l.Count > 0 && now.Sub(l.At).Abs() < l.Delay
}
