package history

import (
	"slices"
	"strings"
)

const (
	// cheatDetectionTime is over twice the slowest documented rule: 2.5 minutes of false verdicts,
	// and then the 90 s for which a pass counts.
	cheatDetectionTime = 10 * minute
	// outsourceKind is detected statistically, with the target outsourceDetectionTime.
	outsourceKind          = "outsource"
	outsourceDetectionTime = 15 * minute
	// maxVerifiedPercent is the documented share of auditor groups with a Byzantine majority, if a
	// fifth of the operators are Byzantine.
	maxVerifiedPercent = 3
	// falseRepairKind is documented as unverified for falseRepairPenalty after each false report.
	falseRepairKind    = "false-repair"
	falseRepairPenalty = 10 * minute
	// rejectedReceiptKind has no receipt in a certified change, so the mesh has nothing to judge.
	rejectedReceiptKind = "receipt-failing-spot-check"
	// unclaimedReceiptKind retracts what it lacks, so it passes again after an audit loss, until its
	// auditors have asked for a receipted file. unclaimedReceiptDelay allows one such return: the loss
	// delay and the grace period of a receipt, of 1 minute each, and one pass lifetime after each.
	unclaimedReceiptKind  = "receipt-without-claiming"
	unclaimedReceiptDelay = 2 * (minute + passLifetime)
	passLifetime          = 90 * second
)

var (
	// conductKinds pass their audits, so a failed audit is no detection of them.
	conductKinds = []string{
		"false-accusation", "collude", "forged-evidence", "replayed-evidence", "cross-archive-evidence", "invalid-challenges", "flood", "withhold-gossip",
	}
	// opportunisticKinds can cheat only in a vote, a proposal, a receipt or a repair, which the record does not show.
	opportunisticKinds = []string{"equivocate-vote", "split-proposal", "receipt-without-storing", unclaimedReceiptKind, falseRepairKind}
)

// checkCheat checks I2 for one cheat: it is detected in time, and is not verified afterwards.
func (c *checker) checkCheat(server int, fault *Event) {
	kind := fault.Fault.Detail
	if kind == rejectedReceiptKind {
		return
	}
	detectionTime := c.findDetectionTime(server, fault)
	countingTime, endTime := detectionTime+exclusionDeadline, fault.End
	if kind == falseRepairKind {
		endTime = min(endTime, detectionTime+c.scaleInterval(falseRepairPenalty)-exclusionDeadline)
	}
	if kind == unclaimedReceiptKind {
		countingTime += c.scaleInterval(unclaimedReceiptDelay)
		if index := slices.IndexFunc(c.views, func(event *Event) bool {
			return event.End >= detectionTime && event.View.Causes[server] == "false_receipt" && !c.mayHaveTimedOut(server, fault, event)
		}); index >= 0 {
			countingTime = min(countingTime, c.views[index].End+exclusionDeadline)
		}
	}
	detectionDeadline := cheatDetectionTime
	if kind == outsourceKind {
		detectionDeadline = outsourceDetectionTime
	}
	// P6 sets the deadline for a cheat that drops files.
	if !strings.HasPrefix(kind, "drop-") && !slices.Contains(opportunisticKinds, kind) {
		countingTime = min(countingTime, fault.Start+c.scaleInterval(detectionDeadline)+exclusionDeadline)
	}
	var firstVerified *Event
	viewCount, verifiedCount := 0, 0
	for _, event := range c.views {
		if event.Start < countingTime || event.End > endTime || !c.isUp(event.View.Observer, event.Start-exclusionDeadline, event.End) {
			continue
		}
		viewCount++
		if event.View.States[server] == StateVerified {
			verifiedCount++
			if firstVerified == nil {
				firstVerified = event
			}
		}
	}
	switch {
	case 100*verifiedCount > maxVerifiedPercent*viewCount:
		c.reportViolation(PromiseCheats, firstVerified, "%s runs as %s and is verified in %d of %d views, expected at most %d%%",
			c.getName(server), kind, verifiedCount, viewCount, maxVerifiedPercent)
	case detectionTime < endOfTime || viewCount > 0:
		c.report.addCase(PromiseCheats)
	default:
		c.report.Verdicts[PromiseCheats].UndecidedCount++
	}
}

// findDetectionTime returns when an observer first showed the cheat as excluded or as failing, or
// endOfTime. It ignores a failed audit that an honest server could have had too.
func (c *checker) findDetectionTime(server int, fault *Event) Millis {
	isConductKind := slices.Contains(conductKinds, fault.Fault.Detail)
	for _, event := range c.views {
		state := event.View.States[server]
		isFailing := state == StateFailedAudit && !isConductKind && !c.mayHaveTimedOut(server, fault, event)
		if overlapsInterval(fault, event.End, event.End) && (state == StateExcluded || state == StateProtocolViolation || isFailing) {
			return event.End
		}
	}
	return endOfTime
}

// mayHaveTimedOut reports whether a failed audit of server in view can be a timeout from the last pass
// lifetime: the server was down or restarted, as it does when it becomes a cheat, or was cut off from
// its auditors. Inside a declared partition, its own side has only the verdicts of auditors that reach it.
func (c *checker) mayHaveTimedOut(server int, fault, view *Event) bool {
	from, observer := view.Start-c.scaleInterval(passLifetime), view.View.Observer
	cause := view.View.Causes[server]
	hasRecentlyEnded := func(partition *Event) bool { return partition.End >= from && partition.End < view.End }
	switch {
	case from < fault.Start || c.hasFault(server, from, view.End, FaultDown):
		return true
	case (cause == "" || isTimeoutCause(cause)) && slices.ContainsFunc(c.partitions, hasRecentlyEnded):
		return true
	case slices.ContainsFunc(c.partitions, func(partition *Event) bool { return overlapsInterval(partition, view.End, view.End) }):
		return c.findSide(server, view.End) != c.findSide(observer, view.End)
	default:
		return c.mayBePartitioned(observer, from, view.End)
	}
}

// isTimeoutCause reports whether an unanswered request suffices for a failed audit with cause.
func isTimeoutCause(cause string) bool { return cause == "open_challenge" || cause == "public_read" }
