package history

import (
	"cmp"
	"math"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/client/report"
)

// endKinds has the event that ends the period which each key starts or continues.
var endKinds = map[report.EventKind]report.EventKind{
	report.EventServerLeft:  report.EventServerReturned,
	report.EventQuorumLost:  report.EventQuorumRestored,
	report.EventFilesAtRisk: report.EventFilesSafe, report.EventRepairStarted: report.EventFilesSafe,
}

// addMissingEnds returns kept with an end for each period that the merge has left open, although the logs that have its start have one.
// A log without the start is necessarily silent about the end, so it has no vote on that.
func addMissingEnds(kept []*group, sources []*source) []*group {
	var ends []*group
	open := map[subject]*group{}
	closePeriod := func(start *group, limitMilli int64) {
		if end := findEnd(start, sources, limitMilli); end != nil {
			ends = append(ends, end)
		}
	}
	for _, next := range kept {
		if start := open[next.getSubject()]; start != nil && endKinds[next.Kind] != "" {
			closePeriod(start, next.UnixMilli)
		}
		if delete(open, next.getSubject()); endKinds[next.Kind] != "" {
			open[next.getSubject()] = next
		}
	}
	for _, start := range kept {
		if open[start.getSubject()] == start {
			closePeriod(start, math.MaxInt64)
		}
	}
	if len(ends) > 0 {
		kept = append(kept, ends...)
		slices.SortStableFunc(kept, func(a, b *group) int { return cmp.Compare(a.UnixMilli, b.UnixMilli) })
	}
	return kept
}

// findEnd returns the end that most of the observers of start have before limitMilli, or nil. One that has stopped since has no vote.
// Its time is the one by which most of them had it, so a single log cannot make it earlier.
func findEnd(start *group, sources []*source, limitMilli int64) *group {
	end := &group{Event: Event{Kind: endKinds[start.Kind], Server: start.Server}}
	var times []int64
	var silent []*source
	for index, s := range sources {
		if start.observerMask&(1<<index) == 0 {
			continue
		}
		events := s.bySubject[start.getSubject()]
		first, _ := slices.BinarySearchFunc(events, start.UnixMilli, func(event Event, milli int64) int { return cmp.Compare(event.UnixMilli, milli) })
		events = events[first:]
		// The log's own start may follow the group's, and the end of its previous period.
		events = events[max(0, slices.IndexFunc(events, func(event Event) bool { return event.Kind == start.Kind })):]
		if found := slices.IndexFunc(events, func(event Event) bool { return event.Kind == end.Kind || event.UnixMilli >= limitMilli }); found >= 0 && events[found].UnixMilli < limitMilli {
			end.observerMask, end.counts, times = end.observerMask|1<<index, append(end.counts, events[found].Count), append(times, events[found].UnixMilli)
		} else {
			silent = append(silent, s)
		}
	}
	if slices.Sort(times); len(times) == 0 {
		return nil
	}
	end.UnixMilli = times[len(times)/2]
	if silent = slices.DeleteFunc(silent, func(s *source) bool { return !s.running.contains(end.UnixMilli) }); len(silent) >= len(times) {
		return nil
	}
	return end
}
