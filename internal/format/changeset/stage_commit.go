package changeset

import (
	"cmp"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

// stageView reads one stage in the parent epoch.
type stageView struct {
	parent State
	// prefix is that of the rows of its operations.
	prefix string
}

// findOperation returns the first operation that selector selects, whose path is not before start, and that isSelected accepts.
// Its Kind is 0 if there is none. A selector is a path followed by NUL, a directory followed by a slash, or "" for all.
func (v stageView) findOperation(selector, start string, isSelected func(Operation) bool) (found Operation, _ error) {
	var parseErr error
	err := v.parent.Table.Scan(v.prefix+selector, v.prefix+start, func(row manifest.Row) bool {
		var operation Operation
		if operation, parseErr = ParseStagedOperation(row); parseErr == nil && isSelected(operation) {
			found = operation
		}
		return parseErr == nil && found.Kind == 0
	})
	return found, cmp.Or(err, parseErr)
}

func isAnyOperation(Operation) bool { return true }

func isAddition(operation Operation) bool { return operation.Kind == Add }

// checkCommit judges the staged operations as those of change. Servers check a pending change many times, so it reads
// only what can have become invalid since each was staged. Receipts and descriptions cannot: holders and the object
// index treat a staged object as live, and a purge removes its operations.
func checkCommit(parent State, change *FileChange, commit *StageChange) error {
	id := StageID{change.Publication.Signer, commit.Name}
	stage, err := findStage(parent.Table, id)
	if err != nil {
		return err
	}
	if stage.Contents != commit.Contents {
		return newRejection(CodeStage, "", "stage %.200q has %+v, expected %+v", id.Name, stage.Contents, commit.Contents)
	}
	view := stageView{parent, id.FormatOperationPrefix()}
	if err := cmp.Or(view.checkPrefixes(id), view.checkChangedPaths(stage), view.checkFences(*change.BaseEpoch)); err != nil {
		return err
	}
	return scanRows(parent.Table, id.formatJunctionPrefix(), "", func(row manifest.Row) error {
		return view.checkJunction(row.Key[stagedPathOffset:])
	})
}

// checkPrefixes checks the first operation, and the first after each range of the publisher.
func (v stageView) checkPrefixes(id StageID) error {
	publisher, _, _ := v.parent.Members.FindPublisher(id.Publisher)
	for _, allowed := range append(publisher.ListRanges(), manifest.PathRange{}) {
		operation, err := v.findOperation("", allowed.End, func(operation Operation) bool { return operation.Path >= allowed.End })
		if err == nil && operation.Kind != 0 {
			err = v.parent.checkPrefixes(id.Publisher, []Operation{operation})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkFences checks the first operation that each range of a later fence covers.
func (v stageView) checkFences(baseEpoch uint64) error {
	return scanRows(v.parent.Table, fenceRowPrefix, makeEpochPrefix(fenceRowPrefix, baseEpoch+1), func(row manifest.Row) error {
		return checkFenceRanges(row, v.parent.budget, func(fence *Precondition, paths manifest.PathRange) (string, error) {
			operation, err := v.findOperation("", paths.Start, func(operation Operation) bool {
				return paths.IsBefore(operation.Path) || !fence.isExcluded(operation.Path, v.parent.budget)
			})
			if paths.IsBefore(operation.Path) {
				return "", err
			}
			return operation.Path, err
		})
	})
}

// checkChangedPaths checks the operations at, above and under each path that has changed since the stage began.
func (v stageView) checkChangedPaths(stage Stage) (failure error) {
	checkedDirectories := map[string]bool{}
	checkAncestors := func(path string) (err error) {
		for directory := range listAncestors(path) {
			if err != nil || checkedDirectories[directory] {
				break
			}
			checkedDirectories[directory], err = true, v.checkJunction(directory)
		}
		return err
	}
	prefix := manifest.FormatPrefix(stage.Directory)
	if err := checkAncestors(prefix); err != nil {
		return err
	}
	err := v.parent.Tree.ScanChanged(prefix, manifest.Key{}, stage.BaseEpoch, func(entry manifest.Entry) bool {
		var operations []Operation
		_, failure = v.findOperation(entry.Path+"\x00", "", func(operation Operation) bool { operations = append(operations, operation); return false })
		if failure = cmp.Or(failure, v.parent.checkPriors(operations)); failure == nil && entry.IsLive() {
			failure = cmp.Or(v.checkJunction(entry.Path), checkAncestors(entry.Path))
		}
		return failure == nil
	})
	return cmp.Or(err, failure)
}

// checkJunction rejects the stage if path would be both a file and a directory after its commit.
func (v stageView) checkJunction(path string) error {
	if isFile, err := v.hasFileAfterCommit(path + "\x00"); !isFile {
		return err
	}
	if isDirectory, err := v.hasFileAfterCommit(path + "/"); !isDirectory {
		return err
	}
	return newRejection(CodePathConflict, path, "it would be both a file and a directory")
}

// scanLive visits the live entries that selector selects, until visit returns false.
func (v stageView) scanLive(selector string, visit func(manifest.Entry) bool) error {
	path, isFile := strings.CutSuffix(selector, "\x00")
	return v.parent.Tree.ScanLive(path, manifest.Key{}, manifest.NewestEpoch, func(entry manifest.Entry) bool {
		return (!isFile || entry.Path == path) && visit(entry)
	})
}

// hasFileAfterCommit reports whether the stage adds or leaves a file that selector selects.
func (v stageView) hasFileAfterCommit(selector string) (isFound bool, failure error) {
	if added, err := v.findOperation(selector, "", isAddition); added.Kind != 0 || err != nil {
		return err == nil, err
	}
	err := v.scanLive(selector, func(entry manifest.Entry) bool {
		var deletion Operation
		deletion, failure = v.findOperation(entry.Path+"\x00", "", func(operation Operation) bool { return operation.Kind == Delete })
		isFound = failure == nil && deletion.Kind == 0
		return deletion.Kind != 0
	})
	return isFound, cmp.Or(err, failure)
}

// listJunctions returns each path that the additions among operations could make both a file and a directory,
// together with the manifest or with the stage. No set has two additions that conflict in that way.
func (v stageView) listJunctions(operations []Operation) (junctions []string, err error) {
	isUsed := func(selector string) bool {
		staged, findErr := v.findOperation(selector, "", isAnyOperation)
		isFound := staged.Kind != 0
		err = cmp.Or(err, findErr, v.scanLive(selector, func(manifest.Entry) bool { isFound = true; return false }))
		return isFound
	}
	// hasFiles is by the selector of a directory. Most additions are in one without files, and need no scan of their own.
	hasFiles, checkedDirectories := map[string]bool{}, map[string]bool{}
	for index := 0; index < len(operations) && err == nil; index++ {
		if !isAddition(operations[index]) {
			continue
		}
		path := operations[index].Path
		parent := path[:strings.LastIndexByte(path, '/')+1]
		if _, isKnown := hasFiles[parent]; !isKnown {
			hasFiles[parent] = isUsed(parent)
		}
		if hasFiles[parent] && isUsed(path+"/") {
			junctions = append(junctions, path)
		}
		for directory := range listAncestors(path) {
			if checkedDirectories[directory] {
				break
			}
			if checkedDirectories[directory] = true; isUsed(directory + "\x00") {
				junctions = append(junctions, directory)
			}
		}
	}
	return junctions, err
}
