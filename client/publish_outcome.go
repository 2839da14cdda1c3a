package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

// operationSearch reads the versions of one operation's path, newest first, since a later change may
// have undone its effect. The operation's Prior must have matched in an epoch that was confirmed after the
// call began. Otherwise an equal change that preceded the call would count as the effect.
type operationSearch struct {
	operation changeset.Operation
	// lookupEpoch selects the next version to read.
	lookupEpoch uint64
	// successorEpoch is the added epoch of the version that was read last, or 0.
	successorEpoch uint64
	// changedEpoch is the last epoch that wrote a version that was read.
	changedEpoch uint64
	// appliedEpoch is the epoch that had the operation's effect, or 0.
	appliedEpoch uint64
}

func newOperationSearch(operation changeset.Operation) operationSearch {
	if operation.Prior.IsLive() {
		return operationSearch{operation: operation, lookupEpoch: manifest.NewestEpoch}
	}
	return operationSearch{operation: operation, lookupEpoch: operation.LookupEpoch()}
}

// visitEntry reports whether entry, the version at lookupEpoch, ends the search. The error is an [ErrConflict].
func (s *operationSearch) visitEntry(entry manifest.Entry) (isDone bool, err error) {
	operation := s.operation
	s.changedEpoch = max(s.changedEpoch, entry.ChangedEpoch())
	if entry.AddedEpoch > operation.Prior.AddedEpoch {
		if operation.Kind.HasObject() && entry.Object == operation.Object {
			s.appliedEpoch = entry.AddedEpoch
			return true, nil
		}
		s.successorEpoch, s.lookupEpoch = entry.AddedEpoch, entry.AddedEpoch-1
		if s.lookupEpoch > 0 {
			return false, nil
		}
	} else if entry.AddedEpoch == operation.Prior.AddedEpoch {
		s.appliedEpoch = s.findEffectEpoch(entry)
		isPending := s.successorEpoch == 0 && changeset.VersionOf(entry) == operation.Prior &&
			(operation.Kind != changeset.Restore || (entry.RestoredEpoch == 0 && entry.PurgedEpoch == 0))
		if s.appliedEpoch != 0 || isPending {
			return true, nil
		}
	}
	return true, newChangedPathError(operation.Path, s.changedEpoch)
}

// findEffectEpoch returns the epoch that deleted, retired or restored prior as the operation does, or 0.
func (s *operationSearch) findEffectEpoch(prior manifest.Entry) uint64 {
	isReplaced := s.successorEpoch != 0 && s.successorEpoch == prior.EndedEpoch()
	switch kind, wasLive := s.operation.Kind, s.operation.Prior.IsLive(); {
	case kind == changeset.Delete && !isReplaced:
		return prior.EndedEpoch()
	case kind == changeset.Retire && wasLive && !isReplaced && prior.SupersededEpoch == 0,
		kind == changeset.Retire && !wasLive && (s.operation.IsAppliedIn(prior) || prior.PurgedEpoch != 0):
		return prior.RetiredEpoch
	case kind == changeset.Restore && prior.RestoredEpoch != prior.RetiredEpoch:
		return prior.RestoredEpoch
	default:
		return 0
	}
}

func newChangedPathError(path string, epoch uint64) error {
	return fmt.Errorf("%w: another publisher changed path %q in epoch %d", ErrConflict, path, epoch)
}

// findOperationStates reports, for each operation, whether the newest verified manifest shows that it
// took effect. An operation that did not, and whose Prior does not match, is an [ErrConflict].
func (p *publication) findOperationStates(ctx context.Context, operations []changeset.Operation) ([]bool, error) {
	searches, open := make([]operationSearch, len(operations)), make([]*operationSearch, len(operations))
	for index, operation := range operations {
		searches[index], open[index] = newOperationSearch(operation), &searches[index]
	}
	for len(open) > 0 {
		keys := make([]manifest.Key, len(open))
		for index, search := range open {
			keys[index] = manifest.Key{Path: search.operation.Path, AddedEpoch: search.lookupEpoch}
		}
		entries, err := p.lookupVersionsWithRetry(ctx, keys)
		if err != nil {
			return nil, err
		}
		isDone := make([]bool, len(open))
		for index, entry := range entries {
			if isDone[index], err = open[index].visitEntry(entry); err != nil {
				return nil, err
			}
		}
		open = selectPending(open, isDone)
	}
	isApplied := make([]bool, len(operations))
	p.appliedMutex.Lock()
	defer p.appliedMutex.Unlock()
	for index, search := range searches {
		isApplied[index], p.lastAppliedEpoch = search.appliedEpoch != 0, max(p.lastAppliedEpoch, search.appliedEpoch)
	}
	return isApplied, nil
}

// recordPartialEffect notes the applied operations unless all are. A publication is atomic, so they are another's.
func (p *publication) recordPartialEffect(operations []changeset.Operation, isApplied []bool) {
	if !slices.Contains(isApplied, false) {
		return
	}
	p.appliedMutex.Lock()
	defer p.appliedMutex.Unlock()
	if p.isAppliedByOther == nil {
		p.isAppliedByOther = map[string]bool{}
	}
	for index, operation := range operations {
		if isApplied[index] {
			p.isAppliedByOther[operation.Path] = true
		}
	}
}
