//go:build !race

package manifest

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestCursorsMatchModelInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		epochs, final := generateHistory(t)
		tree, epoch := buildTree(t, final), rapid.Uint64Range(0, uint64(len(epochs))).Draw(t, "epoch")
		starts := []string{"", "\xff"}
		for _, entry := range final {
			starts = append(starts, entry.Path, entry.Path+"\x00")
		}
		for cursor, isSelected := range map[*EntryCursor]func(Entry) bool{
			NewLiveCursor(tree):           Entry.IsLive,
			NewChangedCursor(tree, epoch): func(entry Entry) bool { return entry.ChangedEpoch() > epoch },
		} {
			for _, start := range rapid.SliceOfN(rapid.SampledFrom(starts), 50, 50).Draw(t, "starts") {
				var expected string
				if index := slices.IndexFunc(final, func(entry Entry) bool { return entry.Path >= start && isSelected(entry) }); index >= 0 {
					expected = final[index].Path
				}
				if actual, err := cursor.FindPath(start); actual != expected || err != nil {
					t.Fatalf("FindPath(%q) = %q, %v, expected %q", start, actual, err, expected)
				}
			}
		}
	})
}
