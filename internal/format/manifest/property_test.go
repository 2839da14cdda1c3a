//go:build !race

package manifest

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// generateHistory returns the entries that each epoch writes, and the final entries in key order.
func generateHistory(t *rapid.T) (epochs [][]Entry, final []Entry) {
	random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
	segments := []string{"a", "a.txt", "a-", "a0", "b", "é", "z z", "c", "d", "e", "f"}
	if rapid.IntRange(0, 3).Draw(t, "pathLength") == 0 {
		segments = append(segments, strings.Repeat("l", 1000), strings.Repeat("m", 999))
	}
	all, live := map[Key]Entry{}, map[string]Entry{}
	for index, operationCount := range rapid.SliceOfN(rapid.IntRange(0, 150), 1, 8).Draw(t, "operationCounts") {
		epoch, touched := uint64(index+1), map[string]bool{}
		var written []Entry
		for range operationCount {
			path := segments[random.IntN(len(segments))]
			for range random.IntN(4) {
				path += "/" + segments[random.IntN(len(segments))]
			}
			if touched[path] {
				continue
			}
			touched[path] = true
			previous, isLive := live[path]
			delete(live, path)
			if isLive {
				written = append(written, newEntry(path, previous.AddedEpoch, epoch))
			}
			if !isLive || random.IntN(3) == 0 {
				live[path] = newEntry(path, epoch, 0)
				written = append(written, live[path])
			}
		}
		for _, entry := range written {
			all[entry.Key()] = entry
		}
		epochs = append(epochs, written)
	}
	return epochs, slices.SortedFunc(maps.Values(all), func(left, right Entry) int { return left.Key().Compare(right.Key()) })
}

func TestRootIsIndependentOfHistory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		epochs, final := generateHistory(t)
		actual, expected := Tree{Source: PageSet{}}, buildTree(t, final)
		for _, entries := range epochs {
			actual = updateTree(t, actual, entries)
		}
		if actualCount, expectedCount := len(actual.Source.(PageSet)), len(expected.Source.(PageSet)); actual.Root != expected.Root || actualCount != expectedCount {
			t.Fatalf("root=%s pageCount=%d, expected %s and %d", actual.Root, actualCount, expected.Root, expectedCount)
		}
	})
}

func TestTallTreeIsIndependentOfInsertionOrder(t *testing.T) {
	entries := makeFlatEntries(6000)
	expected, actual := buildTree(t, entries), Tree{Source: PageSet{}}
	random := rand.New(rand.NewPCG(1, 2))
	random.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
	for len(entries) > 0 {
		count := min(len(entries), 1<<random.IntN(9))
		actual, entries = updateTree(t, actual, entries[:count]), entries[count:]
	}
	if root, _ := actual.Source.Page(actual.Root); actual.Root != expected.Root || root.Level() < 3 {
		t.Errorf("root=%s level=%d, expected %s and a level of at least 3", actual.Root, root.Level(), expected.Root)
	}
}

// proveQuery runs query on tree and on its proof, and checks that the proof needs its last page.
func proveQuery[T any](t testingT, tree Tree, query func(Tree) (T, error)) T {
	t.Helper()
	recorder := NewRecorder(tree.Source)
	if _, err := query(Tree{tree.Root, recorder}); err != nil {
		t.Fatalf("query: %v", err)
	}
	proof, parseErr := NewPageSet(recorder.Pages())
	result, err := query(Tree{tree.Root, proof})
	err = errors.Join(parseErr, err)
	if err != nil {
		t.Fatalf("query on the proof: %v", err)
	}
	for hash := range proof {
		delete(proof, hash)
		if _, err := query(Tree{tree.Root, proof}); !errors.Is(err, ErrMissingPage) {
			t.Fatalf("query without page %s: err=%v, expected ErrMissingPage", hash, err)
		}
		break
	}
	return result
}

func TestLookupMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		epochs, final := generateHistory(t)
		tree := buildTree(t, final)
		for _, path := range []string{"", "0", "a", "a/", "a/a", "a.txt", "b/c", "é", "ÿ", "absent"} {
			epoch := rapid.Uint64Range(0, uint64(len(epochs))).Draw(t, "epoch")
			var expected Entry
			for _, entry := range final {
				if entry.Path == path && entry.AddedEpoch <= epoch {
					expected = entry
				}
			}
			actual := proveQuery(t, tree, func(tree Tree) (Entry, error) {
				entry, ok, err := tree.Lookup(path, epoch)
				if ok != (entry != Entry{}) {
					t.Fatalf("Lookup(%q, %d) = %+v with ok=%t", path, epoch, entry, ok)
				}
				return entry, err
			})
			if actual != expected {
				t.Fatalf("Lookup(%q, %d) = %+v, expected %+v", path, epoch, actual, expected)
			}
		}
	})
}
