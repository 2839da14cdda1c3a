package changeset

import (
	"cmp"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

// commitJudge judges the operations of a stage as those of the publication that commits it. Their receipts and
// descriptions were judged when they were staged, and stay valid, since holders and the object index treat them as live.
type commitJudge struct {
	id        StageID
	baseEpoch uint64
	expected  StageContents
	hasher    StageHasher
	added     manifest.FileStack
}

// newCommitJudge returns nil for a publication that is no commit. It makes the check that reads no operation.
func newCommitJudge(parent State, change *FileChange, publication Publication) (*commitJudge, error) {
	commit := publication.Stage
	if commit == nil || commit.Action != StageCommit {
		return nil, nil
	}
	judge := &commitJudge{id: StageID{change.Publication.Signer, commit.Name}, baseEpoch: *change.BaseEpoch, expected: commit.Contents}
	stage, err := findStage(parent.Table, judge.id)
	if err == nil && stage.OperationCount != judge.expected.OperationCount {
		err = newRejection(CodeStage, "", "stage %.200q has operationCount=%d, expected %d", commit.Name, stage.OperationCount, judge.expected.OperationCount)
	}
	return judge, err
}

// checkSequence takes the chunks of the stage in order.
func (j *commitJudge) checkSequence(operations []Operation) error {
	for _, operation := range operations {
		if j.hasher.AddOperation(operation); operation.Kind != Add {
			continue
		}
		if file := j.added.PushFile(operation.Path); file != "" {
			return newRejection(CodePathConflict, operation.Path, "another operation adds the file %q", file)
		}
	}
	return nil
}

// checkDigest follows the last checkSequence.
func (j *commitJudge) checkDigest() error {
	if actual := j.hasher.Sum(); actual != j.expected {
		return newRejection(CodeStage, "", "stage %.200q has digest=%s, expected %s", j.id.Name, actual.Digest, j.expected.Digest)
	}
	return nil
}

// checkAgainstParent takes any chunk of the stage. It is safe for concurrent use.
func (j *commitJudge) checkAgainstParent(parent State, operations []Operation) error {
	if err := cmp.Or(parent.checkPrefixes(j.id.Publisher, operations), parent.checkPriors(operations), parent.checkFences(j.baseEpoch, operations)); err != nil {
		return err
	}
	prefix, checkedDirectories := j.id.FormatOperationPrefix(), map[string]bool{}
	isDeleted := func(entry manifest.Entry) (bool, error) {
		row, ok, err := parent.Table.Get(formatOperationKey(prefix, entry.Key()))
		if !ok {
			return false, err
		}
		operation, err := ParseStagedOperation(row)
		return operation.Kind == Delete, err
	}
	for _, operation := range operations {
		if operation.Kind == Add {
			if err := parent.checkNewPath(operation.Path, checkedDirectories, isDeleted); err != nil {
				return err
			}
		}
	}
	return nil
}
