//go:build !race

package manifest

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"pgregory.net/rapid"
)

func TestScansMatchModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		epochs, final := generateHistory(t)
		tree, epoch := buildTree(t, final), rapid.Uint64Range(0, uint64(len(epochs))).Draw(t, "epoch")
		prefix := rapid.SampledFrom([]string{"", "a", "a/", "b/c/", "é/", "absent/"}).Draw(t, "prefix")
		var after Key
		if len(final) > 0 && rapid.Bool().Draw(t, "resumes") {
			after = final[rapid.IntRange(0, len(final)-1).Draw(t, "afterIndex")].Key()
		}
		for name, scan := range map[string]struct {
			run     func(Tree, func(Entry) bool) error
			matches func(Entry) bool
		}{
			"Scan": {
				func(tree Tree, visit func(Entry) bool) error { return tree.Scan(prefix, after, visit) },
				func(Entry) bool { return true },
			},
			"ScanLive": {
				func(tree Tree, visit func(Entry) bool) error { return tree.ScanLive(prefix, after, epoch, visit) },
				func(entry Entry) bool { return entry.IsLiveAt(epoch) },
			},
			"ScanChanged": {
				func(tree Tree, visit func(Entry) bool) error { return tree.ScanChanged(prefix, after, epoch, visit) },
				func(entry Entry) bool { return entry.AddedEpoch > epoch || entry.RetiredEpoch > epoch },
			},
		} {
			expected := slices.DeleteFunc(slices.Clone(final), func(entry Entry) bool {
				return !strings.HasPrefix(entry.Path, prefix) || entry.Key().Compare(after) <= 0 || !scan.matches(entry)
			})
			actual := proveQuery(t, tree, func(tree Tree) (entries []Entry, err error) {
				err = scan.run(tree, func(entry Entry) bool { entries = append(entries, entry); return true })
				return entries, err
			})
			if !slices.Equal(actual, expected) {
				t.Fatalf("%s visited %d entries, expected %d", name, len(actual), len(expected))
			}
		}
	})
}

func TestPaginatedListMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		epochs, final := generateHistory(t)
		tree, epoch := buildTree(t, final), rapid.Uint64Range(0, uint64(len(epochs))).Draw(t, "epoch")
		directory, limit := rapid.SampledFrom([]string{"", "a", "b/c", "absent"}).Draw(t, "directory"), rapid.IntRange(1, 30).Draw(t, "limit")
		var actual, expected []Child
		for _, entry := range final {
			if name, ok := strings.CutPrefix(entry.Path, strings.TrimPrefix(directory+"/", "/")); ok && entry.IsLiveAt(epoch) {
				child := Child{name, entry}
				if segment, _, isNested := strings.Cut(name, "/"); isNested {
					child = Child{Name: segment + "/"}
				}
				expected = slices.Compact(append(expected, child))
			}
		}
		for after := ""; ; after = actual[len(actual)-1].Name {
			children := proveQuery(t, tree, func(tree Tree) ([]Child, error) { return tree.List(directory, after, epoch, limit) })
			actual = append(actual, children...)
			if len(children) < limit {
				break
			}
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("List(%q, epoch=%d) = %v, expected %v", directory, epoch, actual, expected)
		}
		if isDirectory, err := tree.IsDirectory(directory, epoch); err != nil || isDirectory != (directory == "" || len(expected) > 0) {
			t.Fatalf("IsDirectory(%q, epoch=%d) = %t, %v with %d children", directory, epoch, isDirectory, err, len(expected))
		}
	})
}

func TestQueriesSkipIrrelevantSubtrees(t *testing.T) {
	entries := makeFlatEntries(5000)
	live := buildTree(t, append(entries, newEntry("readme", 2, 0)))
	for index, entry := range entries {
		entries[index] = newEntry(entry.Path, 1, 3)
	}
	retired := updateTree(t, live, entries)
	for name, query := range map[string]struct {
		tree Tree
		run  func(Tree) error
	}{
		"large subdirectory":   {live, func(tree Tree) error { _, err := tree.List("", "", NewestEpoch, 10); return err }},
		"retired subdirectory": {retired, func(tree Tree) error { _, err := tree.List("", "", NewestEpoch, 10); return err }},
		"one change":           {live, func(tree Tree) error { return tree.ScanChanged("", Key{}, 1, func(Entry) bool { return true }) }},
	} {
		recorder := NewRecorder(query.tree.Source)
		if err := query.run(Tree{query.tree.Root, recorder}); err != nil || len(recorder.Pages()) > 8 {
			t.Errorf("%s: pageCount=%d err=%v, expected at most 8 pages", name, len(recorder.Pages()), err)
		}
	}
}

func TestScanOfRangesMatchesModelAndResumesAfterAnyMissingPage(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		epochs, final := generateHistory(t)
		tree, epoch := buildTree(t, final), rapid.Uint64Range(0, uint64(len(epochs))).Draw(t, "epoch")
		prefixes := []string{rapid.SampledFrom([]string{"a", "a/", "b/c", "é", "\U0010FFFF", "\uD7FF"}).Draw(t, "prefix")}
		for _, entry := range final {
			if rapid.IntRange(0, 9).Draw(t, "selects") == 0 {
				prefixes = append(prefixes, entry.Path)
			}
		}
		var ranges []PathRange
		for _, prefix := range prefixes {
			ranges = append(ranges, NewPrefixRange(prefix))
		}
		expected := slices.DeleteFunc(slices.Clone(final), func(entry Entry) bool {
			return !entry.IsLiveAt(epoch) || !slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(entry.Path, prefix) })
		})
		var actual []Entry
		selection, known := Selection{Epoch: epoch, Ranges: MergeRanges(ranges)}, PageSet{}
		for {
			err := Tree{tree.Root, known}.ScanSelection(selection, func(entry Entry) bool { actual = append(actual, entry); return true })
			missing, isMissing := errors.AsType[*MissingPageError](err)
			if !isMissing {
				break
			}
			if interrupted, ok := errors.AsType[*InterruptedScanError](err); ok {
				if selection.After = interrupted.After; !utf8.ValidString(selection.After.Path) || interrupted.Remaining[0].Hash != missing.Hash {
					t.Fatalf("after=%q, first remaining page=%s, expected UTF-8 and %s", selection.After.Path, interrupted.Remaining[0].Hash, missing.Hash)
				}
			}
			page, _ := tree.Source.Page(missing.Hash)
			known.Add(page)
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("visited %d entries, expected %d", len(actual), len(expected))
		}
	})
}
