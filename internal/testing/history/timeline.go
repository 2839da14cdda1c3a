package history

import (
	"cmp"
	"regexp"
	"slices"
	"sort"
	"strings"
)

const (
	second Millis = 1000
	minute        = 60 * second
	// maxEpochLag is how long a connected server may lack the newest epoch.
	maxEpochLag = 15 * second
	// faultSlack covers the delay between a fault and its appearance in the record.
	faultSlack = 2 * second
	// stoppedServiceError ends a plain read that waits for a poll of the voters when its server stops.
	stoppedServiceError = "status 503: refresh: the catch-up service has stopped\n"
)

// answer is one server's part of a [Status].
type answer struct {
	*Event
	// side names the server's side of a declared partition.
	side string
	// upSince starts the run of answers, without a gap or a declared fault, that ends here.
	// connectedSince is later if the record cannot rule out an undeclared partition. Both are
	// endOfTime if there is no such run.
	upSince, connectedSince Millis
}

// timeline says what the record proves about each server's reachability at each time.
type timeline struct {
	header     Header
	start, end Millis
	// clockSkew is the tolerated difference between the clocks of several recorders.
	clockSkew Millis
	// events, statuses, and each server's answers are in the order of their End.
	events, statuses []*Event
	answers          [][]answer
	faults           [][]*Event
	partitions       []*Event
	// cheatTimes holds when each server first cheated, or endOfTime.
	cheatTimes []Millis
	// advances holds each status that first showed a higher epoch on an honest server.
	advances []*Event
	// refusals holds, in order, the reads for [timeline.findRestartedServers].
	refusals []*Event
}

var (
	// refusalPattern matches the error of a plain read from a server that is stopped or starting.
	refusalPattern = regexp.MustCompile(`connection refused|connection reset|: EOF|still fetching the newest epoch`)
	// closedListenerPattern matches the error of a plain read whose connection was refused or closed before any response.
	// The recorder of 3b09a2e prefixes the request.
	closedListenerPattern = regexp.MustCompile(`^(Get "[^"]*": )?(EOF|http: server closed idle connection|(dial|read|write) tcp .*: (connection refused|connection reset by peer|broken pipe))$`)
)

func newTimeline(header Header, events []*Event, clockSkew Millis) *timeline {
	slices.SortStableFunc(events, func(a, b *Event) int { return cmp.Compare(a.End, b.End) })
	serverCount := len(header.Servers)
	t := &timeline{
		header: header, start: endOfTime, clockSkew: clockSkew, events: events, answers: make([][]answer, serverCount),
		faults: make([][]*Event, serverCount), cheatTimes: slices.Repeat([]Millis{endOfTime}, serverCount),
	}
	for _, event := range events {
		if event.Fault == nil {
			t.start, t.end = min(t.start, event.Start), max(t.end, event.End)
			continue
		}
		if event.Fault.Kind == FaultPartition {
			t.partitions = append(t.partitions, event)
		}
		for _, server := range event.Fault.Servers {
			t.faults[server] = append(t.faults[server], event)
			if event.Fault.Kind == FaultCheat {
				t.cheatTimes[server] = min(t.cheatTimes[server], event.Start-faultSlack)
			}
		}
	}
	for _, event := range events {
		if event.Status == nil {
			continue
		}
		t.statuses = append(t.statuses, event)
		for _, server := range event.Status.Servers {
			if t.isHonest(server, event.End) {
				t.addAnswer(server, event)
			}
		}
	}
	for _, event := range events {
		if read := event.Read; header.HasExternalFaults && read != nil && read.Client == "" && !strings.Contains(read.Error, "mirror http") &&
			refusalPattern.MatchString(read.Error) && t.isUp(read.Server, event.Start, event.End) {
			t.refusals = append(t.refusals, event)
		}
	}
	return t
}

func (t *timeline) addAnswer(server int, event *Event) {
	if len(t.advances) == 0 || event.Status.Epoch > t.advances[len(t.advances)-1].Status.Epoch {
		t.advances = append(t.advances, event)
	}
	current := answer{Event: event, side: t.findSide(server, event.End), upSince: event.End, connectedSince: event.End}
	if previous := t.findAnswer(server, event.End); previous != nil {
		if event.End-previous.End <= t.getMaxGap() && !t.hasFault(server, previous.End, event.End, FaultDown) {
			current.upSince = min(current.upSince, previous.upSince)
			if current.side == previous.side {
				current.connectedSince = min(current.connectedSince, previous.connectedSince)
			}
		}
	}
	// Under external faults, only a recent epoch proves that a server is in contact with the others.
	if t.header.HasExternalFaults {
		newest := t.advances[len(t.advances)-1]
		if event.Status.Epoch < t.findNewestEpoch(event.Start-maxEpochLag) || event.End-newest.End > maxEpochLag {
			current.connectedSince = endOfTime
		}
	}
	if t.hasFault(server, event.Start, event.End, FaultImpaired) {
		current.upSince, current.connectedSince = endOfTime, endOfTime
	}
	t.answers[server] = append(t.answers[server], current)
}

// getMaxGap returns the longest silence of a server that counts as reachable.
func (t *timeline) getMaxGap() Millis { return 2*t.header.PollInterval + 5*second }

// scaleInterval converts an interval of the default policy to the recorded archive's.
func (t *timeline) scaleInterval(interval Millis) Millis {
	return interval / Millis(t.header.Acceleration)
}

func (t *timeline) getName(server int) string { return t.header.Servers[server].Name }

func (t *timeline) isHonest(server int, time Millis) bool { return time < t.cheatTimes[server] }

func overlapsInterval(event *Event, from, to Millis) bool {
	return event.Start <= to && event.End >= from
}

func (t *timeline) hasFault(server int, from, to Millis, kind string) bool {
	return slices.ContainsFunc(t.faults[server], func(event *Event) bool { return event.Fault.Kind == kind && overlapsInterval(event, from, to) })
}

func (t *timeline) findSide(server int, time Millis) string {
	for _, event := range t.faults[server] {
		if event.Fault.Kind == FaultPartition && overlapsInterval(event, time, time) {
			return event.Fault.Detail
		}
	}
	return ""
}

// findAnswer returns the server's last honest answer that ended by time, or nil.
func (t *timeline) findAnswer(server int, time Millis) *answer {
	answers := t.answers[server]
	if count := sort.Search(len(answers), func(index int) bool { return answers[index].End > time }); count > 0 {
		return &answers[count-1]
	}
	return nil
}

// findNextAnswer returns the server's first honest answer that ended at time or later, or nil.
func (t *timeline) findNextAnswer(server int, time Millis) *answer {
	answers := t.answers[server]
	if index := sort.Search(len(answers), func(index int) bool { return answers[index].End >= time }); index < len(answers) {
		return &answers[index]
	}
	return nil
}

// findNewestEpoch returns the highest epoch that an honest server had shown by time.
func (t *timeline) findNewestEpoch(time Millis) uint64 {
	if count := sort.Search(len(t.advances), func(index int) bool { return t.advances[index].End > time }); count > 0 {
		return t.advances[count-1].Status.Epoch
	}
	return 0
}

// isUp reports whether the server was honest and answered throughout the interval.
func (t *timeline) isUp(server int, from, to Millis) bool {
	next := t.findNextAnswer(server, to)
	return next != nil && next.upSince <= from
}

// findConnection returns the side on which the server was up and connected throughout the interval.
func (t *timeline) findConnection(server int, from, to Millis) (side string, ok bool) {
	if next := t.findNextAnswer(server, to); next != nil && next.connectedSince <= from {
		return next.side, true
	}
	return "", false
}

// areConnected reports whether two servers reached each other throughout the interval.
func (t *timeline) areConnected(first, second int, from, to Millis) bool {
	firstSide, isFirstConnected := t.findConnection(first, from, to)
	secondSide, isSecondConnected := t.findConnection(second, from, to)
	return isFirstConnected && isSecondConnected && firstSide == secondSide
}

// addDetectionDelay returns when a fault that began at time would show in the record.
func (t *timeline) addDetectionDelay(time Millis) Millis {
	if t.header.HasExternalFaults {
		return time + maxEpochLag + t.getMaxGap()
	}
	return time
}

// findRestartedServers returns up to two servers that may have restarted between two polls of the
// interval: under external faults, they seemed to be up and refused a plain read as if they had.
func (t *timeline) findRestartedServers(from, to Millis) (servers []int) {
	index := sort.Search(len(t.refusals), func(index int) bool { return t.refusals[index].End >= from })
	for ; index < len(t.refusals) && t.refusals[index].End <= to && len(servers) < 2; index++ {
		if server := t.refusals[index].Read.Server; !slices.Contains(servers, server) {
			servers = append(servers, server)
		}
	}
	return servers
}

// isRefusedByStoppingServer reports whether event is a plain read that a server refused between its
// SIGTERM and its exit: with no response, or with 503 since it could no longer confirm a miss.
func (t *timeline) isRefusedByStoppingServer(event *Event) bool {
	read := event.Read
	isRefused := closedListenerPattern.MatchString(read.Error) || read.Error == stoppedServiceError
	return read.Client == "" && read.ByteCount == 0 && isRefused && t.hasFault(read.Server, event.Start, event.End, FaultStopping)
}

// mayBePartitioned reports whether a partition may have existed at some time of the interval. Under
// external faults it may have, unless server was connected throughout. Pass -1 for every server.
func (t *timeline) mayBePartitioned(server int, from, to Millis) bool {
	if slices.ContainsFunc(t.partitions, func(event *Event) bool { return overlapsInterval(event, from, to+faultSlack) }) {
		return true
	}
	if !t.header.HasExternalFaults {
		return false
	}
	to = t.addDetectionDelay(to)
	if to > t.end {
		return true
	}
	for index := range t.answers {
		if server != -1 && index != server {
			continue
		}
		// A server that is silent or a cheat has no answer here, and cannot make the others stale.
		if last := t.findAnswer(index, to); last != nil && last.End >= from && last.connectedSince > max(from, last.upSince) {
			return true
		}
	}
	return false
}

// countOperators returns the number of distinct operators among the selected servers.
func (t *timeline) countOperators(isSelected func(server int) bool) int {
	operators := map[string]bool{}
	for index, server := range t.header.Servers {
		if !operators[server.Operator] && isSelected(index) {
			operators[server.Operator] = true
		}
	}
	return len(operators)
}

// countLargestSide returns the most operators that the selected servers have on one side at time.
func (t *timeline) countLargestSide(time Millis, isSelected func(server int) bool) int {
	sides, largest := []string{""}, 0
	for _, event := range t.partitions {
		if overlapsInterval(event, time, time) && !slices.Contains(sides, event.Fault.Detail) {
			sides = append(sides, event.Fault.Detail)
		}
	}
	for _, side := range sides {
		largest = max(largest, t.countOperators(func(server int) bool { return t.findSide(server, time) == side && isSelected(server) }))
	}
	return largest
}

func computeQuorum(voterCount int) int { return 2*voterCount/3 + 1 }
