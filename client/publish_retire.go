package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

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
}

func (o RetireOptions) isSelected(version Version) bool {
	switch {
	case o.AllVersions:
		return true
	case o.OldVersions:
		return version.State != StateLive
	case o.Epoch != 0:
		return version.AddedEpoch <= o.Epoch && o.Epoch < cmp.Or(version.endedEpoch(), manifest.NewestEpoch)
	default:
		return version.SupersededEpoch == 0 && version.State != StateRestorable
	}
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
	if err != nil {
		return nil, err
	}
	if newestEpoch := p.client.Epoch().Number; options.Epoch > newestEpoch {
		return nil, newUnknownEpochError(options.Epoch, newestEpoch)
	}
	var files []File
	var isKnown, hasSelection bool
	for version, err := range p.client.Versions(ctx, path, options.Recursive) {
		if err != nil {
			return nil, err
		}
		isKnown = true
		if !options.isSelected(version) {
			continue
		}
		hasSelection = true
		if version.RetiredEpoch == 0 || (version.State == StateRestorable && members.HasFormat(2)) {
			files = append(files, version.File)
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
		if err := retirement.saveItems(ctx, batch, nil, nil); err != nil {
			return Epoch{}, err
		}
	}
	return p.client.Epoch(), nil
}
