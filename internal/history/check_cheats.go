package history

import (
	"slices"
	"strings"
)

const (
	// cheatDetectionTime is over twice the slowest documented rule: 2.5 minutes of false verdicts,
	// and then the 90 s for which a pass counts.
	cheatDetectionTime = 10 * minute
	// maxVerifiedPercent is the documented share of auditor groups with a Byzantine majority, if a
	// fifth of the operators are Byzantine.
	maxVerifiedPercent = 3
	// intermittentKind is documented as unverified only while it reports a repair.
	intermittentKind = "false-repair"
)

var (
	// conductKinds pass their audits, so a failed audit is no detection of them.
	conductKinds = []string{
		"false-accusation", "collude", "forged-evidence", "replayed-evidence", "cross-archive-evidence", "invalid-challenges", "flood", "withhold-gossip",
	}
	// opportunisticKinds can cheat only in a vote, a proposal or a receipt, which the record does not show.
	opportunisticKinds = []string{"equivocate-vote", "split-proposal", "receipt-without-storing", "receipt-without-claiming"}
)

// checkCheat checks I2 for one cheat: it is detected in time, and is not verified afterwards.
func (c *checker) checkCheat(server int, fault *Event) {
	kind := fault.Fault.Detail
	if kind == intermittentKind {
		return
	}
	countingTime := c.findDetectionTime(server, fault) + exclusionDeadline
	isDetected := countingTime < endOfTime
	// P6 sets the deadline for a cheat that drops files.
	if !strings.HasPrefix(kind, "drop-") && !slices.Contains(opportunisticKinds, kind) {
		countingTime = min(countingTime, fault.Start+c.scaleInterval(cheatDetectionTime)+exclusionDeadline)
	}
	var firstVerified *Event
	viewCount, verifiedCount := 0, 0
	for _, event := range c.views {
		if event.Start < countingTime || event.End > fault.End || !c.isUp(event.View.Observer, event.Start-exclusionDeadline, event.End) {
			continue
		}
		if viewCount++; event.View.States[server] == StateVerified {
			if verifiedCount++; firstVerified == nil {
				firstVerified = event
			}
		}
	}
	switch {
	case 100*verifiedCount > maxVerifiedPercent*viewCount:
		c.reportViolation(PromiseCheats, firstVerified, "%s runs as %s and is verified in %d of %d views, expected at most %d%%",
			c.getName(server), kind, verifiedCount, viewCount, maxVerifiedPercent)
	case isDetected || viewCount > 0:
		c.report.addCase(PromiseCheats)
	default:
		c.report.Verdicts[PromiseCheats].UndecidedCount++
	}
}

// findDetectionTime returns when an observer first showed the cheat as excluded or as failing, or
// endOfTime. It ignores failed audits for one pass lifetime: a cheat starts with a restart, which
// can leave a challenge open.
func (c *checker) findDetectionTime(server int, fault *Event) Millis {
	isConductKind := slices.Contains(conductKinds, fault.Fault.Detail)
	for _, event := range c.views {
		state := event.View.States[server]
		isFailing := state == StateFailedAudit && !isConductKind && event.Start >= fault.Start+c.scaleInterval(90*second)
		if overlapsInterval(fault, event.End, event.End) && (state == StateExcluded || state == StateMisconduct || isFailing) {
			return event.End
		}
	}
	return endOfTime
}
