package localcopy

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestCompleteDownloadRemovesThePartialFilesOfKilledRuns(t *testing.T) {
	local, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer func() { require.NoError(t, local.Close()) }()
	sharedName := formatPartialName(savedFile.BLAKE3, client.Range{}, "file")
	unrelatedName := formatPartialName(savedFile.BLAKE3, client.Range{}, "unrelated")
	require.NoError(t, local.Mkdir("child", 0o755))
	for _, name := range []string{"file", sharedName, derivePrivateName(sharedName), derivePrivateName(sharedName), unrelatedName} {
		require.NoError(t, local.WriteFile("child/"+name, savedData, 0o644))
	}
	child, err := local.OpenRoot("child")
	require.NoError(t, err)
	killed := &partialFile{directory: child, finalName: "file", isPrivate: true, observer: silentObserver{}}
	_, err = killed.open(savedFile)
	require.NoError(t, errors.Join(err, killed.file.Close(), child.Close()))
	file := savedFile
	file.Path = "tree/child/file"
	tree := Tree{Directory: "tree", Local: local, Observer: silentObserver{}}
	tree.Files = func(yield func(client.File, error) bool) { yield(file, nil) }
	_, err = tree.Download(t.Context(), nil, DownloadOptions{})
	require.NoError(t, err)
	expected := []string{"child/" + unrelatedName, "child/file"}
	if actual, _ := fs.Glob(local.FS(), "child/*"); !slices.Equal(actual, expected) {
		t.Errorf("paths=%q, expected %q", actual, expected)
	}
}

func TestCompleteDownloadRemovesTheProbesOfKilledRuns(t *testing.T) {
	local, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer func() { require.NoError(t, local.Close()) }()
	// A probe is in the deepest directory that existed, which may have no file of its own.
	for _, directory := range []string{".", "parent", "parent/child"} {
		require.NoError(t, local.MkdirAll(directory+"/"+derivePrivateName(probeName)+"/File", 0o755))
	}
	require.NoError(t, local.WriteFile("parent/child/file", savedData, 0o644))
	file := savedFile
	file.Path = "tree/parent/child/file"
	tree := Tree{Directory: "tree", Local: local, Observer: silentObserver{}}
	tree.Files = func(yield func(client.File, error) bool) { yield(file, nil) }
	_, err = tree.Download(t.Context(), nil, DownloadOptions{})
	require.NoError(t, err)
	expected := pathSet{}
	expected.addFile("parent/child/file")
	if extras, err := listExtra(t.Context(), local.FS(), expected, nil); err != nil || len(extras) > 0 {
		t.Errorf("listExtra = %v, %v; expected no entry", extras, err)
	}
}

func TestRemovedProbeGivesNoResult(t *testing.T) {
	local, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer func() { require.NoError(t, local.Close()) }()
	if err := lookupSecondName(local, "removed", "a", "A"); !errors.Is(err, errProbeRemoved) {
		t.Errorf("lookupSecondName = %v, expected %v", err, errProbeRemoved)
	}
}
