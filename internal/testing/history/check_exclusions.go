package history

import (
	"slices"
	"strings"
)

// isLocalImpairment reports whether event is an impairment that leaves a server's link intact. P1 holds
// for such a server: it needs a minimum bandwidth, and neither a fast disk nor a right clock.
func isLocalImpairment(event *Event) bool {
	fault := event.Fault
	return fault != nil && fault.Kind == FaultImpaired && slices.Contains([]string{"slow-disk", "clock-ahead", "clock-behind"}, fault.Detail)
}

// checkExclusions checks P1: by identity on the observers, and by count on every server.
func (c *checker) checkExclusions() {
	// sightings holds, for each accused server, when each observer first knew of the evidence.
	sightings, hasEvidence := map[int]map[int]Millis{}, map[int]bool{}
	addSighting := func(accused, observer int, time Millis) {
		if sightings[accused] == nil {
			sightings[accused] = map[int]Millis{}
		}
		if previous, ok := sightings[accused][observer]; !ok || time < previous {
			sightings[accused][observer] = time
		}
	}
	for _, event := range c.events {
		found := event.Evidence
		if found == nil || !c.isHonest(found.Observer, event.End) {
			continue
		}
		if found.Error != "" {
			c.reportViolation(PromiseEvidence, event, "%s serves invalid evidence against %s: %s", c.getName(found.Observer), c.getName(found.Accused), found.Error)
			continue
		}
		hasEvidence[found.Accused] = true
		addSighting(found.Accused, found.Observer, event.End)
	}
	isExcluded := map[int]bool{}
	for _, event := range c.views {
		for accused, state := range []byte(event.View.States) {
			if state != StateExcluded {
				continue
			}
			addSighting(accused, event.View.Observer, event.End)
			if !isExcluded[accused] {
				isExcluded[accused] = true
				c.checkJustification(event, accused, hasEvidence[accused])
			}
		}
	}
	c.report.ExcludedCount = len(isExcluded)
	for _, event := range c.views {
		for accused, holders := range sightings {
			for holder, time := range holders {
				if from := event.Start - exclusionDeadline; event.View.States[accused] != StateExcluded && time <= from && c.areConnected(holder, event.View.Observer, from, event.End) {
					c.reportViolation(PromiseExclusion, event, "%s has not excluded %s, whose evidence %s has held for %d s",
						c.getName(event.View.Observer), c.getName(accused), c.getName(holder), (event.Start-time)/second)
					break
				}
			}
		}
	}
	c.checkExcludedCounts()
}

func (c *checker) checkJustification(event *Event, accused int, hasEvidence bool) {
	observer := c.getName(event.View.Observer)
	switch {
	case c.isHonest(accused, event.End):
		c.report.FalseExclusionCount++
		c.reportViolation(PromiseEvidence, event, "%s excluded the honest server %s", observer, c.getName(accused))
	case hasEvidence:
		c.report.addCase(PromiseEvidence)
	case c.end-event.End < c.getMaxGap():
		c.report.Verdicts[PromiseEvidence].UndecidedCount++
	default:
		c.reportViolation(PromiseEvidence, event, "%s excluded %s, and no observer serves valid evidence", observer, c.getName(accused))
	}
}

// checkExcludedCounts checks that no server counts more exclusions than there are cheats, or fewer
// than a connected server counted one deadline earlier.
func (c *checker) checkExcludedCounts() {
	// leaders holds, for each side, the servers whose answer raised that side's highest count.
	type leader struct {
		server int
		*Event
	}
	leaders, highestCount := map[string][]leader{}, c.advances[0].Status.ExcludedCount
	for _, event := range c.statuses {
		count, cheatCount := event.Status.ExcludedCount, 0
		for server := range c.cheatTimes {
			if !c.isHonest(server, event.End) {
				cheatCount++
			}
		}
		for _, server := range event.Status.Servers {
			if !c.isHonest(server, event.End) {
				continue
			}
			if count > cheatCount {
				c.reportViolation(PromiseEvidence, event, "%s has excluded %d servers, and only %d have cheated", c.getName(server), count, cheatCount)
			}
			from, side := event.Start-exclusionDeadline, c.findSide(server, event.End)
			if index := slices.IndexFunc(leaders[side], func(other leader) bool {
				return other.Status.ExcludedCount > count && other.End <= from && c.areConnected(other.server, server, from, event.End)
			}); index >= 0 {
				other := leaders[side][index]
				c.reportViolation(PromiseExclusion, event, "%s has excluded %d servers, and %s had excluded %d %d s earlier",
					c.getName(server), count, c.getName(other.server), other.Status.ExcludedCount, (event.Start-other.End)/second)
			}
			// A leader may fail, so another joins it after each deadline.
			if last := len(leaders[side]) - 1; count > 0 && (last < 0 || count > leaders[side][last].Status.ExcludedCount || leaders[side][last].End < from) {
				leaders[side] = append(leaders[side], leader{server, event})
			}
			for ; highestCount < count; highestCount++ {
				c.measurePropagation(server, event, highestCount+1)
			}
		}
	}
}

// measurePropagation records an upper bound: from the start of the last poll in which source had
// fewer than count exclusions, to the end of the first in which the last connected server had them.
func (c *checker) measurePropagation(source int, first *Event, count int) {
	from, to := first.Start, first.End
	if previous := c.findAnswer(source, first.End-1); previous != nil {
		from = min(from, previous.Start)
	}
	for server, answers := range c.answers {
		index := slices.IndexFunc(answers, func(later answer) bool { return later.End >= first.End && later.Status.ExcludedCount >= count })
		if index >= 0 && c.areConnected(source, server, first.End, answers[index].End) {
			to = max(to, answers[index].End)
		} else if index < 0 && len(answers) > 0 && c.end-first.End < exclusionDeadline && answers[len(answers)-1].End > first.End &&
			c.areConnected(source, server, first.End, answers[len(answers)-1].End) {
			c.report.Verdicts[PromiseExclusion].UndecidedCount++
			return
		}
	}
	c.report.addCase(PromiseExclusion)
	c.report.addSample(FigureExclusion, to-from)
}

// checkServerStates checks how the observers judge offline, healthy and file-dropping servers.
func (c *checker) checkServerStates() {
	offlineDeadline := c.scaleInterval(90*second) + 30*second
	unverifiedSince, mayLackFiles := map[[2]int]Millis{}, map[[2]int]bool{}
	relocatedAnswerTimes := map[int]Millis{}
	for _, event := range c.views {
		observer := event.View.Observer
		for _, server := range event.View.Relocated {
			relocatedAnswerTimes[server] = event.End
		}
		for server, state := range []byte(event.View.States) {
			key := [2]int{observer, server}
			since, wasUnverified := unverifiedSince[key]
			if state == StateVerified {
				delete(unverifiedSince, key)
				delete(mayLackFiles, key)
				if wasUnverified && c.isHonest(server, event.End) {
					c.report.addCase(ProgressVerified)
				}
				if from := event.Start - offlineDeadline; relocatedAnswerTimes[server] < from && c.isOffline(server, from, event.End) && c.isUp(observer, from, event.End) {
					c.reportViolation(PromiseOffline, event, "%s shows %s as verified after %d s offline", c.getName(observer), c.getName(server), offlineDeadline/second)
				}
				continue
			}
			if state == StateFailedAudit && !isTimeoutCause(event.View.Causes[server]) {
				mayLackFiles[key] = true
			}
			// Every other cause ends within one pass lifetime, and new passes take at most another.
			recoveryDeadline := c.scaleInterval(2*passLifetime) + minute
			if mayLackFiles[key] {
				recoveryDeadline = c.scaleInterval(10*minute) + minute
			}
			if !wasUnverified {
				unverifiedSince[key] = event.End
				if state != StateExcluded && c.isOffline(server, event.Start-c.scaleInterval(reconnectTime), event.Start) {
					c.report.addCase(PromiseOffline)
				}
			} else if from := event.Start - recoveryDeadline; since <= from && state != StateRemoved && c.areConnected(observer, server, from, event.End) && !c.mayBePartitioned(server, from, event.End) {
				c.reportViolation(ProgressVerified, event, "%s shows the healthy server %s in state %q for %d s", c.getName(observer), c.getName(server), state, (event.Start-since)/second)
			}
		}
	}
	for server, answers := range c.answers {
		for index := 1; index < len(answers); index++ {
			if gap := answers[index].End - answers[index-1].End; gap <= c.getMaxGap() {
				c.report.HonestServerHours += float64(gap) / float64(60*minute)
			}
		}
		c.checkSampling(server)
	}
}

// isOffline reports whether the server was stopped or paused throughout the interval. Under
// external faults, an honest server that answered no poll counts too.
func (c *checker) isOffline(server int, from, to Millis) bool {
	if slices.ContainsFunc(c.faults[server], func(event *Event) bool {
		return event.Fault.Kind == FaultDown && event.Start <= from && event.End >= to+faultSlack
	}) {
		return true
	}
	last := c.findAnswer(server, to+c.getMaxGap())
	return c.header.HasExternalFaults && c.isHonest(server, to+c.getMaxGap()) && last != nil && last.End < from && to+c.getMaxGap() < c.end
}

// checkSampling checks P6 for one server. It takes "within hours" as 2 hours, and no possible timeout as a detection.
func (c *checker) checkSampling(server int) {
	for _, fault := range c.faults[server] {
		if fault.Fault.Kind != FaultCheat || !strings.HasPrefix(fault.Fault.Detail, "drop-") {
			continue
		}
		deadline := fault.Start + c.scaleInterval(120*minute)
		index := slices.IndexFunc(c.views, func(event *Event) bool {
			state := event.View.States[server]
			return event.End >= fault.Start && (state == StateExcluded || (state == StateFailedAudit && !c.mayHaveTimedOut(server, fault, event)))
		})
		switch {
		case index >= 0 && c.views[index].Start <= deadline:
			c.report.addCase(PromiseSampling)
			if fault.Start > c.start+faultSlack {
				c.report.addSample(FigureCatch, c.views[index].End-fault.Start)
			}
		case min(fault.End, c.end) > deadline:
			c.reportViolation(PromiseSampling, fault, "%s ran as %s for %d s undetected", c.getName(server), fault.Fault.Detail, (deadline-fault.Start)/second)
		default:
			c.report.Verdicts[PromiseSampling].UndecidedCount++
		}
	}
}
