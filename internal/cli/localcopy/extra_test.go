package localcopy

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/fstest"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// caseInsensitiveFS holds lowercase names, and opens them by any spelling.
type caseInsensitiveFS struct{ files fs.FS }

func (c caseInsensitiveFS) Open(name string) (fs.File, error) {
	return c.files.Open(strings.ToLower(name))
}

func TestAnotherSpellingIsExtraOnlyIfTheFileSystemDistinguishesIt(t *testing.T) {
	files := fstest.MapFS{"data/readme": {}, "data/stale": {}}
	listed := pathSet{}
	listed.addFile("Data/README")
	for _, test := range []struct {
		local    fs.FS
		expected []extraEntry
	}{
		{files, []extraEntry{{path: "data/readme"}, {path: "data/stale"}, {path: "data", isDirectory: true}}},
		{caseInsensitiveFS{files}, []extraEntry{{path: "Data/stale"}}},
		{fstest.MapFS{"Data/README": {}, "Data/readme": {}}, []extraEntry{{path: "Data/readme"}}},
	} {
		if actual, err := listExtra(t.Context(), test.local, listed, nil); err != nil || !slices.Equal(actual, test.expected) {
			t.Errorf("listExtra(%T) = %v, %v, expected %v", test.local, actual, err, test.expected)
		}
	}
}

func TestNameOfDotsOrSpacesIsNotTheRoot(t *testing.T) {
	listed := pathSet{}
	listed.addFile("kept")
	expected := []extraEntry{{path: " "}, {path: ".../file"}, {path: "...", isDirectory: true}}
	actual, err := listExtra(t.Context(), fstest.MapFS{" ": {}, ".../file": {}, "kept": {}}, listed, nil)
	if err != nil || !slices.Equal(actual, expected) {
		t.Errorf("listExtra = %v, %v, expected %v", actual, err, expected)
	}
}

// failedLookupFS fails with EIO for one name.
type failedLookupFS struct {
	files fs.FS
	name  string
}

func (f failedLookupFS) Open(name string) (fs.File, error) {
	if name == f.name {
		return nil, syscall.EIO
	}
	return f.files.Open(name)
}

func TestFailedLookupOfAnotherSpellingIsReported(t *testing.T) {
	listed := pathSet{}
	listed.addFile("README")
	actual, err := listExtra(t.Context(), failedLookupFS{fstest.MapFS{"readme": {}}, "README"}, listed, nil)
	if err != nil || len(actual) == 0 || !errors.Is(actual[0].err, syscall.EIO) {
		t.Errorf("listExtra = %v, %v; expected a first entry with EIO", actual, err)
	}
}

func TestFileIsNotReplaceableAfterAFailedLstat(t *testing.T) {
	directory, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, directory.Close())
	if err := CheckReplaceable(t.Context(), nil, nil, directory, "admin.key", "admin.key"); !errors.Is(err, fs.ErrClosed) {
		t.Errorf("CheckReplaceable = %v, expected the error of Lstat", err)
	}
}

func TestFailedRemovalOfADirectoryIsReportedUnlessItHasANewFile(t *testing.T) {
	local, err := os.OpenRoot(t.TempDir())
	if err == nil {
		err = local.MkdirAll("extra/new", 0o700)
	}
	require.NoError(t, err)
	download, extras := &treeDownload{Tree: Tree{Local: local}}, []extraEntry{{path: "extra", isDirectory: true}, {path: "absent", isDirectory: true}}
	require.NoError(t, errors.Join(download.deleteExtra(extras), local.Close()))
	if err := download.deleteExtra(extras); !errors.Is(err, fs.ErrClosed) {
		t.Errorf("deleteExtra = %v, expected the error of Remove", err)
	}
}

func TestRecoveryDirectoryOfAVolumeIsNotExtra(t *testing.T) {
	files := fstest.MapFS{"lost+found/#12": {}, "kept": {}}
	listed := pathSet{}
	listed.addFile("kept")
	if actual, err := listExtra(t.Context(), files, listed, nil); err != nil || len(actual) > 0 {
		t.Errorf("listExtra = %v, %v; expected no entry", actual, err)
	}
	listed.addFile("lost+found/published")
	if actual, err := listExtra(t.Context(), files, listed, nil); err != nil || !slices.Equal(actual, []extraEntry{{path: "lost+found/#12"}}) {
		t.Errorf("listExtra = %v, %v; expected the extra file of a published directory", actual, err)
	}
}

func TestUnreadableEntryIsKeptAndStopsNoOtherDeletion(t *testing.T) {
	local, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer func() { require.NoError(t, local.Close()) }()
	require.NoError(t, errors.Join(local.Mkdir("private", 0o700), local.WriteFile("secret", nil, 0o600), local.WriteFile("stale", nil, 0o600)))
	err = (&treeDownload{Tree: Tree{Local: local}}).deleteExtra([]extraEntry{
		{"private", true, fs.ErrPermission}, {path: "private", isDirectory: true}, {path: "secret", err: fs.ErrPermission}, {path: "stale"},
	})
	actual, _ := fs.Glob(local.FS(), "*")
	if expected := []string{"private", "secret"}; !slices.Equal(actual, expected) || !errors.Is(err, fs.ErrPermission) {
		t.Errorf("paths=%q err=%v, expected %q and the refusals", actual, err, expected)
	}
}
