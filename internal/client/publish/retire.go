package publish

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"path"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/listing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

// selectVersions takes every version of one path, oldest first.
func selectVersions(o model.RetireOptions, history []model.Version) (selected []model.Version) {
	for index, version := range history {
		if isSelected(o, version, index == len(history)-1) {
			selected = append(selected, version)
		}
	}
	return selected
}

func isSelected(o model.RetireOptions, version model.Version, isLatest bool) bool {
	switch {
	case o.AllVersions:
		return true
	case o.OldVersions:
		return version.State != model.StateLive
	case o.Epoch != 0:
		return version.AddedEpoch <= o.Epoch && o.Epoch < cmp.Or(getEndedEpoch(version.File), manifest.NewestEpoch)
	default:
		return isLatest && version.SupersededEpoch == 0
	}
}

// groupByPath returns the versions of each path of a result of [Versions].
func groupByPath(versions iter.Seq2[model.Version, error]) iter.Seq2[[]model.Version, error] {
	return listing.NewSequence(func(yield func([]model.Version) bool) error {
		var history []model.Version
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

func getEndedEpoch(f model.File) uint64 { return cmp.Or(f.SupersededEpoch, f.RetiredEpoch) }

func version(f model.File) changeset.Version {
	return changeset.Version{AddedEpoch: f.AddedEpoch, EndedEpoch: getEndedEpoch(f)}
}

// PlanRetirement implements client.Publisher.PlanRetirement.
func (p *Publisher) PlanRetirement(ctx context.Context, path string, options model.RetireOptions) ([]model.File, error) {
	path, err := listing.ParseDirectory(path)
	if err != nil || path == "" {
		return nil, errors.Join(err, fmt.Errorf("%w: name a file or a directory below the root", model.ErrInvalidArgument))
	}
	if _, err := p.findEpoch(ctx, 0); err != nil {
		return nil, err
	}
	if _, err := p.fetchAuthorizedMembership(ctx, path); err != nil {
		return nil, err
	}
	if options.DryRun {
		_, err = session.RetryUnavailable(ctx, p.Timeout, p.client.Refresh)
	} else {
		err = p.certifyFence(ctx, path, options.Recursive)
	}
	if err != nil {
		return nil, err
	}
	files, err := p.selectRetiredVersions(ctx, path, options)
	if err == nil && len(files) > 0 && !options.AllowPartialZarr {
		err = checkOutsideZarrStore(ctx, p.client, path, files)
	}
	if len(files) == 0 && !options.DryRun && (err == nil || errors.Is(err, model.ErrNotFound)) { // No call of Retire follows.
		err = cmp.Or(WaitUntilVisible(ctx, p.client, p.client.Epoch().Number), err)
	}
	if err != nil {
		return nil, err
	}
	return files, nil
}

// certifyFence certifies a publication without operations that fences path, and with isRecursive the paths under it.
// A path that is too long for both ranges in one fence takes two.
func (p *Publisher) certifyFence(ctx context.Context, path string, isRecursive bool) error {
	ranges := []manifest.PathRange{manifest.NewPathRange(path, path)}
	if isRecursive {
		ranges = append(ranges, manifest.NewDirectoryRange(path))
	}
	rangeCount := len(ranges)
	if !changeset.CanFenceRanges(ranges) {
		rangeCount = 1
	}
	for part := range slices.Chunk(ranges, rangeCount) {
		pending := &draft{body: changeset.Publication{Precondition: &changeset.Precondition{Epoch: manifest.NewestEpoch, Ranges: part}}}
		if err := p.retrySave(ctx, func() error { return p.certifyPublication(ctx, pending, nil) }); err != nil {
			return err
		}
	}
	return nil
}

// selectRetiredVersions is [Publisher.PlanRetirement] after its fence.
func (p *Publisher) selectRetiredVersions(ctx context.Context, path string, options model.RetireOptions) ([]model.File, error) {
	if newestEpoch := p.client.Epoch().Number; options.Epoch > newestEpoch {
		return nil, session.NewUnknownEpochError(options.Epoch, newestEpoch)
	}
	if err := p.client.CheckSkippedEpoch(ctx, options.Epoch); err != nil {
		return nil, err
	}
	var files []model.File
	var isKnown, hasSelection bool
	// The rules can restore a version that format 1 purged, once its bytes are published again.
	for history, err := range groupByPath(listing.IterateVersions(ctx, p.client, path, options.Recursive, false)) {
		if err != nil {
			return nil, err
		}
		selected := selectVersions(options, history)
		isKnown, hasSelection = true, hasSelection || len(selected) > 0
		for _, version := range selected {
			if version.RetiredEpoch == 0 || version.State == model.StateRestorable {
				files = append(files, version.File)
			}
		}
	}
	if len(files) == 0 && !options.Recursive {
		if err := p.checkNotDirectory(ctx, path, options.Epoch); err != nil && (!isKnown || !errors.As(err, new(*model.RetiredError))) {
			return nil, err
		}
	}
	switch {
	case hasSelection, isKnown && options.OldVersions:
		return files, nil
	case isKnown && options.Epoch == 0:
		return nil, fmt.Errorf("path %q: %w: it was deleted; pass --epoch or --all-versions to retire its old versions", path, model.ErrNotFound)
	default:
		return nil, fmt.Errorf("path %q: %w", path, model.ErrNotFound)
	}
}

func (p *Publisher) checkNotDirectory(ctx context.Context, path string, epoch uint64) error {
	for _, err := range listing.Walk(ctx, p.client, path, epoch) {
		if err == nil {
			return fmt.Errorf("%w: %q is a directory; pass -r to retire every file under it", model.ErrInvalidArgument, path)
		}
		if !errors.Is(err, model.ErrNotFound) {
			return err
		}
	}
	return nil
}

// Retire implements client.Publisher.Retire.
func (p *Publisher) Retire(ctx context.Context, files []model.File, reason string) (model.Epoch, error) {
	if err := manifest.ValidateReason(reason); err != nil || reason == "" {
		return model.Epoch{}, errors.Join(fmt.Errorf("%w: a retirement needs a reason", model.ErrInvalidArgument), err)
	}
	if _, err := p.fetchAuthorizedMembership(ctx, listFilePaths(files)...); err != nil {
		return model.Epoch{}, err
	}
	sorted := slices.SortedFunc(slices.Values(files), func(left, right model.File) int { return listing.GetKey(left).Compare(listing.GetKey(right)) })
	if owner := newStageOwner(p.client); len(sorted) > 0 {
		err := p.changeVersions(ctx, changeset.Retire, sorted, func(pending []model.File) error {
			operations := make([]changeset.Operation, len(pending))
			for index, file := range pending {
				operations[index] = changeset.Operation{Kind: changeset.Retire, Path: file.Path, Prior: version(file), Reason: reason}
			}
			return certifyOperations(ctx, p, "retire from "+sorted[0].Path, owner, operations)
		})
		if err != nil {
			return model.Epoch{}, err
		}
	}
	epoch := p.client.Epoch()
	return epoch, WaitUntilVisible(ctx, p.client, epoch.Number)
}

// CheckRetirement implements client.Publisher.CheckRetirement.
func (p *Publisher) CheckRetirement(ctx context.Context, path string, options model.RetireOptions, files []model.File) error {
	if options.OldVersions || options.Epoch != 0 {
		return nil
	}
	isPlanned := make(map[manifest.Key]bool, len(files))
	for _, file := range files {
		isPlanned[listing.GetKey(file)] = true
	}
	_, err := session.RetryUnavailable(ctx, p.Timeout, func(ctx context.Context) (none struct{}, _ error) {
		var retiredEpoch uint64
		var oldest *model.Version
		for history, err := range groupByPath(listing.Versions(ctx, p.client, path, options.Recursive)) {
			if err != nil {
				return none, err
			}
			for _, version := range selectVersions(options, history) {
				if isPlanned[listing.GetKey(version.File)] {
					retiredEpoch = max(retiredEpoch, version.RetiredEpoch)
				} else if version.RetiredEpoch == 0 && (oldest == nil || version.AddedEpoch < oldest.AddedEpoch) {
					oldest = &version
				}
			}
		}
		if oldest != nil && oldest.AddedEpoch <= retiredEpoch {
			return none, fmt.Errorf("%w: another publisher saved path %q in epoch %d, and it stays readable",
				model.ErrConflict, oldest.Path, oldest.AddedEpoch)
		}
		return none, nil
	})
	return err
}

// zarrMetadataNames mark a directory whose readers take a file that they cannot list for a chunk of fill values:
// an array of version 2, a group with consolidated metadata, and any node of version 3.
var zarrMetadataNames = []string{".zarray", ".zmetadata", "zarr.json"}

// checkOutsideZarrStore refuses to retire versions, which are at or under retiredPath, if a directory
// above that has Zarr metadata that is not retired, and had not ended when one of them was added.
func checkOutsideZarrStore(ctx context.Context, c *session.Client, retiredPath string, versions []model.File) error {
	var metadataPaths []string
	for directory := retiredPath; directory != "."; {
		directory = path.Dir(directory)
		for _, name := range zarrMetadataNames {
			metadataPaths = append(metadataPaths, path.Join(directory, name))
		}
	}
	proof, err := c.LookupPaths(ctx, c.Checkpoint().Header, metadataPaths, 0)
	if err != nil {
		return err
	}
	for _, entry := range slices.Backward(proof.Entries) {
		isContemporary := func(version model.File) bool { return entry.IsLive() || version.AddedEpoch < entry.EndedEpoch() }
		if entry.AddedEpoch != 0 && !entry.IsRetired() && slices.ContainsFunc(versions, isContemporary) {
			return fmt.Errorf("%w: %q is part of the Zarr store %q, and some readers would replace its retired chunks with the fill value; "+
				"retire the whole store with -r, or pass --allow-partial-zarr", model.ErrInvalidArgument, retiredPath, path.Dir(entry.Path))
		}
	}
	return nil
}
