package publish

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/listing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

// commitTimeoutPerOperation extends the timeout of the change that ends a stage: by 2 minutes for a million operations.
const commitTimeoutPerOperation = 120 * time.Microsecond

// ListStages implements client.Publisher.ListStages.
func (p *Publisher) ListStages(ctx context.Context) ([]model.Stage, error) {
	if _, err := p.client.Refresh(ctx); err != nil {
		return nil, err
	}
	stages := []model.Stage{}
	for stage, err := range listing.ScanRows(ctx, p.client, changeset.FormatStagePrefix(p.key.Public()), 0, changeset.ParseStage) {
		if err != nil {
			return nil, err
		}
		stages = append(stages, model.Stage{
			Name: stage.ID.Name, OperationCount: stage.Contents.OperationCount, ByteCount: stage.ByteCount,
			UpdatedTime: time.UnixMilli(stage.UpdatedUnixMilli).UTC(), ExpiryTime: stage.GetExpiryTime().UTC(),
		})
	}
	return stages, nil
}

// DiscardStage implements client.Publisher.DiscardStage.
func (p *Publisher) DiscardStage(ctx context.Context, stage model.Stage) error {
	if _, err := p.fetchAuthorizedMembership(ctx); err != nil {
		return err
	}
	_, err := certifyStageChange(ctx, p, changeset.Publication{Stage: &changeset.StageChange{Action: changeset.StageDiscard, Name: stage.Name}}, stage.OperationCount, nil)
	return err
}

// certifyStageChange certifies body, which has no object, and makes every voter read readCount staged operations.
func certifyStageChange(ctx context.Context, p *Publisher, body changeset.Publication, readCount uint64, revise preconditionReviser) (*draft, error) {
	pending := &draft{body: body, revise: revise, extraTimeout: time.Duration(readCount) * commitTimeoutPerOperation}
	return pending, p.retrySave(ctx, func() error { return p.certifyPublication(ctx, pending, nil) })
}

// stageWriter compares the operations of a call, in ascending order of their prior keys, with its stage.
// It removes those that only the stage has, and the caller certifies those that the stage lacks.
type stageWriter struct {
	publisher *Publisher
	id        changeset.StageID
	owner     changeset.StageOwner
	contents  changeset.StageContents
	removals  *batcher[manifest.Key]
	// revise is that of the commit's [draft].
	revise preconditionReviser
	// next yields the staged operations. It is ahead of the call, so it never meets the call's own batches.
	next  func() (changeset.Operation, error, bool)
	close func()
	// staged, err and hasStaged are its last result.
	staged    changeset.Operation
	err       error
	hasStaged bool
}

// newStageOwner returns the owner of a call that begins to stage now. The call keeps it when it plans again.
func newStageOwner(c *session.Client) changeset.StageOwner {
	return changeset.StageOwner{Epoch: c.Epoch().Number, UnixNano: time.Now().UnixNano()}
}

func openStageWriter(ctx context.Context, p *Publisher, name string, owner changeset.StageOwner) *stageWriter {
	w := &stageWriter{publisher: p, owner: owner, id: changeset.StageID{Publisher: p.key.Public(), Name: name}}
	w.removals = newBatcher(streamingLimits, func(key manifest.Key) (int, int64) { return maxDeletionBytes + len(key.Path), 0 }, func(keys []manifest.Key) error {
		change := w.newBatchChange()
		change.Removed = keys
		_, err := certifyStageChange(ctx, p, changeset.Publication{Stage: change}, 0, nil)
		return err
	})
	w.next, w.close = iter.Pull2(listing.ScanRows(ctx, p.client, w.id.FormatOperationPrefix(), p.Timeout, changeset.ParseStagedOperation))
	w.staged, w.err, w.hasStaged = w.next()
	return w
}

func (w *stageWriter) newBatchChange() *changeset.StageChange {
	return &changeset.StageChange{Action: changeset.StageBatch, Name: w.id.Name, Owner: w.owner}
}

// removeBefore removes the staged operations that precede key.
func (w *stageWriter) removeBefore(key manifest.Key) error {
	for ; w.err == nil && w.hasStaged && w.staged.PriorKey().Compare(key) < 0; w.staged, w.err, w.hasStaged = w.next() {
		if err := w.removals.addItem(w.staged.PriorKey()); err != nil {
			return err
		}
	}
	return w.err
}

// mergeOperation takes the call's next operation, and reports whether the stage has it.
func (w *stageWriter) mergeOperation(operation changeset.Operation) (isStaged bool, _ error) {
	w.contents.AddOperation(operation)
	if err := w.removeBefore(operation.PriorKey()); err != nil || !w.hasStaged || w.staged.PriorKey() != operation.PriorKey() {
		return false, err
	}
	isStaged = w.staged == operation
	w.staged, w.err, w.hasStaged = w.next()
	return isStaged, nil
}

// commit follows the last batch, and certifies body with the call's operations.
func (w *stageWriter) commit(ctx context.Context, body changeset.Publication) (*draft, error) {
	if err := w.removeBefore(manifest.Key{Path: "\xff"}); err != nil { // No path has this byte.
		return nil, err
	}
	if err := w.removals.flush(); err != nil {
		return nil, err
	}
	contents := w.contents
	if contents.OperationCount > 0 {
		body.Stage = &changeset.StageChange{Action: changeset.StageCommit, Name: w.id.Name, Contents: contents}
	}
	final, err := certifyStageChange(ctx, w.publisher, body, contents.OperationCount, w.revise)
	if rejection, ok := errors.AsType[*changeset.Rejection](err); ok && rejection.Code == changeset.CodeStage {
		return nil, fmt.Errorf("%w: another command with this key changed stage %q", errPlanOutdated, w.id.Name)
	}
	return final, err
}

// certifyOperations certifies operations, which have no object and ascend by their prior keys, in one epoch.
func certifyOperations(ctx context.Context, p *Publisher, stageName string, owner changeset.StageOwner, operations []changeset.Operation) error {
	measure := func(operation changeset.Operation) (int, int64) {
		return maxDeletionBytes + len(operation.Path) + len(operation.Reason), 0
	}
	if len(splitBatches(operations, singleLimits, measure)) <= 1 {
		return p.certifyPublication(ctx, &draft{body: changeset.Publication{Operations: operations}}, nil)
	}
	stage := openStageWriter(ctx, p, stageName, owner)
	defer stage.close()
	var missing []changeset.Operation
	for _, operation := range operations {
		if isStaged, err := stage.mergeOperation(operation); err != nil {
			return err
		} else if !isStaged {
			missing = append(missing, operation)
		}
	}
	err := runBatches(ctx, p.Timeout/4, func(ctx context.Context, window *batchWindow) error {
		return startBatches(ctx, window, missing, measure, func(batch []changeset.Operation, gate submissionGate) error {
			if err := gate(ctx); err != nil {
				return err
			}
			_, err := certifyStageChange(ctx, p, changeset.Publication{Operations: batch, Stage: stage.newBatchChange()}, 0, nil)
			return err
		})
	})
	if err == nil {
		_, err = stage.commit(ctx, changeset.Publication{})
	}
	return err
}
