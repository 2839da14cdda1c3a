package history

import (
	"slices"
	"sort"
)

// progressDeadline bounds a stall of epochs or of one write, while a quorum is up.
const progressDeadline = 120 * second

// checkEpochs checks P2, that no server or client returns to an older epoch, and that epochs advance.
func (c *checker) checkEpochs() {
	roots, headers := map[uint64]string{}, map[uint64]string{}
	requireEqual := func(event *Event, known map[uint64]string, field string, epoch uint64, value string) {
		if expected, ok := known[epoch]; !ok {
			known[epoch] = value
		} else if value != expected {
			c.reportViolation(PromiseOneRoot, event, "epoch %d has the %s %s and %s", epoch, field, expected, value)
		} else {
			c.report.addCase(PromiseOneRoot)
		}
	}
	for server, answers := range c.answers {
		for _, current := range answers {
			requireEqual(current.Event, roots, "manifest roots", current.Status.Epoch, current.Status.Root)
			c.checkServerEpoch(server, current)
		}
	}
	for _, event := range c.events {
		epoch := event.Epoch
		if epoch == nil || (epoch.Server != -1 && !c.isHonest(epoch.Server, event.End)) {
			continue
		}
		requireEqual(event, roots, "manifest roots", epoch.Number, epoch.Root)
		if epoch.Server == -1 || epoch.Number == 0 {
			continue
		}
		requireEqual(event, headers, "header hashes", epoch.Number, epoch.Header)
		requireEqual(event, headers, "header hashes", epoch.Number-1, epoch.Parent)
		if epoch.SignerCount < computeQuorum(epoch.VoterCount) {
			c.reportViolation(PromiseNoQuorum, event, "epoch %d has %d signers of %d voters", epoch.Number, epoch.SignerCount, epoch.VoterCount)
		}
	}
	c.report.EpochCount = c.findNewestEpoch(c.end) - c.advances[0].Status.Epoch
	c.checkQuorumLoss()
	c.checkEpochProgress()
}

// checkServerEpoch allows an older epoch only if the server may have lost its disk in a partition,
// where no peer can prove the newer one.
func (c *checker) checkServerEpoch(server int, current answer) {
	previous := c.findAnswer(server, current.Start-c.clockSkew-1)
	if previous == nil {
		return
	}
	c.report.addCase(PromiseNoOlderEpoch)
	if current.Status.Epoch < previous.Status.Epoch && (current.upSince <= previous.End || !c.hasFault(server, previous.End, current.End, FaultPartition)) {
		c.reportViolation(PromiseNoOlderEpoch, current.Event, "%s answers with epoch %d after epoch %d", c.getName(server), current.Status.Epoch, previous.Status.Epoch)
	}
}

// checkQuorumLoss checks each interval in which the declared faults leave no side with a quorum.
// One epoch may still complete, from commits that were signed before.
func (c *checker) checkQuorumLoss() {
	const settleTime = 5 * second
	lossTime := endOfTime
	for time := c.start; time <= c.end+second; time += second {
		count := sort.Search(len(c.advances), func(index int) bool { return c.advances[index].End > time })
		newest := c.advances[max(count, 1)-1]
		// Any server of an operator may hold its vote, a cheat too.
		operatorCount := c.countLargestSide(time, func(server int) bool { return !c.hasFault(server, time, time, FaultDown) })
		if time <= c.end && operatorCount < computeQuorum(newest.Status.VoterCount) {
			lossTime = min(lossTime, time)
			continue
		}
		from, to := lossTime+settleTime+c.header.PollInterval, time-second-faultSlack
		lossTime = endOfTime
		if from >= to {
			continue
		}
		c.report.addCase(PromiseNoQuorum)
		if first, last := c.findNewestEpoch(from), c.findNewestEpoch(to); last > first+1 {
			c.reportViolation(PromiseNoQuorum, &Event{Start: from}, "the epoch rose from %d to %d without a quorum", first, last)
		}
	}
}

// hasQuorum reports whether a quorum of honest voters was up on one side throughout the interval.
// Under external faults, an observer must also show them as attesting at its end.
func (c *checker) hasQuorum(from, to Millis) bool {
	var states string
	if index := slices.IndexFunc(c.views, func(event *Event) bool { return event.Start >= to }); index >= 0 {
		states = c.views[index].View.States
	}
	quorum := computeQuorum(c.countOperators(func(server int) bool { return c.header.Servers[server].IsVoter }))
	return quorum <= c.countLargestSide(to, func(server int) bool {
		if c.header.HasExternalFaults {
			return c.header.Servers[server].IsVoter && c.isUp(server, from, to) && states != "" && states[server] == StateVerified
		}
		_, isConnected := c.findConnection(server, from, to)
		return c.header.Servers[server].IsVoter && isConnected
	})
}

// findStall returns the start of an interval of progressDeadline, between from and to, with a quorum.
func (c *checker) findStall(from, to Millis) (start Millis, ok bool) {
	for ; from+progressDeadline < to; from += 5 * second {
		if c.hasQuorum(from, from+progressDeadline) {
			return from, true
		}
	}
	return 0, false
}

func (c *checker) checkEpochProgress() {
	for index, event := range c.advances {
		nextTime := c.end
		if index+1 < len(c.advances) {
			nextTime = c.advances[index+1].Start
			c.report.addCase(ProgressEpochs)
		}
		if start, ok := c.findStall(event.End, nextTime); ok {
			c.reportViolation(ProgressEpochs, &Event{Start: start}, "no epoch followed %d for %d s with a quorum", event.Status.Epoch, progressDeadline/second)
		}
	}
}

func (c *checker) checkWriteProgress() {
	for _, event := range c.events {
		write := event.Write
		if write == nil {
			continue
		}
		if _, ok := c.findStall(event.Start, event.End); ok {
			c.reportViolation(ProgressWrites, event, "version %d of %s took %d s with a quorum: %s", write.Version, write.Path, (event.End-event.Start)/second, write.Error)
		} else if write.Epoch == 0 {
			c.report.Verdicts[ProgressWrites].UndecidedCount++
		} else {
			c.report.addCase(ProgressWrites)
			c.report.addSample(FigureWrite, event.End-event.Start)
		}
	}
}
