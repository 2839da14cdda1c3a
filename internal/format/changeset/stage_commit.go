package changeset

import (
	"cmp"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

// stageView reads one stage in the parent epoch. It is not safe for concurrent use.
type stageView struct {
	parent State
	// prefix is that of the rows of its operations.
	prefix string
	rows   *manifest.RowCursor
	live   *manifest.EntryCursor
}

func newStageView(parent State, id StageID) stageView {
	return stageView{parent, id.FormatOperationPrefix(), manifest.NewRowCursor(parent.Table), manifest.NewLiveCursor(parent.Tree)}
}

// findOperation returns the first operation that selector selects, whose path is not before start, and that isSelected accepts.
// Its Kind is 0 if there is none. A selector is a path followed by NUL, a directory followed by a slash, or "" for all.
func (v stageView) findOperation(selector, start string, isSelected func(Operation) bool) (Operation, error) {
	for after := v.prefix + max(selector, start); ; {
		row, err := v.rows.FindRow(after)
		if err = cmp.Or(err, v.parent.budget.recordSteps(lookupStepCount)); err != nil {
			return Operation{}, err
		}
		if suffix, isStaged := strings.CutPrefix(row.Key, v.prefix); !isStaged || !strings.HasPrefix(suffix, selector) {
			return Operation{}, nil
		}
		if operation, err := ParseStagedOperation(row); err != nil || isSelected(operation) {
			return operation, err
		}
		after = row.Key
	}
}

func isAnyOperation(Operation) bool { return true }

func isAddition(operation Operation) bool { return operation.Kind == Add }

func isDeletion(operation Operation) bool { return operation.Kind == Delete }

// checkCommit judges the staged operations as those of change. It reads only what can have become invalid since each was
// staged, so its cost is at most linear in the stage, whatever others have saved. Receipts and descriptions cannot: holders and the object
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
	view := newStageView(parent, id)
	if err := view.checkPrefixes(id); err != nil {
		return err
	}
	// A publisher answers a fence at once with a later base epoch, so that attempt does not pay for the paths.
	if err := view.checkFences(*change.BaseEpoch); err != nil {
		return err
	}
	if err := view.checkChangedPaths(stage); err != nil {
		return err
	}
	return scanRows(parent.Table, id.formatJunctionPrefix(), "", func(row manifest.Row) error {
		return view.checkJunction(row.Key[OperationPrefixBytes:])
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
// It joins the two ordered sequences of paths, and skips in each what precedes the other's next path.
func (v stageView) checkChangedPaths(stage Stage) error {
	changes := manifest.NewChangedCursor(v.parent.Tree, stage.BaseEpoch)
	for start := ""; ; {
		staged, stageErr := v.findOperation("", start, isAnyOperation)
		changedPath, err := changes.FindPath(start)
		if err = cmp.Or(stageErr, err); err != nil || staged.Kind == 0 || changedPath == "" {
			return err
		}
		first, second := min(staged.Path, changedPath), max(staged.Path, changedPath)
		if first == second {
			err, start = v.checkPriors(first), first+"\x01" // A row's key has a NUL after the path.
		} else {
			start = findNextJunction(first, second)
		}
		if err == nil && mayPrecedeChildren(first, second) {
			err = v.checkJunction(first)
		}
		if err != nil {
			return err
		}
	}
}

// mayPrecedeChildren reports whether later, which is not before path, can be followed by a path under path.
// The paths under "a" do not follow it directly: "a.txt" is between "a" and "a/b".
func mayPrecedeChildren(path, later string) bool {
	return strings.HasPrefix(later, path) && (len(later) == len(path) || later[len(path)] <= '/')
}

// findNextJunction returns the first string above first, which is before second, that mayPrecedeChildren accepts with second.
func findNextJunction(first, second string) string {
	length := 0
	for length < len(first) && first[length] == second[length] {
		length++
	}
	for length++; length < len(second) && second[length] > '/'; {
		length++
	}
	return second[:length]
}

// checkPriors compares the priors of the operations with path with the manifest.
func (v stageView) checkPriors(path string) error {
	var operations []Operation
	if _, err := v.findOperation(path+"\x00", "", func(operation Operation) bool { operations = append(operations, operation); return false }); err != nil {
		return err
	}
	return v.parent.checkPriors(operations)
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

// findLivePath returns the first live path that selector selects and that is not before start, or "".
func (v stageView) findLivePath(selector, start string) (string, error) {
	path, err := v.live.FindPath(max(strings.TrimSuffix(selector, "\x00"), start))
	if !strings.HasPrefix(path+"\x00", selector) {
		return "", err
	}
	return path, err
}

// hasFileAfterCommit reports whether the stage adds or leaves a file that selector selects.
func (v stageView) hasFileAfterCommit(selector string) (bool, error) {
	if added, err := v.findOperation(selector, "", isAddition); added.Kind != 0 || err != nil {
		return err == nil, err
	}
	for start := ""; ; {
		path, err := v.findLivePath(selector, start)
		if path == "" {
			return false, err
		}
		start = path + "\x00"
		if deletion, err := v.findOperation(start, "", isDeletion); deletion.Kind == 0 {
			return err == nil, err
		}
	}
}

// listJunctions returns each path that the additions among operations could make both a file and a directory,
// together with the manifest or with the stage. No set has two additions that conflict in that way.
func (v stageView) listJunctions(operations []Operation) (junctions []string, err error) {
	isUsed := func(selector string) bool {
		staged, findErr := v.findOperation(selector, "", isAnyOperation)
		livePath, liveErr := v.findLivePath(selector, "")
		err = cmp.Or(err, findErr, liveErr)
		return staged.Kind != 0 || livePath != ""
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
