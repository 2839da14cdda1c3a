package history

import "slices"

const (
	// overloadAftermath is how long after an overload a missed audit can still show.
	overloadAftermath = passLifetime
	// faultAftermath is how long a fault explains an unverified server or a repair.
	faultAftermath = 10 * minute
	// targetHolderCount is the number of copies after which a new file needs no further one.
	targetHolderCount = 7
)

// checkOverload checks that a declared overload unverifies no honest server and starts no repair.
// Only a declared fault is an excuse: a server that misses polls because it is busy gets none.
func (c *checker) checkOverload() {
	for _, overload := range c.events {
		if overload.Fault != nil && overload.Fault.Kind == FaultOverload {
			end := overload.End + c.scaleInterval(overloadAftermath)
			c.checkOverloadedStates(overload.Start, end)
			c.checkOverloadedHolders(overload.Start, end)
		}
	}
}

func (c *checker) checkOverloadedStates(from, to Millis) {
	initialStates := map[int]string{}
	for _, event := range c.views {
		observer := event.View.Observer
		if event.End < from {
			initialStates[observer] = event.View.States
		}
		if event.End < from || event.Start > to || c.hasRecentFault(observer, event) {
			continue
		}
		c.report.addCase(PromiseOverload)
		for server, initial := range []byte(initialStates[observer]) {
			if state := event.View.States[server]; initial == StateVerified && state != StateVerified && !c.hasRecentFault(server, event) {
				c.reportViolation(PromiseOverload, event, "%s shows %s, which has no fault, in state %q", c.getName(observer), c.getName(server), state)
			}
		}
	}
}

func (c *checker) checkOverloadedHolders(from, to Millis) {
	for key, changes := range c.holders {
		var initial *Holders
		for _, event := range changes {
			if event.End < from {
				initial = event.Holders
			}
			if event.End < from || event.Start > to || initial == nil || initial.Count < targetHolderCount {
				continue
			}
			hasFault := func(server int) bool { return c.hasRecentFault(server, event) }
			isAffected := event.Holders.ClaimedCount > initial.ClaimedCount || event.Holders.Count <= minHolderCount
			if isAffected && !hasFault(key.observer) && !slices.ContainsFunc(initial.Servers, hasFault) {
				c.reportViolation(PromiseOverload, event, "%s counts %d holders and %d claims of %s, after %d and %d, and no holder has a fault",
					c.getName(key.observer), event.Holders.Count, event.Holders.ClaimedCount, key.subject, initial.Count, initial.ClaimedCount)
			}
		}
	}
}

// hasRecentFault reports whether a declared fault of server, or any partition, can explain event.
func (c *checker) hasRecentFault(server int, event *Event) bool {
	isRecent := func(fault *Event) bool {
		return overlapsInterval(fault, event.Start-c.scaleInterval(faultAftermath), event.End+faultSlack)
	}
	return slices.ContainsFunc(c.faults[server], isRecent) || slices.ContainsFunc(c.partitions, isRecent)
}
