package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

// RetireOptions configures [Publisher.PlanRetirement]. The zero value selects the live version of one file.
type RetireOptions struct {
	// Recursive selects every file under the path.
	Recursive bool
	// Epoch, if not 0, selects the versions of that epoch instead of the live ones.
	Epoch uint64
	// AllVersions selects the live and every earlier version.
	AllVersions bool
	// OldVersions selects every version but the live one.
	OldVersions bool
	// AllowPartialZarr allows a part of a Zarr store, whose readers may substitute the fill value for a retired chunk.
	AllowPartialZarr bool
	// DryRun certifies nothing. Otherwise the plan first certifies a fence of the path, after which no
	// change that an earlier call has abandoned can add a version.
	DryRun bool
}

// selectVersions takes every version of one path, oldest first.
func (o RetireOptions) selectVersions(history []Version) (selected []Version) {
	for index, version := range history {
		if o.isSelected(version, index == len(history)-1) {
			selected = append(selected, version)
		}
	}
	return selected
}

func (o RetireOptions) isSelected(version Version, isLatest bool) bool {
	switch {
	case o.AllVersions:
		return true
	case o.OldVersions:
		return version.State != StateLive
	case o.Epoch != 0:
		return version.AddedEpoch <= o.Epoch && o.Epoch < cmp.Or(version.endedEpoch(), manifest.NewestEpoch)
	default:
		return isLatest && version.SupersededEpoch == 0
	}
}

// groupByPath returns the versions of each path of a result of [Client.Versions].
func groupByPath(versions iter.Seq2[Version, error]) iter.Seq2[[]Version, error] {
	return newSequence(func(yield func([]Version) bool) error {
		var history []Version
		for version, err := range versions {
			if err != nil {
				return err
			}
			if len(history) > 0 && version.Path != history[0].Path {
				if !yield(history) {
					return nil
				}
				history = nil
			}
			history = append(history, version)
		}
		if len(history) > 0 {
			yield(history)
		}
		return nil
	})
}

func (f File) endedEpoch() uint64 { return cmp.Or(f.SupersededEpoch, f.RetiredEpoch) }

func (f File) version() changeset.Version {
	return changeset.Version{AddedEpoch: f.AddedEpoch, EndedEpoch: f.endedEpoch()}
}

// PlanRetirement returns the versions that retiring path would affect. The result is empty if
// every selected version is already retired.
func (p *Publisher) PlanRetirement(ctx context.Context, path string, options RetireOptions) ([]File, error) {
	path, err := parseDirectory(path)
	if err != nil || path == "" {
		return nil, errors.Join(err, fmt.Errorf("%w: name a file or a directory below the root", ErrInvalidArgument))
	}
	if _, err := p.findEpoch(ctx, 0); err != nil {
		return nil, err
	}
	if _, err := p.fetchAuthorizedMembership(ctx, path); err != nil {
		return nil, err
	}
	if options.DryRun {
		_, err = retryUnavailable(ctx, p.Timeout, p.client.Refresh)
	} else {
		err = p.certifyFence(ctx, path, options.Recursive)
	}
	if err != nil {
		return nil, err
	}
	files, err := p.selectRetiredVersions(ctx, path, options)
	if err == nil && len(files) > 0 && !options.AllowPartialZarr {
		err = p.client.checkOutsideZarrStore(ctx, path, files)
	}
	if len(files) == 0 && !options.DryRun && (err == nil || errors.Is(err, ErrNotFound)) { // No call of Retire follows.
		err = cmp.Or(p.client.waitUntilVisible(ctx, p.client.Epoch().Number), err)
	}
	if err != nil {
		return nil, err
	}
	return files, nil
}

// certifyFence certifies a publication without operations that fences path, and with isRecursive the paths under it.
func (p *Publisher) certifyFence(ctx context.Context, path string, isRecursive bool) error {
	fence := &changeset.Precondition{Epoch: manifest.NewestEpoch, Ranges: []manifest.PathRange{manifest.NewPathRange(path, path)}}
	if isRecursive {
		fence.Ranges = append(fence.Ranges, manifest.NewDirectoryRange(path))
	}
	pending := &draft{body: changeset.Publication{Precondition: fence}}
	return p.retrySave(ctx, func() error { return p.certifyPublication(ctx, pending, nil) })
}

// selectRetiredVersions is [Publisher.PlanRetirement] after its fence.
func (p *Publisher) selectRetiredVersions(ctx context.Context, path string, options RetireOptions) ([]File, error) {
	if newestEpoch := p.client.Epoch().Number; options.Epoch > newestEpoch {
		return nil, newUnknownEpochError(options.Epoch, newestEpoch)
	}
	var files []File
	var isKnown, hasSelection bool
	// The rules can restore a version that format 1 purged, once its bytes are published again.
	for history, err := range groupByPath(p.client.iterateVersions(ctx, path, options.Recursive, false)) {
		if err != nil {
			return nil, err
		}
		selected := options.selectVersions(history)
		isKnown, hasSelection = true, hasSelection || len(selected) > 0
		for _, version := range selected {
			if version.RetiredEpoch == 0 || version.State == StateRestorable {
				files = append(files, version.File)
			}
		}
	}
	if len(files) == 0 && !options.Recursive {
		if err := p.checkNotDirectory(ctx, path, options.Epoch); err != nil {
			return nil, err
		}
	}
	switch {
	case hasSelection, isKnown && options.OldVersions:
		return files, nil
	case isKnown && options.Epoch == 0:
		return nil, fmt.Errorf("path %q: %w: it was deleted; pass --epoch or --all-versions to retire its old versions", path, ErrNotFound)
	default:
		return nil, fmt.Errorf("path %q: %w", path, ErrNotFound)
	}
}

func (p *Publisher) checkNotDirectory(ctx context.Context, path string, epoch uint64) error {
	for _, err := range p.client.Walk(ctx, path, epoch) {
		if err == nil {
			return fmt.Errorf("%w: %q is a directory; pass -r to retire every file under it", ErrInvalidArgument, path)
		}
		if !errors.Is(err, ErrNotFound) {
			return err
		}
	}
	return nil
}

// Retire makes versions that [Publisher.PlanRetirement] returned unreadable, and returns a certified
// epoch in which all are retired. A live version that has been replaced since is an [ErrConflict].
// A reader sees all of them retired or none: a large set is certified in a [Stage].
func (p *Publisher) Retire(ctx context.Context, files []File, reason string) (Epoch, error) {
	if err := manifest.ValidateReason(reason); err != nil || reason == "" {
		return Epoch{}, errors.Join(fmt.Errorf("%w: a retirement needs a reason", ErrInvalidArgument), err)
	}
	if _, err := p.fetchAuthorizedMembership(ctx, listFilePaths(files)...); err != nil {
		return Epoch{}, err
	}
	sorted := slices.SortedFunc(slices.Values(files), func(left, right File) int { return left.key().Compare(right.key()) })
	if owner := newStageOwner(p.client); len(sorted) > 0 {
		err := p.changeVersions(ctx, changeset.Retire, sorted, func(pending []File) error {
			operations := make([]changeset.Operation, len(pending))
			for index, file := range pending {
				operations[index] = changeset.Operation{Kind: changeset.Retire, Path: file.Path, Prior: file.version(), Reason: reason}
			}
			return certifyOperations(ctx, p, "retire from "+sorted[0].Path, owner, operations)
		})
		if err != nil {
			return Epoch{}, err
		}
	}
	epoch := p.client.Epoch()
	return epoch, p.client.waitUntilVisible(ctx, epoch.Number)
}

// CheckRetirement follows [Publisher.Retire], with the arguments and the result of the plan. It returns
// an [ErrConflict] if options select a readable version that was published between the plan and the retirement.
func (p *Publisher) CheckRetirement(ctx context.Context, path string, options RetireOptions, files []File) error {
	if options.OldVersions || options.Epoch != 0 {
		return nil
	}
	isPlanned := make(map[manifest.Key]bool, len(files))
	for _, file := range files {
		isPlanned[file.key()] = true
	}
	_, err := retryUnavailable(ctx, p.Timeout, func(ctx context.Context) (none struct{}, _ error) {
		var retiredEpoch uint64
		var oldest *Version
		for history, err := range groupByPath(p.client.Versions(ctx, path, options.Recursive)) {
			if err != nil {
				return none, err
			}
			for _, version := range options.selectVersions(history) {
				if isPlanned[version.key()] {
					retiredEpoch = max(retiredEpoch, version.RetiredEpoch)
				} else if version.RetiredEpoch == 0 && (oldest == nil || version.AddedEpoch < oldest.AddedEpoch) {
					oldest = &version
				}
			}
		}
		if oldest != nil && oldest.AddedEpoch <= retiredEpoch {
			return none, fmt.Errorf("%w: another publisher saved path %q in epoch %d, and it stays readable",
				ErrConflict, oldest.Path, oldest.AddedEpoch)
		}
		return none, nil
	})
	return err
}
