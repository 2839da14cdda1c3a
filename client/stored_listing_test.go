package client_test

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestStoredListingDownloadsOnlyWhatHasChanged(t *testing.T) {
	t.Parallel()
	mesh, files := apitest.Start(t, 1), generateFiles("tree", 4000)
	mesh.Publish(files)
	options := client.Options{StateDirectory: t.TempDir(), ListingName: "tree"}
	measureWalk := func() int64 {
		reader, before := openReader(t, mesh, options), mesh.QueryBytes.Load()
		snapshot, err := reader.OpenSnapshot(t.Context(), client.SnapshotOptions{Directory: "tree"})
		require.NoError(t, err)
		listed := collectValues(t, snapshot.Walk(t.Context(), client.Selection{}))
		if !slices.EqualFunc(listed, slices.Sorted(maps.Keys(files)), func(file client.File, path string) bool {
			return file.Path == path && file.BLAKE3 == content.DescribeBytes(files[path]).ID
		}) {
			t.Errorf("Walk has returned %d files that differ from the %d published ones", len(listed), len(files))
		}
		if err := reader.Close(); err != nil {
			t.Error(err)
		}
		return mesh.QueryBytes.Load() - before
	}
	allBytes := measureWalk()
	if actual := measureWalk(); actual > allBytes/20 {
		t.Errorf("the unchanged listing took %d of %d bytes", actual, allBytes)
	}
	changed := map[string][]byte{"tree/001/file-00100": {1}, "tree/030/new": {2}}
	maps.Copy(files, changed)
	mesh.Publish(changed)
	mesh.Source.Retire("gone", "tree/020/file-02000")
	delete(files, "tree/020/file-02000")
	if actual := measureWalk(); actual > allBytes/5 {
		t.Errorf("three changes took %d of %d bytes", actual, allBytes)
	}
	paths, _ := filepath.Glob(filepath.Join(options.StateDirectory, "listings", "*"))
	for _, damage := range []func([]byte) []byte{
		func(data []byte) []byte { data[len(data)/2] ^= 1; return data },
		func(data []byte) []byte { return data[:len(data)-1] },
	} {
		data, err := os.ReadFile(paths[0])
		if err != nil || os.WriteFile(paths[0], damage(data), 0o600) != nil {
			t.Fatal(err)
		}
		measureWalk()
		if actual := measureWalk(); actual > allBytes/20 {
			t.Errorf("the second listing after the damage took %d of %d bytes", actual, allBytes)
		}
	}
}
