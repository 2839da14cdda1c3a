package changeset_test

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// directoryFixture starts in epoch 1, with the files "directory/a", "directory/b" and "file".
type directoryFixture struct {
	*changesettest.MemoryState
	archive membershiptest.Archive
}

func newDirectoryFixture(t testing.TB, archive membershiptest.Archive) directoryFixture {
	f := directoryFixture{changesettest.NewMemoryState(archive.Genesis), archive}
	advance(t, f.MemoryState, f.signChange(nil, add("directory/a"), add("directory/b"), add("file")))
	return f
}

func (f directoryFixture) signChange(precondition *changeset.Precondition, operations ...changeset.Operation) changeset.Change {
	return changesettest.SignAt(f.archive, f.Members, f.Header.Epoch, changeset.Publication{Operations: operations, Precondition: precondition})
}

// checkSecondCode builds a set from left and right in both orders, and compares the code of the second change.
func (f directoryFixture) checkSecondCode(t *testing.T, name string, left, right changeset.Change, expected changeset.Code) {
	t.Helper()
	for _, pending := range [][]changeset.Change{{left, right}, {right, left}} {
		result, rejections, err := f.Build(pending, 1_700_000_000_000)
		if err == nil {
			_, err = f.Verify(result.Header, result.Set)
		}
		var actual changeset.Code
		if rejection := rejections[pending[1].Hash()]; rejection != nil {
			actual = rejection.Code
		}
		if err != nil || rejections[pending[0].Hash()] != nil || actual != expected {
			t.Errorf("%s: rejections=%v err=%v, expected code=%q for the second change", name, rejections, err, expected)
		}
	}
}

func newPrecondition(epoch uint64, ranges ...manifest.PathRange) *changeset.Precondition {
	return &changeset.Precondition{Epoch: epoch, Ranges: ranges}
}

func TestPreconditionIsJudgedAgainstTheParentEpoch(t *testing.T) {
	f := newDirectoryFixture(t, membershiptest.New(4, 4))
	advance(t, f.MemoryState, f.signChange(nil, add("directory/c"), changesettest.Delete(f.Tree, "file")))
	deleted, _, err := f.Tree.Latest("file")
	require.NoError(t, err)
	advance(t, f.MemoryState, f.signChange(nil, changesettest.RetireVersion(deleted, "test")))
	root, directory := manifest.NewDirectoryRange(""), manifest.NewDirectoryRange("directory")
	unchanged, file := manifest.NewPathRange("directory/a", "directory/b"), manifest.NewPathRange("file", "file")
	for name, test := range map[string]struct {
		precondition *changeset.Precondition
		expected     changeset.Code
	}{
		"addition":                     {newPrecondition(1, directory), changeset.CodePrecondition},
		"addition under the root":      {newPrecondition(1, root), changeset.CodePrecondition},
		"deletion":                     {newPrecondition(1, unchanged, file), changeset.CodePrecondition},
		"unchanged paths":              {newPrecondition(1, unchanged), ""},
		"change at the end of a range": {newPrecondition(1, manifest.PathRange{End: "directory/c"}), ""},
		"retirement of an old version": {newPrecondition(2, root), ""},
		"counted retirement":           {&changeset.Precondition{Epoch: 2, Ranges: []manifest.PathRange{root}, CountsRetirements: true}, changeset.CodePrecondition},
		"earlier counted retirement":   {&changeset.Precondition{Epoch: 3, Ranges: []manifest.PathRange{root}, CountsRetirements: true}, ""},
		"no range":                     {newPrecondition(3), changeset.CodeInvalid},
		"empty range":                  {newPrecondition(3, manifest.PathRange{Start: "a", End: "a"}), changeset.CodeInvalid},
		"descending ranges":            {newPrecondition(3, file, directory), changeset.CodeInvalid},
		"overlapping ranges":           {newPrecondition(3, root, file), changeset.CodeInvalid},
	} {
		if err := f.Check(f.signChange(test.precondition, add("directory/new"))); getCode(err) != test.expected {
			t.Errorf("%s: Check = %v, expected code=%q", name, err, test.expected)
		}
	}
}

func TestPreconditionDefersAConflictInOneSet(t *testing.T) {
	f := newDirectoryFixture(t, membershiptest.New(4, 4))
	update := f.signChange(newPrecondition(1, manifest.NewDirectoryRange("directory")), add("directory/new"))
	f.checkSecondCode(t, "addition", update, f.signChange(nil, add("directory/extra")), changeset.CodeDeferred)
	f.checkSecondCode(t, "retirement", update, f.signChange(nil, changesettest.Retire(f.Tree, "directory/a", "test")), changeset.CodeDeferred)
	f.checkSecondCode(t, "adjacent paths", update, f.signChange(nil, add("directory."), add("directory0")), "")
}

func TestAdditionMayTakeThePathOfItsOwnDeletions(t *testing.T) {
	f := newDirectoryFixture(t, membershiptest.New(4, 4))
	deleteA, deleteB := changesettest.Delete(f.Tree, "directory/a"), changesettest.Delete(f.Tree, "directory/b")
	for _, deletion := range []changeset.Operation{deleteA, deleteB} {
		if err := f.Check(f.signChange(nil, add("directory"), deletion)); getCode(err) != changeset.CodePathConflict {
			t.Errorf("Check with only path=%q deleted = %v, expected a path conflict", deletion.Path, err)
		}
	}
	toFile, toDirectory := f.signChange(nil, add("directory"), deleteA, deleteB), f.signChange(nil, add("file/part"), changesettest.Delete(f.Tree, "file"))
	f.checkSecondCode(t, "addition in the directory", toFile, f.signChange(nil, add("directory/c")), changeset.CodeDeferred)
	f.checkSecondCode(t, "replacement of the file", toDirectory, f.signChange(nil, changesettest.Put(f.Tree, "file", []byte("other"))), changeset.CodeDeferred)
	if result := advance(t, f.MemoryState, toFile, toDirectory); result.Header.FileCount != 2 {
		t.Errorf("fileCount=%d, expected 2", result.Header.FileCount)
	}
}

func TestFormat2KeepsItsRulesForPublications(t *testing.T) {
	f := newDirectoryFixture(t, membershiptest.NewFormat2(4, 4))
	for expected, change := range map[changeset.Code]changeset.Change{
		changeset.CodeInvalid:      f.signChange(newPrecondition(1, manifest.PathRange{}), add("new")),
		changeset.CodePathConflict: f.signChange(nil, add("file/part"), changesettest.Delete(f.Tree, "file")),
	} {
		if err := f.Check(change); getCode(err) != expected {
			t.Errorf("Check = %v, expected code=%q", err, expected)
		}
	}
}

func TestScreenReadsAPublicationWithAPrecondition(t *testing.T) {
	f := newDirectoryFixture(t, membershiptest.New(4, 4))
	change := f.signChange(newPrecondition(1, manifest.PathRange{}), add("new"))
	if epoch, err := f.Screen(change); err != nil || epoch != 1+f.Policy.ValidEpochCount || change.Files.GetLastValidEpoch() != epoch {
		t.Errorf("Screen = %d, %v and GetLastValidEpoch = %d, expected %d", epoch, err, change.Files.GetLastValidEpoch(), 1+f.Policy.ValidEpochCount)
	}
}
