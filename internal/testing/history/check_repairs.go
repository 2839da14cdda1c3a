package history

import "slices"

// checkRepairs checks P4, that repairs finish, and that only deserving servers have holder credit.
func (c *checker) checkRepairs() {
	// exclusionTimes holds when each observer first showed each server as excluded.
	exclusionTimes := map[[2]int]Millis{}
	for _, event := range slices.Backward(c.views) {
		for server, state := range []byte(event.View.States) {
			if state == StateExcluded {
				exclusionTimes[[2]int{event.View.Observer, server}] = event.End
			}
		}
	}
	for key, changes := range c.holders {
		for index, event := range changes {
			holders, end := event.Holders, c.findEnd(changes, index)
			if len(holders.Servers) == 0 {
				continue
			}
			c.report.addCase(PromiseHolderCredit)
			if expected := c.countHolderOperators(holders); holders.Count != expected {
				c.reportViolation(PromiseHolderCredit, event, "%s counts %d operators for %s, and its holders have %d", c.getName(key.observer), holders.Count, key.subject, expected)
			}
			for _, server := range holders.Servers {
				time, ok := exclusionTimes[[2]int{key.observer, server}]
				from := max(time, event.Start)
				if ok && (time+c.clockSkew < event.Start || (from+reconnectTime < end && c.isUp(key.observer, from, from+reconnectTime))) {
					c.reportViolation(PromiseHolderCredit, event, "%s lists the excluded server %s as a holder of %s", c.getName(key.observer), c.getName(server), key.subject)
				}
			}
		}
		for first := 1; first < len(changes); first++ {
			if changes[first].Holders.Count < minHolderCount && changes[first-1].Holders.Count >= minHolderCount {
				c.checkLowHolderCount(changes, first)
			}
		}
		if changes[0].Holders.Count < minHolderCount {
			c.checkLowHolderCount(changes, 0)
		}
	}
}

// countHolderOperators returns the number of distinct operators among a path's holders.
func (c *checker) countHolderOperators(holders *Holders) int {
	operators := slices.Clone(holders.UnlistedOperators)
	for _, server := range holders.Servers {
		operators = append(operators, c.header.Servers[server].Operator)
	}
	slices.Sort(operators)
	return len(slices.Compact(operators))
}

// findEnd returns the time until which changes[index] stands.
func (c *checker) findEnd(changes []*Event, index int) Millis {
	if index+1 < len(changes) {
		return changes[index+1].Start
	}
	return c.end - c.getMaxGap()
}

// showsRepair reports whether changes[index] shows a repairer, or a copy that did not exist before.
func showsRepair(changes []*Event, index int) bool {
	current := changes[index].Holders
	if current.RepairerCount > 0 || index == 0 {
		return current.RepairerCount > 0
	}
	// A holder that returns restores an earlier claim, and is no repair.
	return !slices.ContainsFunc(changes[:index], func(earlier *Event) bool { return earlier.Holders.ClaimedCount >= current.ClaimedCount }) ||
		slices.ContainsFunc(current.Servers, func(server int) bool {
			return !slices.ContainsFunc(changes[:index], func(earlier *Event) bool { return slices.Contains(earlier.Holders.Servers, server) })
		})
}

// checkLowHolderCount judges the run of counts below minHolderCount that starts at changes[first].
func (c *checker) checkLowHolderCount(changes []*Event, first int) {
	drop, last := changes[first], first
	for last+1 < len(changes) && changes[last+1].Holders.Count < minHolderCount {
		last++
	}
	end, repairTime := c.findEnd(changes, last), endOfTime
	for index := first; index <= min(last+1, len(changes)-1) && repairTime == endOfTime; index++ {
		if showsRepair(changes, index) {
			repairTime = changes[index].End
		}
	}
	// A repair needs a source, so the deadlines run only while the observer counts a holder.
	sourceSince := endOfTime
	finishDeadline := repairDeadline + c.scaleInterval(5*minute)
	for index := first; index <= last; index++ {
		if changes[index].Holders.Count == 0 {
			sourceSince = endOfTime
			continue
		}
		sourceSince = min(sourceSince, changes[index].End)
		holders, until := changes[index].Holders, c.findEnd(changes, index)
		if c.isOverdue(holders.Observer, sourceSince, min(until, repairTime), repairDeadline) {
			c.reportViolation(PromiseRepairStart, drop, "%s counts %d holders of %s, and no repair started for %d s", c.getName(holders.Observer), holders.Count, holders.Subject, (min(until, repairTime)-sourceSince)/second)
			return
		}
		if c.isOverdue(holders.Observer, sourceSince, until, finishDeadline) {
			c.reportViolation(ProgressRepairs, drop, "%s still counts %d holders of %s after %d s", c.getName(holders.Observer), holders.Count, holders.Subject, (until-sourceSince)/second)
			return
		}
	}
	// A new file, and a restarted observer, count few holders until the first audits.
	isLoss := first > 0 && c.isUp(drop.Holders.Observer, drop.Start-c.scaleInterval(90*second), drop.End)
	if last+1 == len(changes) {
		if c.isHonest(drop.Holders.Observer, c.end) {
			c.report.Verdicts[ProgressRepairs].UndecidedCount++
		}
	} else if isLoss && repairTime != endOfTime {
		c.report.addCase(ProgressRepairs)
		c.report.addSample(FigureRepair, end-drop.End)
	}
	if _, isConnected := c.findConnection(drop.Holders.Observer, drop.Start, repairTime); isLoss && isConnected {
		c.report.addCase(PromiseRepairStart)
		c.report.addSample(FigureDropToRepair, repairTime-drop.End)
		if faultTime, ok := c.findFaultTime(changes[first-1].Holders.Servers, drop); ok {
			c.report.addSample(FigureFaultToRepair, repairTime-faultTime)
		}
	}
}

// isOverdue reports whether, for some interval of length deadline between from and to, the observer
// was connected to enough honest operators to restore the count.
func (c *checker) isOverdue(observer int, from, to, deadline Millis) bool {
	for ; from+deadline < to; from += second {
		if _, ok := c.findConnection(observer, from, from+deadline); ok &&
			c.countOperators(func(server int) bool { return c.areConnected(observer, server, from, from+deadline) }) >= minHolderCount {
			return true
		}
	}
	return false
}

// findFaultTime returns when the last of the holders that drop lost stopped answering or was cut off.
func (c *checker) findFaultTime(previousHolders []int, drop *Event) (faultTime Millis, ok bool) {
	for _, server := range previousHolders {
		if slices.Contains(drop.Holders.Servers, server) {
			continue
		}
		if !c.isHonest(server, drop.End) {
			return 0, false // A cheat is not polled, so its last answer is no fault time.
		}
		if last := c.findAnswer(server, drop.End); last != nil && drop.End-last.End > c.getMaxGap()/2 {
			faultTime, ok = max(faultTime, last.Start), true
		}
		for _, fault := range slices.Concat(c.faults[server], c.faults[drop.Holders.Observer]) {
			if (fault.Fault.Kind == FaultDown || fault.Fault.Kind == FaultPartition) && overlapsInterval(fault, drop.End, drop.End) {
				faultTime, ok = max(faultTime, fault.Start), true
			}
		}
	}
	return faultTime, ok
}
