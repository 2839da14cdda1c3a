package manifest

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/golden"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/signing"
)

// testingT is the part of testing.T that rapid.T also has.
type testingT interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

func newEntry(path string, addedEpoch, retiredEpoch uint64) Entry {
	entry := Entry{Path: path, AddedEpoch: addedEpoch, RetiredEpoch: retiredEpoch, Object: content.DescribeBytes([]byte(path)), ModifiedUnix: 1_700_000_000}
	if retiredEpoch != 0 {
		entry.Reason = "superseded"
	}
	return entry
}

func makeFlatEntries(count int) []Entry {
	entries := make([]Entry, count)
	for index := range entries {
		entries[index] = newEntry(fmt.Sprintf("data/%03d/%06d.csv", index/100, index), 1, 0)
	}
	return entries
}

// updateTree updates tree, whose source is a PageSet, and deletes the obsolete pages from it.
func updateTree(t testingT, tree Tree, entries []Entry) Tree {
	t.Helper()
	delta, err := tree.Update(entries)
	if err != nil {
		t.Fatalf("Update: %v", err)
	}
	pages := maps.Clone(tree.Source.(PageSet))
	for _, page := range delta.NewPages {
		parsed, err := ParsePage(page.Bytes())
		if err != nil || parsed.Reference() != page.Reference() || pages[page.Hash()] != nil {
			t.Fatalf("new page %s: err=%v, expected a valid page that the original tree lacks", page.Hash(), err)
		}
		pages.Add(parsed)
	}
	for _, hash := range delta.ObsoletePages {
		delete(pages, hash)
	}
	updated := Tree{delta.Root, pages}
	obsolete, err := tree.FindPagesNotIn(updated)
	if err != nil || len(obsolete) != len(delta.ObsoletePages) || slices.ContainsFunc(obsolete, func(hash signing.Hash) bool { return pages[hash] != nil }) {
		t.Fatalf("FindPagesNotIn = %v, %v, expected %v", obsolete, err, delta.ObsoletePages)
	}
	return updated
}

func buildTree(t testingT, entries []Entry) Tree {
	t.Helper()
	return updateTree(t, Tree{Source: PageSet{}}, entries)
}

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
			if delete(live, path); isLive {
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
	if err = errors.Join(parseErr, err); err != nil {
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

func TestChosenKeysCannotExceedPageSize(t *testing.T) {
	for _, length := range []int{10, 300, MaxPathBytes} {
		var entries []Entry
		for index := 0; len(entries) < 400; index++ {
			entry := newEntry(fmt.Sprintf("%06d", index)+strings.Repeat("x", length-6), 1, 2)
			if entry.Reason = strings.Repeat("r", min(length, MaxReasonBytes)); !isBoundary(0, entry.Key()) && !isBoundary(1, entry.Key()) {
				entries = append(entries, entry)
			}
		}
		// updateTree parses each page, which enforces MaxPageBytes and the record count.
		actual, expected := updateTree(t, buildTree(t, entries[1:]), entries[:1]), buildTree(t, entries)
		if actual.Root != expected.Root {
			t.Errorf("pathLength=%d: root=%s, expected %s", length, actual.Root, expected.Root)
		}
	}
}

func TestUpdateRejectsInvalidEntries(t *testing.T) {
	valid := newEntry("a", 2, 0)
	withReason, withNegativeSize := valid, valid
	withReason.Reason, withNegativeSize.Object.Size = "reason", -1
	for name, entries := range map[string][]Entry{
		"duplicate key": {valid, valid}, "epoch 0": {newEntry("a", 0, 0)}, "retired when added": {newEntry("a", 2, 2)},
		"invalid path": {newEntry("a/", 1, 0)}, "live with reason": {withReason}, "negative size": {withNegativeSize},
	} {
		if _, err := (Tree{}).Update(entries); err == nil {
			t.Errorf("%s: Update succeeded, expected an error", name)
		}
	}
}

func TestValidatePath(t *testing.T) {
	for _, path := range []string{"a", "a b/%#?/é", "...", ".a/..b", `a\b`, "a\nb", strings.Repeat("a", MaxPathBytes)} {
		if err := ValidatePath(path); err != nil {
			t.Errorf("ValidatePath(%.20q) = %v, expected nil", path, err)
		}
	}
	for path, expected := range map[string]string{
		"": "empty", "/a": "empty segment", "a/": "empty segment", "a//b": "empty segment", "./a": `"."`, "a/..": `".."`,
		"a\x00": "NUL", "a\xff": "UTF-8", strings.Repeat("a", MaxPathBytes+1): "limit of 4096",
	} {
		if err := ValidatePath(path); !errors.Is(err, ErrInvalidPath) || !strings.Contains(err.Error(), expected) {
			t.Errorf("ValidatePath(%.20q) = %v, expected ErrInvalidPath with %q", path, err, expected)
		}
	}
}

func TestEncodingMatchesGoldenFile(t *testing.T) {
	delta, err := Tree{}.Update(append(makeFlatEntries(30), newEntry("old.txt", 1, 3), newEntry("old.txt", 3, 0)))
	if err != nil {
		t.Fatal(err)
	}
	actual := fmt.Appendf(nil, "root %s\nroot of 5000 entries %s\n", delta.Root, buildTree(t, makeFlatEntries(5000)).Root)
	for _, page := range delta.NewPages {
		actual = fmt.Appendf(actual, "page %s %x\n", page.Hash(), page.Bytes())
	}
	golden.Check(t, "testdata/pages.golden", actual)
}
