package datasets

import (
	"encoding/xml"
	"fmt"
	"html"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/search"
)

const noMatchText = "No data set or path matches"

func TestSearchCoversEachFieldAndHash(t *testing.T) {
	f := newFixture(t)
	for _, text := range []string{"ARCTIC thickness", "zoe muller", "cc-by-4.0", "10.5555/ICE.21", "https://doi.org/10.5555/ice.21", "0000-0002-1825", "altimetry", "moorings", "freeboard polar"} {
		f.checkPage(t, "/search?q="+url.QueryEscape(text), http.StatusOK, "Data sets: 1", "Arctic sea ice", "Zoë Müller, Polar Institute")
	}
	f.checkPage(t, "/search?q=arctic+desert", http.StatusOK, noMatchText)
	f.checkPage(t, "/search?q=arctic&path=pol", http.StatusOK, noMatchText)
	f.checkPage(t, "/dashboard/search?q=*.csv&path=polar", http.StatusOK, ">polar/ice/data/grid.csv<", "!Data sets:")
	object := content.DescribeBytes([]byte("a,b"))
	for _, text := range []string{object.ID.String(), "blake3:" + object.ID.String(), strings.ToUpper("sha256:" + object.SHA256.String())} {
		f.checkPage(t, "/search?q="+text, http.StatusOK, `href="./files/polar/ice/data/grid.csv"`)
	}
	f.checkPage(t, "/search?q=blake3:"+object.SHA256.String(), http.StatusOK, noMatchText)
	f.publish(map[string]string{"polar/ice/data/grid.csv": "replaced"})
	f.checkPage(t, "/search?q="+object.ID.String(), http.StatusOK, `href="./blake3/`+object.ID.String())
	for _, query := range []string{"q=" + strings.Repeat("a", search.MaxQueryBytes+1), "q={a,b}{c,d}", "skip=-1"} {
		f.checkPage(t, "/search?"+query, http.StatusBadRequest)
	}
}

func TestRetirementAndBlockingReachEveryPageAtOnce(t *testing.T) {
	f := newFixture(t)
	f.checkPage(t, "/search?q=freeboard", http.StatusOK, "Arctic")
	f.blocks.Store("polar/ice/README.md", true)
	f.checkPage(t, "/search?q=freeboard", http.StatusOK, noMatchText)
	f.ledger.Retire("consent withdrawn", "polar/ice/CITATION.cff")
	for _, text := range []string{"arctic", "citation.cff"} {
		f.checkPage(t, "/search?q="+text, http.StatusOK, noMatchText)
	}
	f.checkPage(t, "/search?q="+content.DescribeBytes([]byte(citation)).ID.String(), http.StatusOK, "was retired")
	f.checkPage(t, "/sitemap.xml", http.StatusOK, "!<loc>")
	for _, query := range []string{"", "?epoch=1"} {
		f.checkPage(t, "/datasets/polar/ice"+query, http.StatusGone, "consent withdrawn", "!Arctic")
	}
}

func TestSearchFollowsARecovery(t *testing.T) {
	f := newFixture(t)
	f.checkPage(t, "/search?q=arctic", http.StatusOK, "Data sets: 1")
	f.ledger.Recover(certificate.Record{Generation: 1})
	f.ledger.Retire("lost", "other.txt")
	f.checkPage(t, "/search?q=arctic", http.StatusOK, "Data sets: 1")
	f.checkPage(t, "/search?q=other.txt", http.StatusOK, noMatchText)
}

func TestIncompleteSearchNeverSaysThatNothingMatches(t *testing.T) {
	f := newFixture(t)
	f.failures.Store("polar/ice/CITATION.cff", true)
	f.checkPage(t, "/search?q=arctic", http.StatusServiceUnavailable, "These results are incomplete", "!"+noMatchText)
	f.checkPage(t, "/search?q=other.txt", http.StatusOK, "These results are incomplete", ">other.txt<")
	f.failures.Clear()
	f.publish(map[string]string{"new/CITATION.cff": "title: New"}) // A search waits for this one, and the same run retries the other.
	f.checkPage(t, "/search?q=arctic", http.StatusOK, "Data sets: 1", "!incomplete")
	f.isUnconfirmed.Store(true)
	f.checkPage(t, "/search?q=absent", http.StatusServiceUnavailable, "may be out of date", "!"+noMatchText)
}

func TestConcurrentSearchesReadEachDescriptionOnceAndTheSitemapReadsNone(t *testing.T) {
	f, files := newFixture(t), map[string]string{}
	for index := range 149 {
		files[fmt.Sprintf("a&b %03d/CITATION.cff", index)] = fmt.Sprintf("title: Survey %d\nabstract: Not arctic", index)
	}
	f.publish(files)
	var sitemap struct {
		URLs []string `xml:"http://www.sitemaps.org/schemas/sitemap/0.9 url>loc"`
	}
	if err := xml.Unmarshal([]byte(f.checkPage(t, "/sitemap.xml", http.StatusOK)), &sitemap); err != nil || len(sitemap.URLs) != 150 || f.readCount.Load() != 0 {
		t.Fatalf("the sitemap has %d URLs after %d reads: %v", len(sitemap.URLs), f.readCount.Load(), err)
	}
	var searches sync.WaitGroup
	for range 50 {
		searches.Go(func() {
			f.checkPage(t, "/search?q=arctic", http.StatusOK, "Data sets: 150", "Arctic sea ice", "Survey 98<", "!Survey 99<", "skip=100")
		})
	}
	if searches.Wait(); f.readCount.Load() != 151 {
		t.Errorf("readCount = %d, expected 151", f.readCount.Load())
	}
	f.checkPage(t, "/search?q=arctic&skip=100", http.StatusOK, "Survey 99<", "Survey 148<", "!Survey 98<", "!More data sets")
	f.checkPage(t, strings.TrimPrefix(sitemap.URLs[7], publicURL), http.StatusOK, "Survey 7<")
}

func TestLargeSitemapHasParts(t *testing.T) {
	parts := formatSitemapParts(publicURL, make([]search.DataSetMatch, maxSitemapURLCount+1))
	if len(parts) != 2 || strings.Count(string(parts[1]), "<loc>") != 1 {
		t.Errorf("partCount = %d, expected 2 with one URL in the last", len(parts))
	}
}

func TestSearchWaitsForItsShareOfTheCPU(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, startedAt := Register(http.NewServeMux(), Config{}).searches, time.Now()
		for range 100 {
			slot, err := queue.Acquire(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Second / 2)
			slot.ExtraTime = time.Second / 2
			slot.Release()
		}
		if actual := time.Since(startedAt); actual < 690*time.Second || actual > 700*time.Second {
			t.Errorf("100 s of searches took %v, expected a tenth of a core after the first 30 s", actual)
		}
	})
}

func TestSearchFindsWhatAReaderPastesOrTypes(t *testing.T) {
	f := newFixture(t)
	f.publish(map[string]string{"a/CITATION.cff": "title: Land–sea contrast\nauthors: [{given-names: Søren, family-names: Łukasiewicz}, {name: Đặng O’Brien}]"})
	for _, text := range []string{`"sea ice"`, "“sea ice”", "Müller, Zoë; Polar Institute (2026).", "https://doi.org/10.5555/ice.21."} {
		f.checkPage(t, "/search?q="+url.QueryEscape(text), http.StatusOK, "Data sets: 1", "Arctic sea ice")
	}
	for _, text := range []string{"soren lukasiewicz", "dang o'brien", "land-sea"} {
		f.checkPage(t, "/search?q="+url.QueryEscape(text), http.StatusOK, "Data sets: 1", "Land–sea")
	}
	f.checkPage(t, "/search?q="+url.QueryEscape(`"*.csv"`), http.StatusOK, ">polar/ice/data/grid.csv<")
	for _, text := range []string{";", "oth*.", ".ice"} {
		f.checkPage(t, "/search?q="+url.QueryEscape(text), http.StatusOK, noMatchText)
	}
}

func TestSearchPageListsLivePathsAsText(t *testing.T) {
	f, files := newFixture(t), map[string]string{hostileText + "/a": ""}
	for index := range searchPageSize + 1 {
		files[fmt.Sprintf("many/a&%03d", index)] = ""
	}
	f.publish(files)
	if body := f.checkPage(t, "/search?q="+url.QueryEscape(hostileText), http.StatusOK, "<bdi>"+hostileText+"/<", "!Continue"); strings.Contains(body, "<img") {
		t.Errorf("a path has become markup:\n%s", body)
	}
	body := f.checkPage(t, "/search?q=a%26&path=many", http.StatusOK, ">many/a&099<", "!path=many/a&100", "Continue")
	link := regexp.MustCompile(`rel="next" href="\.([^"]*)"`).FindStringSubmatch(body)[1]
	f.checkPage(t, html.UnescapeString(link), http.StatusOK, ">many/a&100<", "!many/a&099", "!Continue")
	f.ledger.Retire("withdrawn", "other.txt")
	f.checkPage(t, "/search?q=other", http.StatusOK, noMatchText)
	f.publish(map[string]string{"other.txt": "again"})
	f.checkPage(t, "/search?q=other", http.StatusOK, ">other.txt<")
}
