package changeset

import "strings"

// The work of judging preconditions and fences is counted in steps, each at most one comparison of a pattern's byte
// with a path's. The counts are part of the format, since every voter must reach the same verdict.
const (
	// maxSetStepCount is shared by the publications of a set, and freeStepCount is each one's own.
	maxSetStepCount = 1 << 27
	freeStepCount   = 1 << 15
	// lookupStepCount is the cost of one path, or of one range of a fence.
	lookupStepCount = 256
)

// workBudget bounds the steps of one set. A set that fits does so in any order. A nil budget has no limit.
type workBudget struct {
	sharedCount, freeCount int64
	// isExceeded is set once a step of the current publication did not fit.
	isExceeded bool
}

// spendSteps deducts stepCount, unless that does not fit. It reports whether the work may be done.
func (b *workBudget) spendSteps(stepCount int64) bool {
	if b == nil {
		return true
	}
	if b.isExceeded = b.isExceeded || stepCount > b.freeCount+b.sharedCount; !b.isExceeded {
		b.sharedCount, b.freeCount = b.sharedCount-max(0, stepCount-b.freeCount), max(0, b.freeCount-stepCount)
	}
	return !b.isExceeded
}

// countMatchSteps returns the worst case of matching path: each alternative may try what follows the first star at every offset.
func countMatchSteps(pattern, path string) int64 {
	var retriedBytes int64
	if index := strings.IndexByte(pattern, '*'); index >= 0 {
		retriedBytes = int64(len(pattern) - index)
	}
	return int64(countAlternatives(pattern)) * (int64(len(pattern)) + retriedBytes*int64(len(path)))
}

// countAlternatives returns an upper bound of the expansions of the braces in pattern, up to maxAlternativeCount plus 1.
func countAlternatives(pattern string) int {
	count := 1
	if _, groups, hasBrace := strings.Cut(pattern, "{"); hasBrace {
		for group := range strings.SplitSeq(groups, "{") {
			count = min(count*max(2, 1+strings.Count(group, ",")), maxAlternativeCount+1)
		}
	}
	return count
}
