package history

import (
	"cmp"
	"slices"
)

// period runs from start up to end, in Unix milliseconds.
type period struct{ start, end int64 }

// periods is ascending and disjoint.
type periods []period

func (p periods) contains(instant int64) bool {
	index, _ := slices.BinarySearchFunc(p, instant+1, func(candidate period, end int64) int { return cmp.Compare(candidate.end, end) })
	return index < len(p) && p[index].start <= instant
}

// measureOverlap returns the milliseconds of p inside window.
func (p periods) measureOverlap(window period) (duration int64) {
	for _, next := range p {
		duration += max(0, min(next.end, window.end)-max(next.start, window.start))
	}
	return duration
}

// weighted is a term of [selectPeriods].
type weighted struct {
	periods periods
	weight  int
}

// selectPeriods returns the times at which the weights of the terms total at least minSum, which is positive.
func selectPeriods(minSum int, terms ...weighted) (selected periods) {
	type step struct {
		instant int64
		delta   int
	}
	var steps []step
	for _, term := range terms {
		for _, next := range term.periods {
			steps = append(steps, step{next.start, term.weight}, step{next.end, -term.weight})
		}
	}
	slices.SortFunc(steps, func(a, b step) int { return cmp.Compare(a.instant, b.instant) })
	sum := 0
	for index, next := range steps[:max(0, len(steps)-1)] {
		sum += next.delta
		switch end := steps[index+1].instant; {
		case sum < minSum || end == next.instant:
		case len(selected) > 0 && selected[len(selected)-1].end == next.instant:
			selected[len(selected)-1].end = end
		default:
			selected = append(selected, period{next.instant, end})
		}
	}
	return selected
}

// listPeriods returns the times up to untilMilli at which the latest of events satisfies isSelected.
func listPeriods(events []Event, untilMilli int64, isSelected func(Event) bool) (selected periods) {
	wasSelected := false
	for _, event := range events {
		switch isNowSelected := isSelected(event); {
		case isNowSelected && !wasSelected:
			selected, wasSelected = append(selected, period{event.UnixMilli, untilMilli}), true
		case !isNowSelected && wasSelected:
			selected[len(selected)-1].end, wasSelected = event.UnixMilli, false
		}
	}
	return selected
}
