package publish

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

// maxGapCount bounds the gaps that one revision compares.
const maxGapCount = 4096

// preconditionReviser returns a precondition of a later epoch that protects the same plan, or an error that wraps errPlanOutdated.
type preconditionReviser func(context.Context, changeset.Precondition) (*changeset.Precondition, error)

// pathGap is a range without a path that the plan depends on, in which others have changed changeCount versions.
type pathGap struct {
	paths       manifest.PathRange
	changeCount int
}

// revisePrecondition is a [preconditionReviser]. The voters know the plan's paths only by ranges, patterns and a Bloom filter, and
// compare a limited number of changes with them. This compares exactly, and leaves the busiest gaps out, since their writers may continue.
func (p *publication) revisePrecondition(ctx context.Context, precondition changeset.Precondition) (*changeset.Precondition, error) {
	newestEpoch := p.client.Epoch().Number
	// The source of a revert derives from the manifest, and a recovery may have lost the plan's epoch.
	if p.options.RevertsVersions || membership.GetGeneration(newestEpoch) != membership.GetGeneration(precondition.Epoch) {
		return nil, errPlanOutdated
	}
	gaps, err := p.findChangedGaps(ctx, precondition)
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(gaps, func(left, right pathGap) int { return cmp.Compare(right.changeCount, left.changeCount) })
	for _, gap := range gaps {
		if ranges := gap.paths.SubtractFrom(precondition.Ranges); changeset.CanFenceRanges(ranges) {
			precondition.Ranges = ranges
		}
	}
	precondition.Epoch = newestEpoch
	return &precondition, nil
}

// findChangedGaps merges the source with the versions in the ranges of precondition that have changed after its epoch.
// If the plan depends on one, the error wraps errPlanOutdated.
func (p *publication) findChangedGaps(ctx context.Context, precondition changeset.Precondition) (gaps []pathGap, _ error) {
	nextSource, stop := iter.Pull2(p.sources.files)
	defer stop()
	// between is the range after one source path and up to the next, which is its End.
	var between manifest.PathRange
	source, failure, hasSource := nextSource()
	scan := protocol.Scan{Ranges: precondition.Ranges, ChangedOnly: true}
	err := p.scanWithRetries(ctx, scan, precondition.Epoch, func(entry manifest.Entry) bool {
		for ; failure == nil && hasSource && source.Path < entry.Path; source, failure, hasSource = nextSource() {
			between.Start = source.Path + "\x00"
		}
		if between.End = ""; failure != nil || !precondition.IsViolatedBy(entry) {
			return failure == nil
		} else if hasSource {
			between.End = source.Path
		}
		if entry.Path == between.End || mayBeExtra(p.options, entry.Path) {
			failure = fmt.Errorf("%w: path %q", errPlanOutdated, entry.Path)
			return false
		}
		if last := len(gaps) - 1; last >= 0 && !gaps[last].paths.IsBefore(entry.Path) {
			gaps[last].changeCount++
		} else if len(gaps) < maxGapCount {
			for _, paths := range between.Intersect(findIgnoredRange(p.options, entry.Path)) {
				gaps = append(gaps, pathGap{paths, 1})
			}
		}
		return true
	})
	return gaps, cmp.Or(err, failure)
}

// findIgnoredRange returns at most one range, which has path and in which no path can be extra.
func findIgnoredRange(options model.PublishOptions, path string) []manifest.PathRange {
	directory := manifest.NewDirectoryRange(getDirectory(options))
	switch {
	case options.Directory == "":
		return []manifest.PathRange{{}}
	case path < directory.Start:
		return []manifest.PathRange{{End: directory.Start}}
	case directory.IsBefore(path):
		return []manifest.PathRange{{Start: directory.End}}
	}
	if excluded := changeset.FindExcludedDirectory(options.ExcludedPatterns, path); excluded != "" {
		return []manifest.PathRange{manifest.NewDirectoryRange(excluded)}
	}
	return nil
}
