package history

import "fmt"

// CheatResult describes how the observers judged one cheat, without the allowances of [PromiseCheats].
type CheatResult struct {
	Server   string `json:"server"`
	Kind     string `json:"kind"`
	Duration Millis `json:"duration_ms"`
	// DetectionDelay ends at the first exclusion, failed audit or verdict on conduct. It is -1 if there is none.
	DetectionDelay Millis `json:"detection_delay_ms"`
	// VerifiedPercent is the share of the views after the detection that show the cheat as verified.
	VerifiedPercent float64 `json:"verified_percent"`
	// LastState is a letter of [View.States].
	LastState string `json:"last_state"`
}

func (r CheatResult) String() string {
	detection := "not detected"
	if r.DetectionDelay >= 0 {
		detection = fmt.Sprintf("detected after %d s, then verified in %.1f%% of the views", r.DetectionDelay/second, r.VerifiedPercent)
	}
	return fmt.Sprintf("%s ran as %s for %d s: %s; last state %s", r.Server, r.Kind, r.Duration/second, detection, r.LastState)
}

// checkConduct checks that no honest server is unverified for its conduct, and measures and judges each cheat.
func (c *checker) checkConduct() {
	for _, event := range c.views {
		c.report.addCase(PromiseConduct)
		for server, state := range []byte(event.View.States) {
			if state == StateProtocolViolation && c.isHonest(server, event.End) {
				c.reportViolation(PromiseConduct, event, "%s shows the honest server %s as unverified for its conduct", c.getName(event.View.Observer), c.getName(server))
			}
		}
	}
	for server, faults := range c.faults {
		var first *Event // Each of several recorders reports the same cheat.
		for _, event := range faults {
			if event.Fault.Kind == FaultCheat && event.Fault.Detail != "" && (first == nil || event.Start < first.Start) {
				first = event
			}
		}
		if first != nil {
			c.report.Cheats = append(c.report.Cheats, c.measureCheat(server, first))
			c.checkCheat(server, first)
		}
	}
}

func (c *checker) measureCheat(server int, fault *Event) CheatResult {
	result := CheatResult{Server: c.getName(server), Kind: fault.Fault.Detail, Duration: min(fault.End, c.end) - fault.Start, DetectionDelay: -1}
	viewCount, verifiedCount := 0, 0
	for _, event := range c.views {
		if !overlapsInterval(fault, event.End, event.End) {
			continue
		}
		state := event.View.States[server]
		result.LastState = string(state)
		if result.DetectionDelay >= 0 {
			viewCount++
			if state == StateVerified {
				verifiedCount++
			}
		} else if state == StateExcluded || state == StateFailedAudit || state == StateProtocolViolation {
			result.DetectionDelay = event.End - fault.Start
		}
	}
	result.VerifiedPercent = 100 * float64(verifiedCount) / float64(max(1, viewCount))
	return result
}
