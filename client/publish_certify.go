package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// errPartlyApplied means that another publication had the effect of some operations, but not all.
var errPartlyApplied = errors.New("another publisher made some of the same changes")

// changedPathError is an [ErrConflict] with a change that another publisher made in epoch.
type changedPathError struct {
	path  string
	epoch uint64
}

func (e *changedPathError) Error() string {
	return fmt.Sprintf("%v: another publisher changed path %q in epoch %d", ErrConflict, e.path, e.epoch)
}

func (e *changedPathError) Unwrap() error { return ErrConflict }

// certifyOperations returns nil once a verified manifest shows the effect of every operation.
func (p *publication) certifyOperations(ctx context.Context, operations []changeset.Operation, receipts []changeset.AttachedReceipt) error {
	publication := changeset.Publication{LastValidEpoch: p.computeLastValidEpoch(), Operations: operations}
	change := changeset.Change{Files: &changeset.FileChange{Publication: signing.Sign(p.key, p.client.archiveID, publication), Receipts: receipts}}
	return p.client.certifyChange(ctx, change, p.Timeout, listPaths(operations), func(ctx context.Context) (bool, error) {
		states, err := p.findOperationStates(ctx, operations)
		if err != nil {
			return false, err
		}
		pendingCount := len(selectPending(operations, states))
		if pendingCount > 0 && pendingCount < len(operations) {
			err = errPartlyApplied
		}
		return pendingCount == 0, err
	})
}

func (p *Publisher) computeLastValidEpoch() uint64 {
	return p.client.checkpoint().Header.Epoch + p.client.genesis.Policy.ValidEpochCount
}

func listPaths(operations []changeset.Operation) []string {
	paths := make([]string, len(operations))
	for index, operation := range operations {
		paths[index] = operation.Path
	}
	return paths
}

// findOperationStates reports, for each operation, whether the newest verified manifest shows its
// effect. A path in any third state is an [ErrConflict].
func (p *publication) findOperationStates(ctx context.Context, operations []changeset.Operation) ([]bool, error) {
	if p.speculation != nil {
		if _, err := p.speculation.findStartEpoch(); err != nil {
			return nil, err
		}
	}
	keys := make([]manifest.Key, len(operations))
	for index, operation := range operations {
		keys[index] = manifest.Key{Path: operation.Path, AddedEpoch: operation.LookupEpoch()}
	}
	entries, err := retryUnavailable(ctx, p.Timeout, func(ctx context.Context) ([]manifest.Entry, error) { return p.client.lookupVersions(ctx, keys) })
	if err != nil {
		return nil, err
	}
	isApplied := make([]bool, len(operations))
	for index, entry := range entries {
		isApplied[index] = operations[index].IsAppliedIn(entry)
		if !isApplied[index] && changeset.VersionOf(entry) != operations[index].Prior {
			return nil, &changedPathError{entry.Path, entry.ChangedEpoch()}
		}
	}
	return isApplied, nil
}

func selectPending[T any](values []T, isApplied []bool) (pending []T) {
	for index, value := range values {
		if !isApplied[index] {
			pending = append(pending, value)
		}
	}
	return pending
}
