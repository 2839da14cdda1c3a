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
	// rows are the changed operations, in the order of their batches. A nil value deletes one.
	rows       []manifest.Row
	parentRows *manifest.RowFinder
	// values has the other rows by key, and nil for one to delete. removePurged moves rows to it.
	values map[string][]byte
	// operationCount is the number of operations in all stages.
	operationCount uint64
}

func newStageEditor(parent State) *stageEditor {
	return &stageEditor{
		parent: parent, stages: map[StageID]*Stage{}, hasDirectory: map[StageID]bool{},
		parentRows: manifest.NewRowFinder(parent.Table), values: map[string][]byte{}, operationCount: parent.Header.StagedCount,
	}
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
	prefix, operations := id.FormatOperationPrefix(), publication.Operations
	e.rows = slices.Grow(e.rows, len(publication.Stage.Removed)+len(operations))
	for _, key := range publication.Stage.Removed {
		if err := e.replaceRow(stage, formatOperationKey(prefix, key), nil); err != nil {
			return err
		}
	}
	values := make([]byte, 0, len(operations)*(stagedHeaderBytes+stagedObjectBytes))
	for _, operation := range operations {
		start := len(values)
		values = appendStagedOperation(values, operation)
		if err := e.replaceRow(stage, formatOperationKey(prefix, operation.PriorKey()), values[start:]); err != nil {
			return err
		}
		if !e.hasDirectory[id] {
			e.hasDirectory[id], stage.BaseEpoch, stage.Directory = true, e.parent.Header.Epoch, operation.Path
		}
		for stage.Directory != "" && !isUnderDirectory(operation.Path, stage.Directory) {
			stage.Directory = stage.Directory[:max(0, strings.LastIndexByte(stage.Directory, '/'))]
		}
		stage.Contents.AddOperation(operation)
		stage.ByteCount += uint64(operation.Object.Size)
		e.operationCount++
	}
	return nil
}

func isUnderDirectory(path, directory string) bool {
	remainder, hasPrefix := strings.CutPrefix(path, directory)
	return hasPrefix && strings.HasPrefix(remainder, "/")
}

// replaceRow writes value to key, which the set has not edited yet, and subtracts the operation that the parent epoch has there.
func (e *stageEditor) replaceRow(stage *Stage, key string, value []byte) error {
	e.rows = append(e.rows, manifest.Row{Key: key, Epoch: e.parent.nextEpoch(), Value: value})
	row, exists, err := e.parentRows.Get(key)
	if !exists {
		return err
	}
	operation, err := ParseStagedOperation(row)
	e.subtractOperation(stage, operation)
	return err
}

func (e *stageEditor) subtractOperation(stage *Stage, operation Operation) {
	stage.Contents.toggleOperation(operation)
	stage.Contents.OperationCount--
	stage.ByteCount -= uint64(operation.Object.Size)
	e.operationCount--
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
	for _, row := range e.rows {
		e.values[row.Key] = row.Value
	}
	e.rows = nil
	for index := 0; index < len(ids) && err == nil; index++ {
		id, prefix := ids[index], ids[index].FormatOperationPrefix()
		removeIfPurged := func(row manifest.Row) error {
			operation, err := ParseStagedOperation(row)
			if err != nil || !isPurged[operation.Object.ID] {
				return err
			}
			stage, err := e.openStage(id)
			if err == nil {
				e.subtractOperation(stage, operation)
				e.values[row.Key] = nil
			}
			return err
		}
		for key, value := range e.values {
			if err == nil && value != nil && strings.HasPrefix(key, prefix) {
				err = removeIfPurged(manifest.Row{Key: key, Value: value})
			}
		}
		err = cmp.Or(err, scanRows(manifest.Table{Root: e.parent.Table.Root, Source: manifest.NewReadAhead(e.parent.Table.Source, 0)}, prefix, "", func(row manifest.Row) error {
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
	return append(rows, e.rows...), nil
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
	own, err := findStage(parent.Table, id)
	if err != nil {
		return err
	}
	addedCount, err := countAddedRows(parent.Table, id, publication)
	switch owner := publication.Stage.Owner; {
	case err != nil:
		return err
	case owner.Epoch > parent.Header.Epoch:
		return newRejection(CodeInvalid, "", "the owner's epoch=%d is after the parent epoch=%d", owner.Epoch, parent.Header.Epoch)
	case owner.precedes(own.Owner):
		return newRejection(CodeStage, "", "a later command with this key has taken over stage %.200q", id.Name)
	case addedCount <= 0:
		return nil
	}
	stages, err := listStages(parent.Table, FormatStagePrefix(id.Publisher))
	stageCount, operationCount, isNew := 1, own.Contents.OperationCount+uint64(addedCount), true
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

// countAddedRows returns the difference that a batch makes to the number of operations of its stage.
func countAddedRows(table manifest.Table, id StageID, publication Publication) (count int, err error) {
	rows, prefix := manifest.NewRowFinder(table), id.FormatOperationPrefix()
	subtractExisting := func(key manifest.Key) {
		var exists bool
		if _, exists, err = rows.Get(formatOperationKey(prefix, key)); exists {
			count--
		}
	}
	for index := 0; index < len(publication.Stage.Removed) && err == nil; index++ {
		subtractExisting(publication.Stage.Removed[index])
	}
	for index := 0; index < len(publication.Operations) && err == nil; index++ {
		subtractExisting(publication.Operations[index].PriorKey())
	}
	return count + len(publication.Operations), err
}
