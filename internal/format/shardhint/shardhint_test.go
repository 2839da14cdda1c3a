package shardhint_test

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/shardhint"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func buildTree(t testing.TB, fileCount int) (manifest.Tree, []manifest.Entry) {
	entries := make([]manifest.Entry, fileCount)
	for index := range entries {
		path := fmt.Sprintf("series-%04d/sample-%07d.dat", index/1000, index)
		entries[index] = manifest.Entry{Path: path, AddedEpoch: 1, Object: content.DescribeBytes([]byte(path))}
	}
	delta, err := manifest.Tree{}.Update(entries)
	require.NoError(t, err)
	pages := manifest.PageSet{}
	for _, page := range delta.NewPages {
		pages.Add(page)
	}
	return manifest.Tree{Root: delta.Root, Source: pages}, entries
}

func TestTableOfEachSubtreeHasTheShardOfEveryFile(t *testing.T) {
	for _, fileCount := range []int{1, 2, 100, 5000, 150_000} {
		tree, entries := buildTree(t, fileCount)
		tables, byteCount := map[manifest.Key]shardhint.Table{}, 0
		for _, entry := range entries {
			subtree, err := manifest.FindSubtree(tree, entry.Path, shardhint.SubtreeLevel)
			if err == nil && tables[subtree.FirstKey] == nil {
				tables[subtree.FirstKey], err = shardhint.Build(manifest.Tree{Root: subtree.Hash, Source: tree.Source})
				byteCount += len(tables[subtree.FirstKey])
			}
			actual, ok := tables[subtree.FirstKey].FindID(entry.Path)
			if err != nil || !ok || !bytes.Equal(actual[:2], entry.Object.ID[:2]) {
				t.Fatalf("fileCount=%d: FindID(%q) = %s, %t, err=%v; expected the start of %s", fileCount, entry.Path, actual, ok, err, entry.Object.ID)
			}
		}
		if maxBytes := fileCount*5/2 + 70*len(tables); byteCount > maxBytes {
			t.Errorf("fileCount=%d: byteCount=%d, expected at most %d", fileCount, byteCount, maxBytes)
		}
	}
}

func TestEncodingIsStable(t *testing.T) {
	const expected = "000000000000001de6000000000000000000000000338b0000342300000000000000000000000000000000000000000000000000000000000000000000000000000000"
	tree, _ := buildTree(t, 3)
	if table, err := shardhint.Build(tree); err != nil || hex.EncodeToString(table) != expected {
		t.Errorf("Build = %x, %v; expected %s", table, err, expected)
	}
}

func FuzzEveryTableIsValid(f *testing.F) {
	for length := range 15 {
		f.Add(make([]byte, length), "path")
	}
	f.Fuzz(func(t *testing.T, table []byte, path string) {
		if _, ok := shardhint.Table(table).FindID(path); ok != (len(table) >= 7) {
			t.Errorf("FindID: ok=%t for length=%d", ok, len(table))
		}
	})
}

func BenchmarkBuild(b *testing.B) {
	tree, _ := buildTree(b, 50_000)
	for b.Loop() {
		if _, err := shardhint.Build(tree); err != nil {
			b.Fatal(err)
		}
	}
}
