package changeset

import (
	"errors"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// The work of judging preconditions and fences is counted in steps, each at most one comparison of a pattern's byte
// with a path's. The counts are part of the format, since every voter must reach the same verdict.
const (
	// maxSetStepCount is shared by the publications of a set, and freeStepCount is each one's own.
	maxSetStepCount = 1 << 27
	freeStepCount   = 1 << 15
	// lookupStepCount is the cost of one path, or of one range of a fence.
	lookupStepCount = 256
)

// These limits are no part of the format, and decide no verdict. They also count each page that a check reads as one lookup.
const (
	// maxInexpensiveStepCount takes tens of milliseconds, and suffices for a publication of about 200 files.
	maxInexpensiveStepCount = 1 << 20
	// maxBuildStepCount is the work of a proposer's checks after which it adds only inexpensive changes to its set.
	maxBuildStepCount = 1 << 27
)

// ErrExpensive is the error of [State.CheckIfInexpensive] for a change that it has not judged.
var ErrExpensive = errors.New("the check of the change exceeds its limit of work")

// workBudget bounds the steps of one set. A set that fits does so in any order. A nil budget has no limit.
type workBudget struct {
	sharedCount, freeCount int64
	// isExceeded is set once a step of the current publication did not fit.
	isExceeded bool
	// totalCount is all work so far. maxTotalCount is its limit, or 0 for none.
	totalCount, maxTotalCount int64
}

// recordSteps counts work that the format does not limit. It returns [ErrExpensive] once that exceeds maxTotalCount.
func (b *workBudget) recordSteps(stepCount int64) error {
	if b == nil {
		return nil
	}
	if b.totalCount += stepCount; b.maxTotalCount != 0 && b.totalCount > b.maxTotalCount {
		return ErrExpensive
	}
	return nil
}

// meteredPages records each page that is read as one lookup. It is not safe for concurrent use.
type meteredPages struct {
	source manifest.PageSource
	budget *workBudget
}

func (p meteredPages) Page(hash signing.Hash) (*manifest.Page, error) {
	if err := p.budget.recordSteps(lookupStepCount); err != nil {
		return nil, err
	}
	return p.source.Page(hash)
}

// withBudget returns s for the checks of one goroutine, which budget counts.
func (s State) withBudget(budget *workBudget) State {
	s.budget, s.Tree.Source, s.Table.Source = budget, meteredPages{s.Tree.Source, budget}, meteredPages{s.Table.Source, budget}
	return s
}

// spendSteps deducts stepCount, unless that does not fit. It reports whether the work may be done.
func (b *workBudget) spendSteps(stepCount int64) bool {
	if b == nil {
		return true
	}
	if b.isExceeded = b.isExceeded || stepCount > b.freeCount+b.sharedCount || b.recordSteps(stepCount) != nil; !b.isExceeded {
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
