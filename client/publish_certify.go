package client

import (
	"context"
	"errors"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
)

// errPartlyApplied means that another publication had the effect of some operations, but not all.
var errPartlyApplied = errors.New("another publisher made some of the same changes")

// certifyOperations returns nil once a verified manifest shows the effect of every operation.
func (p *publication) certifyOperations(ctx context.Context, operations []changeset.Operation, receipts []changeset.AttachedReceipt) error {
	if err := p.confirmPlan(); err != nil {
		return err
	}
	var precondition *changeset.Precondition
	if p.checkBeforeUpdate != nil {
		var err error
		if precondition, err = p.checkBeforeUpdate(ctx, operations); err != nil {
			return err
		}
	}
	publication := changeset.Publication{LastValidEpoch: p.computeLastValidEpoch(), Operations: operations, Precondition: precondition}
	change := changeset.Change{Files: changeset.SignPublication(p.key, p.client.archiveID, p.client.Epoch().Number, publication)}
	change.Files.Receipts = receipts
	closeIntent, err := p.registerIntent(ctx, publication, change.Files.Publication.Payload)
	if err != nil {
		return err
	}
	closeRecord := p.client.pending.recordPublication(publication.LastValidEpoch)
	err = p.client.certifyChangeOnLink(ctx, &p.uplink, &p.submissionRetryCount, change, p.Timeout, listPaths(operations), func(ctx context.Context) (bool, error) {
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
	closeRecord(isDecided(err))
	closeIntent(err)
	return err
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

func selectPending[T any](values []T, isApplied []bool) (pending []T) {
	for index, value := range values {
		if !isApplied[index] {
			pending = append(pending, value)
		}
	}
	return pending
}
