package manifest

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/golden"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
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

func TestChosenKeysCannotExceedPageSize(t *testing.T) {
	for _, length := range []int{10, 300, MaxPathBytes} {
		var entries []Entry
		for index := 0; len(entries) < 400; index++ {
			entry := newEntry(fmt.Sprintf("%06d", index)+strings.Repeat("x", length-6), 1, 2)
			entry.Reason = strings.Repeat("r", min(length, MaxReasonBytes))
			if builder := new(treeBuilder); !builder.isBoundary(0, entry.Key()) && !builder.isBoundary(1, entry.Key()) {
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
	require.NoError(t, err)
	actual := fmt.Appendf(nil, "root %s\nroot of 5000 entries %s\n", delta.Root, buildTree(t, makeFlatEntries(5000)).Root)
	for _, page := range delta.NewPages {
		actual = fmt.Appendf(actual, "page %s %x\n", page.Hash(), page.Bytes())
	}
	golden.Check(t, "testdata/pages.golden", actual)
}
