package datasets

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/search"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/workqueue"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func measureHeap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc) / 1e6
}

// publishLargeArchive adds 10,000 data sets with a README of 4 KB, and 2 million files. Half of those are in data set 0, and a quarter have random names.
func (f *fixture) publishLargeArchive() {
	random := rand.New(rand.NewPCG(1, 2))
	vocabulary := rand.NewZipf(random, 1.1, 1, 50_000)
	writeWords := func(count int) string {
		var text strings.Builder
		for range count {
			fmt.Fprintf(&text, "word%x ", vocabulary.Uint64())
		}
		return text.String()
	}
	for batch := range 100 {
		files := map[string]string{}
		for number := batch * 100; number < (batch+1)*100; number++ {
			directory := fmt.Sprintf("Projects/survey-%04d/", number)
			files[directory+"CITATION.cff"] = fmt.Sprintf("title: %s\nabstract: %s\nauthors: [{name: Author%d}]\ndoi: 10.5555/%[3]d", writeWords(8), writeWords(150), number)
			files[directory+"README.md"] = writeWords(600)
			for index := range 100 {
				files[fmt.Sprintf("Projects/survey-0000/2026/run-%04d/Temperature_%06d.nc", number, number*100+index)] = fmt.Sprint(number, index)
			}
			for index := range 49 {
				files[fmt.Sprintf("%sraw/%016x%016x.nc", directory, random.Uint64(), random.Uint64())] = fmt.Sprint(number, -index)
				files[fmt.Sprintf("%ssub-%02d/anat/sub-%02[2]d_T1w.nc", directory, index)] = fmt.Sprint(-number, index)
			}
		}
		f.publish(files)
	}
}

// BenchmarkLargeArchive times whole requests to a mirror with a ledger on disk. Reads of descriptions take no time.
func BenchmarkLargeArchive(b *testing.B) {
	f := startFixture(b, ledgertest.OpenDirectory(b, membershiptest.New(4, 4), b.TempDir(), ledger.Options{}))
	f.publishLargeArchive()
	timeFirstRequests := func(state string, routes ...string) {
		for _, route := range routes {
			heapBefore, readsBefore, startedAt := measureHeap(), f.readCount.Load(), time.Now()
			f.checkPage(b, route, http.StatusOK)
			fmt.Printf("first %s %s: %v, %.0f MB more heap, %d reads\n", route, state, time.Since(startedAt).Round(time.Millisecond), measureHeap()-heapBefore, f.readCount.Load()-readsBefore)
		}
	}
	timeFirstRequests("without a stored index", "/datasets/Projects/survey-0000", "/sitemap.xml", "/search?q=absent")
	f.restartSite(b)
	saver := search.NewSaver(f.site.index)
	timeSaves := func(name string, count int) {
		heapBefore, startedAt := measureHeap(), time.Now()
		for range count {
			require.NoError(b, saver.SaveIndex(b.Context(), f.ledger.Current().Header.Epoch))
		}
		fmt.Printf("%s: %v, %.0f MB more heap\n", name, time.Since(startedAt).Round(time.Microsecond), measureHeap()-heapBefore)
	}
	require.NoError(b, os.MkdirAll(f.site.config.IndexDirectory, 0o755))
	timeSaves("first save", 1)
	timeSaves("19 saves of 1,000 documents", 19)
	timeSaves("save without a change", 1)
	f.publish(map[string]string{"Projects/survey-0001/new.nc": "new"})
	timeSaves("save after a publication", 1)
	for _, route := range []string{"/sitemap.xml", "/search?q=salinity", "/search?q=*.nc%3F"} {
		for range 3 {
			f.restartSite(b)
			timeFirstRequests("after a restart", route)
		}
	}
	f.site.searches = workqueue.New(workqueue.Config{SlotCount: 1, CoreShare: 1000})
	for _, request := range [][2]string{
		{"page", "/datasets/Projects/survey-5000"}, {"page-of-a-million-files", "/datasets/Projects/survey-0000"}, {"old-version", "/datasets/Projects/survey-0000?epoch=50"},
		{"list", "/datasets"}, {"sitemap", "/sitemap.xml"}, {"absent-word", "salinity"}, {"author", "author7777"}, {"common-words", "word0 word1"}, {"digits", "987654"},
		{"hash", content.DescribeBytes([]byte("7 7")).SHA256.String()}, {"common-pattern", "*.nc"}, {"rare-pattern", "temperature_*99999.nc"},
		{"words-in-every-block", "raw anat"}, {"list-in-braces", "*.{csv,tsv}"}, {"pattern-of-every-path", "*.nc?"}, {"pattern-without-literals", "**/*[xyz]"},
		{"only-wildcards", "*/*/*/*/*/*/*"},
	} {
		if !strings.HasPrefix(request[1], "/") {
			request[1] = "/search?q=" + url.QueryEscape(request[1])
		}
		b.Run(request[0], func(b *testing.B) {
			for b.Loop() {
				f.checkPage(b, request[1], http.StatusOK)
			}
		})
	}
	b.Run("search-after-a-publication", func(b *testing.B) {
		for index := 0; b.Loop(); index++ {
			b.StopTimer()
			f.publish(map[string]string{fmt.Sprintf("Projects/survey-%04d/new/CITATION.cff", index): fmt.Sprintf("title: Novel%d", index)})
			b.StartTimer()
			f.checkPage(b, fmt.Sprintf("/search?q=novel%d", index), http.StatusOK, "Data sets: ")
		}
	})
}
