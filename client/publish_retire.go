package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

// RetireOptions configures [Publisher.PlanRetirement]. The zero value selects one file.
type RetireOptions struct {
	// Recursive selects every file under the path.
	Recursive bool
}

// PlanRetirement returns the live files that retiring path would affect. The result is empty
// if path names a file that is already retired.
func (p *Publisher) PlanRetirement(ctx context.Context, path string, options RetireOptions) ([]File, error) {
	path, err := parseDirectory(path)
	if err != nil || path == "" {
		return nil, errors.Join(err, fmt.Errorf("%w: name a file or a directory below the root", ErrInvalidArgument))
	}
	if err := p.checkAuthority(ctx); err != nil {
		return nil, err
	}
	proof, err := p.lookupNewestPaths(ctx, []string{path})
	if err != nil {
		return nil, err
	}
	latest := proof.entries[0]
	if changeset.VersionOf(latest).IsLive() {
		return []File{newFile(latest)}, nil
	}
	var files []File
	for file, err := range p.client.Walk(ctx, path, 0) {
		switch {
		case errors.Is(err, ErrNotFound) && latest.RetiredEpoch != 0:
			return nil, nil
		case errors.Is(err, ErrNotFound):
			return nil, fmt.Errorf("path %q: %w", path, ErrNotFound)
		case err != nil:
			return nil, err
		case !options.Recursive:
			return nil, fmt.Errorf("%w: %q is a directory; pass -r to retire every file under it", ErrInvalidArgument, path)
		}
		files = append(files, file)
	}
	return files, nil
}

// Retire ends the given versions of files, and returns a certified epoch in which all are retired.
// A path that has been replaced since is an [ErrConflict]. A large set is certified in batches.
func (p *Publisher) Retire(ctx context.Context, files []File, reason string) (Epoch, error) {
	if err := manifest.ValidateReason(reason); err != nil || reason == "" {
		return Epoch{}, errors.Join(fmt.Errorf("%w: a retirement needs a reason", ErrInvalidArgument), err)
	}
	operations := make([]changeset.Operation, len(files))
	for index, file := range files {
		operations[index] = changeset.Operation{Kind: changeset.Retire, Path: file.Path, Prior: changeset.Version{AddedEpoch: file.AddedEpoch}, Reason: reason}
	}
	for batch := range splitBatches(operations, func(operation changeset.Operation) (int, int64) { return len(operation.Path) + len(reason), 0 }) {
		if err := p.retireBatch(ctx, batch); err != nil {
			return Epoch{}, err
		}
	}
	return p.client.Epoch(), nil
}

func (p *Publisher) retireBatch(ctx context.Context, operations []changeset.Operation) error {
	for len(operations) > 0 {
		if err := p.certifyOperations(ctx, operations, nil); !errors.Is(err, errPartlyApplied) {
			return err
		}
		states, err := p.findOperationStates(ctx, operations)
		if err != nil {
			return err
		}
		operations = selectPending(operations, states)
	}
	return nil
}
