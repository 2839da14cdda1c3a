package changeset

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// stagedBatch is a publication with [StageBatch].
type stagedBatch struct {
	id          StageID
	publication Publication
}

// stageEditor computes the rows that one set writes to the stages. Its batches touch distinct keys, so their order has no effect.
type stageEditor struct {
	parent State
	stages map[StageID]*Stage
	// hasDirectory is false for a stage that has yet to get its first operation.
	hasDirectory map[StageID]bool
	// values is by key, and nil for a row to delete.
	values map[string][]byte
	// operationCount is the number of operations in all stages.
	operationCount uint64
}

func newStageEditor(parent State) *stageEditor {
	return &stageEditor{parent: parent, stages: map[StageID]*Stage{}, hasDirectory: map[StageID]bool{}, values: map[string][]byte{}, operationCount: parent.Header.StagedCount}
}

func (e *stageEditor) openStage(id StageID) (*Stage, error) {
	if e.stages[id] == nil {
		stage, err := findStage(e.parent.Table, id)
		if err != nil {
			return nil, err
		}
		e.stages[id], e.hasDirectory[id] = &stage, stage.Contents.OperationCount > 0
	}
	return e.stages[id], nil
}

func (e *stageEditor) addBatch(id StageID, publication Publication) error {
	stage, err := e.openStage(id)
	if err != nil {
		return err
	}
	if stage.Owner.precedes(publication.Stage.Owner) {
		stage.Owner = publication.Stage.Owner
	}
	prefix := id.FormatOperationPrefix()
	for _, key := range publication.Stage.Removed {
		if err := e.removeOperation(stage, formatOperationKey(prefix, key)); err != nil {
			return err
		}
	}
	for _, operation := range publication.Operations {
		key := formatOperationKey(prefix, operation.PriorKey())
		if err := e.removeOperation(stage, key); err != nil {
			return err
		}
		if !e.hasDirectory[id] {
			e.hasDirectory[id], stage.BaseEpoch, stage.Directory = true, e.parent.Header.Epoch, operation.Path
		}
		for stage.Directory != "" && !strings.HasPrefix(operation.Path, stage.Directory+"/") {
			stage.Directory = stage.Directory[:max(0, strings.LastIndexByte(stage.Directory, '/'))]
		}
		e.values[key] = appendStagedOperation(nil, operation)
		stage.Contents.AddOperation(operation)
		stage.ByteCount += uint64(operation.Object.Size)
		e.operationCount++
	}
	return nil
}

// removeOperation deletes the row with key, if it exists by now.
func (e *stageEditor) removeOperation(stage *Stage, key string) (err error) {
	row, isEdited := manifest.Row{Key: key}, false
	if row.Value, isEdited = e.values[key]; !isEdited {
		row, _, err = e.parent.Table.Get(key)
	}
	if err != nil || row.Value == nil {
		return err
	}
	operation, err := ParseStagedOperation(row)
	stage.Contents.toggleOperation(operation)
	stage.Contents.OperationCount--
	stage.ByteCount -= uint64(operation.Object.Size)
	e.values[key], e.operationCount = nil, e.operationCount-1
	return err
}

// addJunctions records the paths that the commit must check because of operations.
func (e *stageEditor) addJunctions(id StageID, operations []Operation) error {
	junctions, err := newStageView(e.parent, id).listJunctions(operations)
	for _, path := range junctions {
		e.values[id.formatJunctionPrefix()+path] = []byte{}
	}
	return err
}

// removePurged follows the batches, and removes each operation whose object is in isPurged. It reads every stage.
func (e *stageEditor) removePurged(isPurged map[content.ID]bool) error {
	stages, err := listStages(e.parent.Table, StagePrefix)
	ids := slices.Collect(maps.Keys(e.stages))
	for _, stage := range stages {
		if e.stages[stage.ID] == nil {
			ids = append(ids, stage.ID)
		}
	}
	for index := 0; index < len(ids) && err == nil; index++ {
		id, prefix := ids[index], ids[index].FormatOperationPrefix()
		removeIfPurged := func(row manifest.Row) error {
			operation, err := ParseStagedOperation(row)
			if err != nil || !isPurged[operation.Object.ID] {
				return err
			}
			stage, err := e.openStage(id)
			if err != nil {
				return err
			}
			return e.removeOperation(stage, row.Key)
		}
		for key, value := range e.values {
			if err == nil && value != nil && strings.HasPrefix(key, prefix) {
				err = removeIfPurged(manifest.Row{Key: key, Value: value})
			}
		}
		err = cmp.Or(err, scanRows(manifest.Table{Root: e.parent.Table.Root, Source: manifest.NewReadAhead(e.parent.Table.Source)}, prefix, "", func(row manifest.Row) error {
			if _, isEdited := e.values[row.Key]; isEdited {
				return nil
			}
			return removeIfPurged(row)
		}))
	}
	return err
}

// listRows returns the rows to write in an epoch at unixMilli.
func (e *stageEditor) listRows(unixMilli int64) (rows []manifest.Row, _ error) {
	for id, stage := range e.stages {
		stage.UpdatedUnixMilli = unixMilli
		if e.values[id.formatKey()] = signing.Encode(*stage); stage.Contents.OperationCount > 0 {
			continue
		}
		e.values[id.formatKey()] = nil
		prefix := id.formatJunctionPrefix()
		maps.DeleteFunc(e.values, func(key string, _ []byte) bool { return strings.HasPrefix(key, prefix) })
		if err := scanRows(e.parent.Table, prefix, "", func(row manifest.Row) error { e.values[row.Key] = nil; return nil }); err != nil {
			return nil, err
		}
	}
	for key, value := range e.values {
		rows = append(rows, manifest.Row{Key: key, Epoch: e.parent.nextEpoch(), Value: value})
	}
	return rows, nil
}

// checkStageChange judges the part of publication that concerns its stage. A discard is always valid.
func checkStageChange(parent State, change *FileChange, publication Publication) error {
	if publication.Stage.Action == StageCommit {
		return checkCommit(parent, change, publication.Stage)
	}
	if publication.Stage.Action == StageBatch {
		return checkBatch(parent, StageID{change.Publication.Signer, publication.Stage.Name}, publication)
	}
	return nil
}

// checkBatch rejects a batch of an earlier command, or one that raises a total of its publisher above the limit. It judges the
// batch against the parent epoch alone, so the batches of one set can together exceed it.
func checkBatch(parent State, id StageID, publication Publication) error {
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
	stageCount, operationCount, isNew := 1, editor.stages[id].Contents.OperationCount, true
	for _, stage := range stages {
		if stage.ID == id {
			isNew = false
		} else {
			stageCount, operationCount = stageCount+1, operationCount+stage.Contents.OperationCount
		}
	}
	if err == nil && ((isNew && stageCount > MaxStageCount) || operationCount > MaxStagedOperationCount) {
		return newRejection(CodeInvalid, "", "the publisher would have stageCount=%d with operationCount=%d, and the limits are %d and %d; "+
			"discard a stage with `mirrormesh staged discard`, or publish in parts", stageCount, operationCount, MaxStageCount, MaxStagedOperationCount)
	}
	return err
}
