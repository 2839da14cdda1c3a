package search

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// changePaths returns s after changes, which maps a path to its size, or to -1 for a deletion.
func changePaths(s *Snapshot, changes map[string]int64) *Snapshot {
	next := new(Snapshot)
	merger := newBlockMerger(slices.Values(s.blocks), func(b *block) { next.blocks = append(next.blocks, b) })
	for _, path := range slices.Sorted(maps.Keys(changes)) {
		change := lookup.Change{Path: path}
		if changes[path] >= 0 {
			change.File = &lookup.File{Object: content.Object{Size: changes[path]}}
		}
		merger.applyChange(change)
	}
	merger.finish()
	return next
}

// findAllPaths follows every page.
func findAllPaths(t *testing.T, s *Snapshot, text, directory string, deadline time.Time) (matches []PathMatch, pageCount int) {
	query, err := ParseQuery(text)
	require.NoError(t, err)
	for from := ""; pageCount == 0 || from != ""; pageCount++ {
		page := s.FindPaths(query, directory, from, 100, deadline)
		matches, from = append(matches, page.Matches...), page.NextFrom
	}
	return matches, pageCount
}

func TestContinuedSearchFindsEveryLivePathOnceAfterAnyChanges(t *testing.T) {
	random, snapshot, sizes := rand.New(rand.NewPCG(1, 2)), new(Snapshot), map[string]int64{}
	for round := range 40 {
		changes, first, spread := map[string]int64{}, random.IntN(6000), 1+random.IntN(6000)
		for range []int{3000, 1, 30}[round%3] {
			number := (first + random.IntN(spread)) % 6000
			path := fmt.Sprintf("%s/%05d%s", strings.Repeat("d", 200), number, []string{"", "É"}[number%2])
			if changes[path] = random.Int64N(1 << 40); round%4 == 3 {
				changes[path] = -1
			}
		}
		maps.Copy(sizes, changes)
		previous := snapshot
		if snapshot = changePaths(snapshot, changes); len(changes) == 1 {
			if kept := slices.DeleteFunc(slices.Clone(previous.blocks), func(b *block) bool { return !slices.Contains(snapshot.blocks, b) }); len(kept) < len(previous.blocks)-1 {
				t.Errorf("round=%d: one change kept %d of %d blocks", round, len(kept), len(previous.blocks))
			}
		}
		text := []string{"/0", "77", "123"}[random.IntN(3)]
		var expected []PathMatch
		for _, path := range slices.Sorted(maps.Keys(sizes)) {
			if sizes[path] >= 0 && strings.Contains(path, text) {
				expected = append(expected, PathMatch{path, sizes[path]})
			}
		}
		// A zero deadline ends each page after one block.
		if actual, _ := findAllPaths(t, snapshot, text, "", []time.Time{{}, time.Now().Add(time.Hour)}[round%2]); !slices.Equal(actual, expected) {
			t.Fatalf("round=%d text=%q: %d matches, expected %d", round, text, len(actual), len(expected))
		}
	}
	if _, pageCount := findAllPaths(t, snapshot, "7É", "", time.Time{}); pageCount < len(snapshot.blocks)/2 || pageCount < 3 {
		t.Errorf("pageCount = %d for %d blocks, expected the deadline to end pages", pageCount, len(snapshot.blocks))
	}
}

func TestWordsAndPatternsMatchPaths(t *testing.T) {
	paths := map[string]int64{}
	for _, path := range []string{
		"Ocean.zarr/0", "Ocean.zarr/1", "Ocean.zarr0", "surveys/ocean-2026.csv", "surveys/2025/a.CSV", "surveys/2025/a.csv.gz", "Surveys/b.nc", "x[1].txt",
		"cafe\u0301.txt", "r\u00e9sum\u00e9.txt", "ΟΔΟΣ.txt", "Straße.txt", "İzmir.txt", "ılık.txt",
	} {
		paths[path] = 1
	}
	snapshot := changePaths(new(Snapshot), paths)
	for _, c := range [][3]string{
		{"ocean", "", "Ocean.zarr/ Ocean.zarr0 surveys/ocean-2026.csv"}, {"csv OCEAN", "", "surveys/ocean-2026.csv"}, {"ocean", "surveys", "surveys/ocean-2026.csv"},
		{"nc", "surveys", ""}, {"surveys", "surveys", ""}, {"*.csv", "", "surveys/2025/a.CSV surveys/ocean-2026.csv"}, {"*.zarr", "", "Ocean.zarr/"},
		{"surveys/*.csv", "", "surveys/ocean-2026.csv"}, {"**/202?/*.gz", "", "surveys/2025/a.csv.gz"}, {"*/a.csv", "surveys", "surveys/2025/a.CSV"},
		{"*.{nc,gz}", "", "Surveys/b.nc surveys/2025/a.csv.gz"}, {"[a-b].nc", "", "Surveys/b.nc"}, {"x[1]", "", "x[1].txt"}, {"x[", "", "x[1].txt"}, {"surveys/20*", "", "surveys/2025/"},
		{"*/*/*", "", "surveys/2025/a.CSV surveys/2025/a.csv.gz"}, {"*/*/*/*", "", ""}, {"**/*/**/b.*", "", "Surveys/b.nc"}, {"{a/b/c,*}/b.nc", "", "Surveys/b.nc"},
		{"CAF\u00c9", "", "cafe\u0301.txt"}, {"re\u0301sume\u0301", "", "r\u00e9sum\u00e9.txt"}, {"resume", "", "r\u00e9sum\u00e9.txt"}, {"οδος", "", "ΟΔΟΣ.txt"},
		{"STRASSE", "", "Straße.txt"}, {"izmir", "", "İzmir.txt"}, {"ILIK", "", "ılık.txt"},
	} {
		var actual []string
		matches, _ := findAllPaths(t, snapshot, c[0], c[1], time.Now().Add(time.Hour))
		for _, match := range matches {
			actual = append(actual, match.Path)
		}
		if strings.Join(actual, " ") != c[2] {
			t.Errorf("text=%q directory=%q: matches = %q, expected %q", c[0], c[1], actual, c[2])
		}
	}
}

func TestSearchStopsInsideABatchAtItsDeadline(t *testing.T) {
	changes := map[string]int64{}
	for index := range 6000 {
		changes[fmt.Sprintf("%s/%05d", strings.Repeat("d", 200), index)] = 1
	}
	blocks, checkCount := changePaths(new(Snapshot), changes).blocks, 0
	query, err := ParseQuery("d")
	require.NoError(t, err)
	files, searchedCount := searchBlocks(make([]pathWorker, 1), blocks, query, "", func() bool { checkCount++; return checkCount > 1 })
	if expected := len(blocks[0].listFiles()); len(blocks) < 2 || searchedCount != 1 || len(files) != expected {
		t.Errorf("searchedCount=%d of %d blocks with fileCount=%d, expected 1 with %d", searchedCount, len(blocks), len(files), expected)
	}
}

func TestSearchCountsTheDataSetsBeyondItsDeadline(t *testing.T) {
	snapshot := &Snapshot{dataSets: []dataSet{{directory: "ice", foldedPath: "ice/"}}}
	query, err := ParseQuery("ice")
	require.NoError(t, err)
	for offset, expected := range map[time.Duration]int{time.Hour: 0, -time.Hour: 1} {
		if actual := snapshot.FindDataSets(query, "", time.Now().Add(offset)); actual.SkippedCount != expected || len(actual.Matches) != 1-expected {
			t.Errorf("FindDataSets with a deadline in %v = %+v, expected SkippedCount=%d", offset, actual, expected)
		}
	}
}
