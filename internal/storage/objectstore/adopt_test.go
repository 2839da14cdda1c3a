package objectstore_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// During the second walk, directory b becomes a link to itself after its parent was listed, so its open fails with ELOOP.
func TestReadErrorOfADirectoryWithdrawsNoFileBelowIt(t *testing.T) {
	root := t.TempDir()
	for _, name := range strings.Fields("a b/1 b/2 b-c d") {
		path := filepath.Join(root, name)
		require.NoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, []byte(name), 0o644)))
	}
	store, err := objectstore.Open(t.TempDir(), objectstore.Options{})
	require.NoError(t, err)
	requireWalk := func(onFirstFile func() error, expected objectstore.AdoptCounts) {
		t.Helper()
		var actual objectstore.AdoptCounts
		var hookErr error
		err := store.Adopt(t.Context(), []string{root}, objectstore.AdoptHooks{
			IsExpired: func(content.ID) (bool, error) { return false, nil }, OnLink: func(content.ID) {}, OnUnlink: func(content.ID) error { return nil },
			OnProgress: func(counts objectstore.AdoptCounts) {
				if actual.FileCount == 0 && onFirstFile != nil {
					hookErr = onFirstFile()
				}
				actual = counts
			},
		})
		if err := errors.Join(err, hookErr); err != nil || actual != expected {
			t.Fatalf("counts=%+v err=%v, expected %+v", actual, err, expected)
		}
	}
	directory, moved := filepath.Join(root, "b"), filepath.Join(t.TempDir(), "b")
	requireWalk(nil, objectstore.AdoptCounts{FileCount: 5, ByteCount: 11, HashedCount: 5})
	requireWalk(func() error {
		return errors.Join(os.Rename(directory, moved), os.Symlink("b", directory), os.Remove(filepath.Join(root, "b-c")))
	}, objectstore.AdoptCounts{FileCount: 2, ByteCount: 2, WithdrawnCount: 1, SkippedCount: 2})
	require.NoError(t, errors.Join(os.Remove(directory), os.Rename(moved, directory)))
	requireWalk(nil, objectstore.AdoptCounts{FileCount: 4, ByteCount: 8})
}
