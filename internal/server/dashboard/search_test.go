package dashboard

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
)

func TestSearchFindsPartsOfLiveNames(t *testing.T) {
	f := newFixture(t, 9, 9)
	f.ledger.Publish(map[string][]byte{"Ocean.zarr/0": nil, "Ocean.zarr/1": nil, "Ocean.zarr0": nil, "surveys/ocean-2026.csv": nil})
	f.checkPage(t, searchPage+"SULT", ">surveys/results.csv<", "!Continue")
	f.checkPage(t, searchPage+"ocean", ">Ocean.zarr/<", ">Ocean.zarr0<", ">surveys/ocean-2026.csv<", "!Ocean.zarr/0")
	f.checkPage(t, searchPage+"csv+ocean", ">surveys/ocean-2026.csv<", "!results", "!zarr")
	f.checkPage(t, searchPage+"ocean&path=surveys", ">surveys/ocean-2026.csv<", "!zarr")
	f.checkPage(t, searchPage+"withdrawn", "No path contains")
	f.ledger.Publish(map[string][]byte{"withdrawn": nil})
	f.checkPage(t, searchPage+"withdrawn", ">withdrawn<")
	f.fetchPage(t, searchPage+strings.Repeat("a", maxSearchTextBytes+1), http.StatusBadRequest)
}

func TestAContinuedSearchFindsEveryMatchOnce(t *testing.T) {
	f := newFixture(t, 9, 9)
	f.publishDirectory(20_000)
	var shared searcher
	// The first search builds the filters. A zero deadline ends each page after one subtree.
	for index, text := range []string{"77", "77", "e/019", "123", "123"} {
		deadline := []time.Time{time.Now().Add(time.Hour), {}}[index%2]
		var actual, expected []string
		for index := range 20_000 {
			if path := fmt.Sprintf("large/%06d", index); strings.Contains(path, text) {
				expected = append(expected, path)
			}
		}
		pageCount := 0
		for from := ""; pageCount == 0 || from != ""; pageCount++ {
			data := search{Text: text, From: from}
			if err := shared.scanNames(&data, f.ledger.Tree(), deadline); err != nil {
				t.Fatal(err)
			}
			for _, match := range data.Matches {
				actual = append(actual, match.Path)
			}
			from = data.NextFrom
		}
		if !slices.Equal(actual, expected) || (deadline.IsZero() && pageCount < 3) {
			t.Errorf("text=%q: %d pages list %q, expected %q", text, pageCount, actual, expected)
		}
	}
}

func TestSearchIsRefusedWhileAnotherRunsOrTheBudgetIsSpent(t *testing.T) {
	tree, limited := newFixture(t, 9, 9).ledger.Tree(), searcher{budget: rate.NewLimiter(0.001, searchBurstMillis)}
	checkRefusal := func(expected bool) {
		t.Helper()
		if err := limited.runSearch(&search{Text: "a"}, tree); (err != nil) != expected {
			t.Errorf("runSearch = %v, expected a refusal: %v", err, expected)
		}
	}
	limited.mutex.Lock()
	checkRefusal(true)
	limited.mutex.Unlock()
	checkRefusal(false)
	for range 2 {
		limited.budget.ReserveN(time.Now(), searchBurstMillis)
	}
	checkRefusal(true)
}

// BenchmarkLargeManifest searches 2 million entries on disk for an absent name, and lists their latest changes.
func BenchmarkLargeManifest(b *testing.B) {
	large := ledgertest.OpenDirectory(b, membershiptest.New(4, 4), b.TempDir(), ledger.Options{})
	for project := range 200 {
		files := map[string][]byte{}
		for index := range 10_000 {
			files[fmt.Sprintf("Projects/survey-%03d/2026/run-%02d/Temperature_%06d.nc", project, index/100, index)] = fmt.Append(nil, project, index)
		}
		large.Publish(files)
	}
	state := large.Current()
	var shared searcher
	for _, name := range []string{"first-search", "later-search"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if name == "first-search" {
					shared.filters = nil
				}
				tree := manifest.Tree{Root: state.Tree.Root, Source: uncachedPages{large.Ledger}}
				if err := shared.scanNames(&search{Text: "salinity"}, tree, time.Now().Add(time.Hour)); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(shared.filters)*len(nameFilter{})), "filter-bytes")
		})
	}
	b.Run("changes", func(b *testing.B) {
		for b.Loop() {
			if _, _, err := (changeScanner{tree: state.Tree, start: changeCursor{Epoch: state.Header.Epoch}, deadline: time.Now().Add(time.Hour)}).listPage(); err != nil {
				b.Fatal(err)
			}
		}
	})
}
