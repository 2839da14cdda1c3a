package api

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// buildHintedTree returns a tree of several leaves, whose first key depends on directory.
func buildHintedTree(t *testing.T, directory string) (_ manifest.Tree, path string) {
	entries := make([]manifest.Entry, 200)
	for index := range entries {
		entries[index] = manifest.Entry{Path: fmt.Sprintf("%s/%03d", directory, index), AddedEpoch: 1}
	}
	delta, err := manifest.Tree{}.Update(entries)
	require.NoError(t, err)
	pages := manifest.PageSet{}
	for _, page := range delta.NewPages {
		pages.Add(page)
	}
	return manifest.Tree{Root: delta.Root, Source: pages}, entries[0].Path
}

func TestHintTablesAreBuiltAtABoundedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tables := newHintTables()
		checkTable := func(index int, expectsTable bool) {
			t.Helper()
			if actual, err := tables.findTable(buildHintedTree(t, fmt.Sprint(index))); err != nil || (actual != nil) != expectsTable {
				t.Errorf("subtreeIndex=%d: tableBytes=%d err=%v, expectsTable=%t", index, len(actual), err, expectsTable)
			}
		}
		for index := range hintBuildBurstCount + 1 {
			checkTable(index, index < hintBuildBurstCount)
		}
		checkTable(0, true)
		time.Sleep(hintBuildInterval)
		checkTable(hintBuildBurstCount, true)
	})
}

func TestFailedBuildOfAHintTableIsRepeated(t *testing.T) {
	tables := newHintTables()
	tree, path := buildHintedTree(t, "directory")
	onlyRoot := manifest.PageSet{tree.Root: tree.Source.(manifest.PageSet)[tree.Root]}
	if _, err := tables.findTable(manifest.Tree{Root: tree.Root, Source: onlyRoot}, path); !errors.Is(err, manifest.ErrMissingPage) {
		t.Fatalf("err=%v, expected %v", err, manifest.ErrMissingPage)
	}
	if actual, err := tables.findTable(tree, path); err != nil || actual == nil {
		t.Errorf("tableBytes=%d err=%v, expected a table", len(actual), err)
	}
}
