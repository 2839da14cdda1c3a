package manifest

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func sortHashes(hashes []signing.Hash) []signing.Hash {
	return slices.SortedFunc(slices.Values(hashes), func(left, right signing.Hash) int { return slices.Compare(left[:], right[:]) })
}

func listPageHashes(pages []*Page) (hashes []signing.Hash) {
	for _, page := range pages {
		hashes = append(hashes, page.Hash())
	}
	return sortHashes(hashes)
}

func TestDeletePrefixEqualsTheDeletionOfEachRow(t *testing.T) {
	for seed := range uint64(150) {
		random, padding := rand.New(rand.NewPCG(seed, 0)), strings.Repeat("k", int(seed%2)*4000) // Long keys make the tree tall.
		var rows []Row
		for _, prefix := range []string{"a", "b\xff", "c"} {
			for index := range random.IntN(1 << random.IntN(9)) {
				rows = append(rows, Row{fmt.Sprintf("%s%03d%s", prefix, index, padding), 1, []byte{}})
			}
		}
		table := updateTable(t, Table{Source: PageSet{}}, rows)
		for _, prefix := range []string{"a", "b", "b\xff", "b\xff01", "bb", "c", "c1", "d"} {
			var deletions []Row
			for _, row := range listRows(t, table, prefix) {
				deletions = append(deletions, Row{Key: row.Key})
			}
			expected, err := table.Update(deletions)
			require.NoError(t, err)
			actual, err := table.DeletePrefix(prefix)
			if err != nil || actual.Root != expected.Root || actual.Summary != expected.Summary || !slices.Equal(listPageHashes(actual.NewPages), listPageHashes(expected.NewPages)) ||
				!slices.Equal(sortHashes(slices.Concat(actual.ObsoletePages, actual.DeletedPages)), sortHashes(expected.ObsoletePages)) {
				t.Fatalf("seed=%d prefix=%q: delta=%+v err=%v, expected %+v", seed, prefix, actual, err, expected)
			}
		}
	}
}

func TestDeletePrefixReadsFewLeaves(t *testing.T) {
	var rows []Row
	for index := range 3000 {
		rows = append(rows, Row{fmt.Sprintf("%04d", index), 1, []byte{}})
	}
	table := updateTable(t, Table{Source: PageSet{}}, rows)
	recorder := NewRecorder(table.Source)
	delta, err := Table{table.Root, recorder}.DeletePrefix("1")
	if err != nil || len(recorder.Pages()) > 20 || len(delta.DeletedPages) < 50 {
		t.Errorf("readCount=%d deletedCount=%d err=%v, expected at most 20 and at least 50", len(recorder.Pages()), len(delta.DeletedPages), err)
	}
}

func TestFinderAnswersAsALookupInAnyOrder(t *testing.T) {
	entries, random := makeFlatEntries(1000), rand.New(rand.NewPCG(1, 0))
	tree := buildTree(t, entries)
	finder := NewEntryFinder(tree)
	for index := range 4000 {
		path := entries[[]int{index / 4, random.IntN(len(entries))}[random.IntN(2)]].Path
		path = []string{path, path + "x", path[:len(path)-1], "!", "~"}[random.IntN(5)]
		expected, _, _ := tree.Lookup(path, NewestEpoch)
		if actual, ok, err := finder.Lookup(path, NewestEpoch); err != nil || actual != expected || ok != (expected.Path != "") {
			t.Fatalf("Lookup(%q) = %+v, %t, %v, expected %+v", path, actual, ok, err, expected)
		}
	}
}

func TestStoredPageEqualsAParsedOneAndNeedsItsHash(t *testing.T) {
	table := updateTable(t, Table{Source: PageSet{}}, []Row{{"a", 3, []byte{1}}, {"ab", 2, []byte{}}})
	for _, source := range []PageSource{buildTree(t, makeFlatEntries(300)).Source, table.Source} {
		for hash, page := range source.(PageSet) {
			expected, _ := ParsePage(page.Bytes())
			if actual, err := ParseStoredPage(page.Bytes(), hash); err != nil || !reflect.DeepEqual(actual, expected) {
				t.Fatalf("page=%+v err=%v, expected %+v", actual, err, expected)
			}
			if _, err := ParseStoredPage(page.Bytes()[1:], hash); err == nil {
				t.Fatal("other bytes were accepted")
			}
		}
	}
}
