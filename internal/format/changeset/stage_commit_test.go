package changeset_test

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// stageFixture is an archive in memory with one stage.
type stageFixture struct {
	*changesettest.MemoryState
	t       *testing.T
	archive membershiptest.Archive
	staged  []changeset.Operation
}

var getStageArchive = sync.OnceValue(func() membershiptest.Archive { return membershiptest.New(1, 1) })

func newStageFixture(t *testing.T) *stageFixture {
	archive := getStageArchive()
	return &stageFixture{MemoryState: changesettest.NewMemoryState(archive.Genesis), t: t, archive: archive}
}

func (f *stageFixture) signPublication(publication changeset.Publication) changeset.Change {
	return changesettest.SignAt(f.archive, f.Members, f.Header.Epoch, publication)
}

// tryPublication certifies publication, and reports whether it was valid.
func (f *stageFixture) tryPublication(publication changeset.Publication) bool {
	result, rejections, err := f.Build([]changeset.Change{f.signPublication(publication)}, 1)
	require.NoError(f.t, err)
	f.Advance(result)
	return len(rejections) == 0
}

func (f *stageFixture) saveOperations(operations ...changeset.Operation) bool {
	return f.tryPublication(changeset.Publication{Operations: operations})
}

func (f *stageFixture) stageOperations(operations ...changeset.Operation) bool {
	f.staged = append(f.staged, operations...)
	return f.tryPublication(changeset.Publication{Operations: operations, Stage: &changeset.StageChange{Action: changeset.StageBatch, Name: "name"}})
}

func (f *stageFixture) signCommit() changeset.Change {
	commit := &changeset.StageChange{Action: changeset.StageCommit, Name: "name"}
	for _, operation := range f.staged {
		commit.Contents.AddOperation(operation)
	}
	return f.signPublication(changeset.Publication{Stage: commit})
}

type countedPages struct {
	source    manifest.PageSource
	readCount *int
}

func (p countedPages) Page(hash signing.Hash) (*manifest.Page, error) {
	*p.readCount++
	return p.source.Page(hash)
}

// countPageReads returns the pages that the check of the valid change reads.
func (f *stageFixture) countPageReads(change changeset.Change) (readCount int) {
	state := f.State
	state.Tree.Source, state.Table.Source = countedPages{state.Tree.Source, &readCount}, countedPages{state.Table.Source, &readCount}
	require.NoError(f.t, state.Check(change))
	return readCount
}

func listAdditions(format string, count int) (operations []changeset.Operation) {
	for index := range count {
		operations = append(operations, changesettest.Add(fmt.Sprintf(format, index), nil))
	}
	return operations
}

func TestCheckOfACommitSkipsWhatOthersHaveSaved(t *testing.T) {
	const fileCount = 5000
	for otherFormat, maxReadCount := range map[string]int{"parent/a/%05d": 40, "parent/b/%05d.other": fileCount} {
		f := newStageFixture(t)
		f.stageOperations(append(listAdditions("parent/b/%05d", fileCount), changesettest.Add("parent/c", nil))...)
		if !f.saveOperations(listAdditions(otherFormat, fileCount)...) {
			t.Fatal("the other files were rejected")
		}
		if actual := f.countPageReads(f.signCommit()); actual > maxReadCount {
			t.Errorf("otherFormat=%q: readCount=%d, expected at most %d", otherFormat, actual, maxReadCount)
		}
	}
}

// stageFilesAsDirectories saves fileCount files, and stages their replacement by directories.
func (f *stageFixture) stageFilesAsDirectories(fileCount int) {
	operations := listAdditions("table/%05d", fileCount)
	f.saveOperations(operations...)
	for index, operation := range operations {
		operations[index] = changesettest.Delete(f.Tree, operation.Path)
	}
	f.stageOperations(append(operations, listAdditions("table/%05d/part", fileCount)...)...)
}

func TestCheckOfJunctionsReadsThePagesInOrder(t *testing.T) {
	const fileCount = 5000
	f := newStageFixture(t)
	f.stageFilesAsDirectories(fileCount)
	if actual := f.countPageReads(f.signCommit()); actual > fileCount {
		t.Errorf("readCount=%d, expected at most %d", actual, fileCount)
	}
	require.ErrorIs(t, f.CheckIfInexpensive(f.signCommit()), changeset.ErrExpensive)
}

func TestCommitHasTheVerdictOfOnePublicationForNamesAroundTheSlash(t *testing.T) {
	paths, verdictCounts := []string{"a", "a\x01", "a.b", "a.b-c", "a.b/c", "a/b"}, map[bool]int{}
	// Each digit of a combination says whether its path is absent, staged, or saved after the batch.
	for combination := range int(math.Pow(3, float64(len(paths)))) {
		var groups [3][]changeset.Operation
		for _, path := range paths {
			groups[combination%3] = append(groups[combination%3], changesettest.Add(path, nil))
			combination /= 3
		}
		f := newStageFixture(t)
		if len(groups[1]) == 0 || !f.stageOperations(groups[1]...) || !f.saveOperations(groups[2]...) {
			continue
		}
		actual, expected := f.Check(f.signCommit()), f.Check(f.signPublication(changeset.Publication{Operations: f.staged}))
		if verdictCounts[actual == nil]++; (actual == nil) != (expected == nil) {
			t.Fatalf("commit of %+v beside %+v: err=%v, expected %v", groups[1], groups[2], actual, expected)
		}
	}
	if verdictCounts[true] < 100 || verdictCounts[false] < 100 {
		t.Errorf("verdictCounts=%v, expected at least 100 of each", verdictCounts)
	}
}

func TestProposerAddsOnlyInexpensiveChangesAfterItsLimitOfWork(t *testing.T) {
	f := newStageFixture(t)
	f.stageFilesAsDirectories(2000)
	// The last junction makes each commit invalid at the end of its check.
	f.stageOperations(changesettest.Add("table/01999/part/child", nil))
	var pending []changeset.Change
	for index := range 100 {
		publication, err := f.signCommit().Files.Publication.DecodeUnverified()
		require.NoError(t, err)
		publication.Nonce[0] = byte(index)
		pending = append(pending, f.signPublication(publication))
	}
	result, rejections, err := f.Build(append(pending, f.signPublication(changeset.Publication{Operations: listAdditions("small/%d", 1)})), 1)
	require.NoError(t, err)
	first, last := rejections[pending[0].Hash()], rejections[pending[len(pending)-1].Hash()]
	if len(result.Set) != 1 || first.Code != changeset.CodePathConflict || last.Code != changeset.CodeDeferred {
		t.Errorf("setLength=%d first=%v last=%v, expected the small change, a conflict and a deferral", len(result.Set), first, last)
	}
	if rejection, ok := errors.AsType[*changeset.Rejection](f.Check(pending[len(pending)-1])); !ok || rejection.Code != changeset.CodePathConflict {
		t.Errorf("rejection=%v of the deferred change alone, expected a conflict", rejection)
	}
}
