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
	// DryRun leaves the undecided change of an earlier call pending. Otherwise the plan first cancels it.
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
	members, err := p.checkAuthority(ctx)
	if err == nil && !options.DryRun {
		err = p.cancelAbandonedChanges(ctx)
	}
	if err == nil && !options.DryRun {
		paths := manifest.NewPathRange(path, path)
		if options.Recursive {
			paths.End = manifest.NewDirectoryRange(path).End
		}
		err = p.resolveIntents(ctx, members, paths)
	}
	if err != nil {
		return nil, err
	}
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
		// In format 1 only the retirement of the live version keeps earlier ones from being restored.
		retiresLive := slices.ContainsFunc(selected, func(version Version) bool { return version.State == StateLive })
		for _, version := range selected {
			isRestorable := version.State == StateRestorable
			if version.RetiredEpoch == 0 || (isRestorable && members.HasFormat(2)) {
				files = append(files, version.File)
			} else if isRestorable && !retiresLive {
				return nil, requireFormat2(members, fmt.Sprintf("retiring the replaced version of %q from epoch %d", version.Path, version.AddedEpoch))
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
// A large set is certified in batches.
func (p *Publisher) Retire(ctx context.Context, files []File, reason string) (Epoch, error) {
	if err := manifest.ValidateReason(reason); err != nil || reason == "" {
		return Epoch{}, errors.Join(fmt.Errorf("%w: a retirement needs a reason", ErrInvalidArgument), err)
	}
	operations := make([]changeset.Operation, len(files))
	for index, file := range files {
		operations[index] = changeset.Operation{Kind: changeset.Retire, Path: file.Path, Prior: file.version(), Reason: reason}
	}
	measure := func(operation changeset.Operation) (int, int64) {
		return maxDeletionBytes + len(operation.Path) + len(reason), 0
	}
	retirement := &publication{Publisher: p}
	for _, batch := range splitBatches(operations, streamingLimits, measure) {
		if err := retirement.saveItems(ctx, batch, nil, batchUpload{}); err != nil {
			return Epoch{}, err
		}
	}
	return p.client.Epoch(), nil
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
