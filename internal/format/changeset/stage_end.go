package changeset

import (
	"cmp"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

// stageChunkOperationCount is the number of staged operations that are in memory at a time.
const stageChunkOperationCount = 8192

// PageStore keeps the pages of an epoch that ends a stage, since they need not fit in memory.
type PageStore interface {
	// StorePages makes pages readable through the sources of the [State], at least until the next epoch is certified.
	StorePages(pages []*manifest.Page) error
}

// stageEnd is the end of a stage by a commit, a discard or its expiry.
type stageEnd struct {
	id       StageID
	isCommit bool
}

// scanStage calls visit with the operations of a stage in order, a chunk at a time.
func scanStage(table manifest.Table, id StageID, visit func([]Operation) error) error {
	var chunk []Operation
	var visitErr error
	err := table.Scan(id.FormatOperationPrefix(), "", func(row manifest.Row) bool {
		var operation Operation
		operation, visitErr = ParseStagedOperation(row)
		if chunk = append(chunk, operation); visitErr == nil && len(chunk) == stageChunkOperationCount {
			chunk, visitErr = chunk[:0], visit(chunk)
		}
		return visitErr == nil
	})
	if err = cmp.Or(err, visitErr); err != nil || len(chunk) == 0 {
		return err
	}
	return visit(chunk)
}

// checkCommit judges the staged operations as those of change. Their receipts and descriptions were
// judged when they were staged, and stay valid, since holders and the object index treat them as live.
func checkCommit(parent State, change *FileChange, stageChange *StageChange) error {
	id := StageID{change.Publication.Signer, stageChange.Name}
	stage, err := findStage(parent.Table, id)
	if err != nil {
		return err
	}
	if expected := stageChange.Contents.OperationCount; stage.OperationCount != expected {
		return newRejection(CodeStage, "", "stage %.200q has operationCount=%d, expected %d", id.Name, stage.OperationCount, expected)
	}
	var hasher StageHasher
	paths := stagedPathChecker{parent: parent, prefix: id.FormatOperationPrefix()}
	err = scanStage(parent.Table, id, func(operations []Operation) error {
		for _, operation := range operations {
			hasher.AddOperation(operation)
		}
		return cmp.Or(parent.checkPrefixes(id.Publisher, operations), parent.checkPriors(operations),
			parent.checkFences(*change.BaseEpoch, operations), paths.checkAdditions(operations))
	})
	if err == nil && hasher.Sum() != stageChange.Contents {
		return newRejection(CodeStage, "", "stage %.200q has digest=%s, expected %s", id.Name, hasher.Sum().Digest, stageChange.Contents.Digest)
	}
	return err
}

// stagedPathChecker finds the additions of a stage that would make a path both a file and a directory.
type stagedPathChecker struct {
	parent State
	// prefix is that of the stage's operations.
	prefix string
	added  manifest.FileStack
}

// checkAdditions takes the chunks of the stage in order.
func (c *stagedPathChecker) checkAdditions(operations []Operation) error {
	checkedDirectories := map[string]bool{}
	for _, operation := range operations {
		if operation.Kind != Add {
			continue
		}
		path := operation.Path
		if file := c.added.PushFile(path); file != "" {
			return newRejection(CodePathConflict, path, "another operation adds the file %q", file)
		}
		if err := c.parent.checkNewPath(path, checkedDirectories, c.isDeleted); err != nil {
			return err
		}
	}
	return nil
}

func (c *stagedPathChecker) isDeleted(entry manifest.Entry) (bool, error) {
	row, ok, err := c.parent.Table.Get(formatOperationKey(c.prefix, entry.Key()))
	if !ok {
		return false, err
	}
	operation, err := ParseStagedOperation(row)
	return operation.Kind == Delete, err
}

// findExpiredStage returns the first stage that has expired or whose publisher is revoked, and that has no batch in the set.
func findExpiredStage(parent State, batches *stageEditor) (*stageEnd, error) {
	if parent.Header.StagedCount == 0 {
		return nil, nil
	}
	stages, err := listStages(parent.Table, StagePrefix)
	for _, stage := range stages {
		isExpired := parent.Header.Time().After(stage.GetExpiryTime()) || !parent.Members.IsPublisher(stage.ID.Publisher)
		if isExpired && batches.stages[stage.ID] == nil {
			return &stageEnd{id: stage.ID}, err
		}
	}
	return nil, err
}

// apply removes the stage from next, and writes its operations to the manifest if it is committed.
func (e *stageEnd) apply(parent State, next *nextTrees) error {
	prefix := e.id.FormatOperationPrefix()
	err := scanStage(parent.Table, e.id, func(operations []Operation) (err error) {
		var entries []manifest.Entry
		if e.isCommit {
			if entries, err = parent.appendEntries(nil, operations, e.id.Publisher); err != nil {
				return err
			}
		}
		rows := make([]manifest.Row, len(operations))
		for index, operation := range operations {
			rows[index].Key = formatOperationKey(prefix, operation.PriorKey())
		}
		next.stagedCount -= uint64(len(rows))
		return next.spillUpdate(parent.Pages, entries, rows)
	})
	if err != nil {
		return err
	}
	return next.spillUpdate(parent.Pages, nil, []manifest.Row{{Key: e.id.formatKey()}})
}
