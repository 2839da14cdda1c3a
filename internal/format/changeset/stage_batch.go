package changeset

import (
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// stagedBatch is a publication with [StageBatch].
type stagedBatch struct {
	id          StageID
	publication Publication
}

// stageEditor computes the rows that the batches of one set write. Those batches touch distinct keys, so their order has no effect.
type stageEditor struct {
	parent State
	stages map[StageID]*Stage
	rows   []manifest.Row
	// operationCount is the number of operations in all stages.
	operationCount uint64
}

func newStageEditor(parent State) *stageEditor {
	return &stageEditor{parent: parent, stages: map[StageID]*Stage{}, operationCount: parent.Header.StagedCount}
}

func (e *stageEditor) addBatch(id StageID, publication Publication) error {
	if e.stages[id] == nil {
		stage, err := findStage(e.parent.Table, id)
		if err != nil {
			return err
		}
		e.stages[id] = &stage
	}
	stage, prefix := e.stages[id], id.FormatOperationPrefix()
	if stage.Owner.precedes(publication.Stage.Owner) {
		stage.Owner = publication.Stage.Owner
	}
	for _, key := range publication.Stage.Removed {
		if err := e.replaceRow(stage, formatOperationKey(prefix, key), nil); err != nil {
			return err
		}
	}
	for _, operation := range publication.Operations {
		if err := e.replaceRow(stage, formatOperationKey(prefix, operation.PriorKey()), appendStagedOperation(nil, operation)); err != nil {
			return err
		}
		stage.OperationCount++
		stage.ByteCount += uint64(operation.Object.Size)
		e.operationCount++
	}
	return nil
}

// replaceRow subtracts the operation that key has in the parent epoch from the totals. A nil value deletes it.
func (e *stageEditor) replaceRow(stage *Stage, key string, value []byte) error {
	e.rows = append(e.rows, manifest.Row{Key: key, Epoch: e.parent.nextEpoch(), Value: value})
	row, ok, err := e.parent.Table.Get(key)
	if !ok {
		return err
	}
	previous, err := ParseStagedOperation(row)
	stage.OperationCount--
	stage.ByteCount -= uint64(previous.Object.Size)
	e.operationCount--
	return err
}

// listRows returns the rows of the operations and of their stages, for an epoch at unixMilli.
func (e *stageEditor) listRows(unixMilli int64) []manifest.Row {
	rows := e.rows
	for id, stage := range e.stages {
		row := manifest.Row{Key: id.formatKey(), Epoch: e.parent.nextEpoch()}
		if stage.UpdatedUnixMilli = unixMilli; stage.OperationCount > 0 {
			row.Value = signing.Encode(*stage)
		}
		rows = append(rows, row)
	}
	return rows
}

// checkStageChange rejects a batch of an earlier command, or one that raises a total of its publisher above the limit. It judges the
// batch against the parent epoch alone, so the batches of one set can together exceed it.
func checkStageChange(parent State, id StageID, publication Publication) error {
	if publication.Stage.endsStage() {
		return nil
	}
	editor, owner := newStageEditor(parent), publication.Stage.Owner
	switch err := editor.addBatch(id, publication); {
	case err != nil:
		return err
	case owner.Epoch > parent.Header.Epoch:
		return newRejection(CodeInvalid, "", "the owner's epoch=%d is after the parent epoch=%d", owner.Epoch, parent.Header.Epoch)
	case editor.stages[id].Owner != owner:
		return newRejection(CodeStage, "", "a later command with this key has taken over stage %.200q", id.Name)
	case editor.operationCount <= parent.Header.StagedCount:
		return nil
	}
	stages, err := listStages(parent.Table, FormatStagePrefix(id.Publisher))
	stageCount, operationCount, isNew := 1, editor.stages[id].OperationCount, true
	for _, stage := range stages {
		if stage.ID == id {
			isNew = false
		} else {
			stageCount, operationCount = stageCount+1, operationCount+stage.OperationCount
		}
	}
	if err == nil && ((isNew && stageCount > MaxStageCount) || operationCount > MaxStagedOperationCount) {
		return newRejection(CodeInvalid, "", "the publisher would have stageCount=%d with operationCount=%d, and the limits are %d and %d; "+
			"discard a stage with `mirrormesh staged discard`, or publish in parts", stageCount, operationCount, MaxStageCount, MaxStagedOperationCount)
	}
	return err
}
