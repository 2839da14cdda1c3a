package client

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

const (
	// maxPreconditionBytes bounds the encoding of a precondition's ranges.
	maxPreconditionBytes = 16 << 10
	// maxRangeBytes bounds the encoding of a range without its two paths.
	maxRangeBytes = 16
)

// guardUpdate precedes each submission of an update that takes one epoch. It is checkUntouchedPaths, and returns the
// precondition with which the voters refuse operations after a later change, or nil if none is needed or possible.
func (p *publication) guardUpdate(ctx context.Context, operations []changeset.Operation) (precondition *changeset.Precondition, _ error) {
	isTouched := make(map[string]bool, len(operations))
	for _, operation := range operations {
		isTouched[operation.Path] = true
	}
	epoch, err := p.checkUntouchedPaths(ctx, isTouched)
	if err != nil || !p.members.HasFormat(3) {
		return nil, err
	}
	if p.options.Directory != "" {
		directory, err := parseDirectory(p.options.Directory)
		return &changeset.Precondition{Epoch: epoch, Ranges: []manifest.PathRange{manifest.NewDirectoryRange(directory)}}, err
	}
	if untouched := p.selectUntouchedFiles(isTouched); len(untouched) > 0 {
		precondition = &changeset.Precondition{Epoch: epoch, Ranges: computePathRanges(untouched)}
	}
	return precondition, nil
}

func isPreconditionRejection(err error) bool {
	rejection, isRejection := errors.AsType[*changeset.Rejection](err)
	return isRejection && rejection.Code == changeset.CodePrecondition
}

func (p *publication) selectUntouchedFiles(isTouched map[string]bool) []*plannedFile {
	return p.selectFiles(func(file *plannedFile) bool { return !isTouched[file.Path] })
}

// computePathRanges sorts files, and returns a range for each. If those do not fit, it returns one for each run of files.
func computePathRanges(files []*plannedFile) (ranges []manifest.PathRange) {
	slices.SortFunc(files, func(left, right *plannedFile) int { return strings.Compare(left.Path, right.Path) })
	longest := slices.MaxFunc(files, func(left, right *plannedFile) int { return len(left.Path) - len(right.Path) })
	maxRangeCount := maxPreconditionBytes / (maxRangeBytes + 2*len(longest.Path))
	for run := range slices.Chunk(files, (len(files)+maxRangeCount-1)/maxRangeCount) {
		ranges = append(ranges, manifest.NewPathRange(run[0].Path, run[len(run)-1].Path))
	}
	return ranges
}

// checkUntouchedPaths returns an [ErrConflict] if, since the plan, another publisher has changed a source path or added
// an extra path. It ignores the paths in isTouched, which have priors. It returns the last epoch that it has checked.
func (p *publication) checkUntouchedPaths(ctx context.Context, isTouched map[string]bool) (uint64, error) {
	untouched := p.selectUntouchedFiles(isTouched)
	if len(untouched) == 0 && p.options.Directory == "" {
		return p.startEpoch, nil
	}
	newest, err := p.client.FindNewestEpoch(ctx)
	if err != nil || newest.IsUnconfirmed || newest.Number <= p.startEpoch {
		return p.startEpoch, nil //nolint:nilerr // The submission waits for the mesh.
	}
	keys := make([]manifest.Key, len(untouched))
	for index, file := range untouched {
		keys[index] = manifest.Key{Path: file.Path, AddedEpoch: manifest.NewestEpoch}
	}
	entries, err := p.client.lookupVersions(ctx, keys)
	var extra []plannedFile
	if err == nil {
		_, isSource := p.listKeys(newest.Number)
		extra, err = p.findExtraFiles(ctx, isSource, newest.Number)
	}
	if err != nil {
		return p.startEpoch, nil //nolint:nilerr // The submission waits for the mesh.
	}
	for index, entry := range entries {
		if !entry.IsLive() || entry.Object.ID != untouched[index].BLAKE3 {
			return 0, newChangedPathError(entry.Path, entry.ChangedEpoch())
		}
	}
	for _, file := range extra {
		if !isTouched[file.Path] {
			return 0, newChangedPathError(file.Path, file.prior.AddedEpoch)
		}
	}
	return newest.Number, nil
}
