package datasets

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	cdplog "github.com/chromedp/cdproto/log"
	"github.com/chromedp/chromedp"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/catchup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/httpwire"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/search"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testbrowser"
)

func TestPageShowsEachVersionOfADataSet(t *testing.T) {
	f := newFixture(t)
	f.publish(map[string]string{"polar/ice/CITATION.cff": strings.Replace(citation, "Arctic", "Boreal", 1), "polar/ice/new.csv": "12345"})
	byteCount := len(citation) + len(readme) + 3
	f.checkPage(t, "/datasets/polar/ice", http.StatusOK, "<h1><bdi>Boreal sea ice", "Zoë Müller", "Polar Institute", "CC-BY-4.0", `href="https://doi.org/10.5555/ice.21"`,
		fmt.Sprintf("in 4 files (%d bytes)", byteCount+5), `href="../../epochs/2/zip/polar/ice"`, `href="../../epochs/2/files/polar/ice/data/grid.csv"`, "<em>freeboard</em>",
		"Müller, Zoë; Polar Institute (2026). Boreal", publicURL+"/datasets/polar/ice?epoch=2", "?tag=v1%2ba", "get -r --epoch 2 -o download -- polar/ice", "!<img")
	for _, query := range []string{"?tag=v1%2Ba", "?epoch=1"} {
		f.checkPage(t, "/datasets/polar/ice/"+query, http.StatusOK, "<h1><bdi>Arctic", fmt.Sprintf("in 3 files (%d bytes)", byteCount), publicURL+"/datasets/polar/ice"+query, `"../../../epochs/1/zip/`)
	}
	for route, expected := range map[string]int{
		"polar": http.StatusNotFound, "other.txt": http.StatusNotFound, "polar/ice?tag=v9": http.StatusNotFound, "polar/ice?epoch=3": http.StatusNotFound,
		"polar/ice?epoch=0": http.StatusNotFound, "polar/ice?epoch=x": http.StatusBadRequest, "polar/ice?epoch=1&tag=v1": http.StatusBadRequest, "a%00": http.StatusBadRequest,
	} {
		f.checkPage(t, "/datasets/"+route, expected)
	}
}

func TestPageAsksForOneFreshnessCertificate(t *testing.T) {
	f := newFixture(t)
	f.checkPage(t, "/datasets/polar/ice", http.StatusOK)
	f.checkPage(t, "/search?q="+strings.Repeat("0", 64), http.StatusOK)
	if actual := f.confirmationCount.Load(); actual != 2 {
		t.Errorf("confirmationCount = %d, expected 1 for each of 2 pages", actual)
	}
}

func TestVersionFromBeforeTheDescriptionHasAPage(t *testing.T) {
	f := newFixture(t)
	f.publish(map[string]string{"late/a": "a"})
	f.publish(map[string]string{"late/CITATION.cff": citation})
	f.checkPage(t, "/datasets/late?epoch=2", http.StatusOK, "<h1><bdi>late<", "in 1 file ", "!Arctic")
}

func TestRootIsTheListUnlessItIsADataSet(t *testing.T) {
	f := newFixture(t)
	f.checkPage(t, "/datasets/", http.StatusOK, "Data sets: 1", `href="../datasets/polar/ice"`)
	f.publish(map[string]string{"datacite.json": `{"titles": [{"title": "Everything"}], "creators": [{"name": "All"}]}`})
	f.checkPage(t, "/datasets/", http.StatusOK, "<h1><bdi>Everything", "in 5 files")
	f.checkPage(t, "/datasets", http.StatusOK, "Data sets: 2", `href="./datasets/"`)
}

func TestPageExplainsWhatItLacks(t *testing.T) {
	f := newFixture(t)
	f.publish(map[string]string{
		"bad/CITATION.cff": "title: a: b", "bad/datacite.json": `{"titles": [{"title": "Second source"}]}`, "bad/README": strings.Repeat("é", search.MaxReadmeBytes),
		"huge/CITATION.cff": strings.Repeat("#", 1<<20+1), "empty/datacite.json": "",
	})
	f.checkPage(t, "/datasets/bad", http.StatusOK, "CITATION.cff is malformed: yaml: mapping values", "<h1><bdi>Second source", "only the start")
	f.checkPage(t, "/datasets/huge", http.StatusOK, "1048577 bytes", "<h1><bdi>huge")
	f.checkPage(t, "/datasets/empty", http.StatusOK, "datacite.json is malformed")
	f.failures.Store("polar/ice/README.md", true)
	f.checkPage(t, "/datasets/polar/ice", http.StatusServiceUnavailable, "README.md cannot be read", "Arctic")
	f.blocks.Store("polar/ice/README.md", true)
	f.checkPage(t, "/datasets/polar/ice", http.StatusOK, "blocks README.md", "!freeboard")
	f.isUnconfirmed.Store(true)
	f.checkPage(t, "/datasets/bad", http.StatusOK, "may be out of date")
	f.checkPage(t, "/datasets/absent", http.StatusServiceUnavailable)
	f.checkPage(t, "/datasets/bad?tag=absent", http.StatusServiceUnavailable)
}

func TestReadmeHasNoMarkupOrUnsafeLinkOfItsOwn(t *testing.T) {
	for source, expected := range map[string]string{
		"<script>a</script>\n\nb <b>c":      "<p>&lt;script&gt;a&lt;/script&gt;</p>\n<p>b &lt;b&gt;c</p>",
		"[a](JavaScript&colon;b) <ssh://c>": `<p><a href="" rel="nofollow">a</a> ssh://c</p>`,
		"[![a](http://b/c.png)](/d) ![](e)": `<p><a href="F/d" rel="nofollow"><em>a</em></a> <a href="F/e" rel="nofollow">image</a></p>`,
		"# a":                               `<h3 id="readme-a">a</h3>`,
	} {
		if actual := strings.TrimSpace(string(renderReadme("README.md", source, "F/"))); actual != expected {
			t.Errorf("renderReadme(%q) = %q, expected %q", source, actual, expected)
		}
	}
	for _, source := range []string{
		strings.Repeat("[a] ", 1000) + "\n\n[a]: http://b/" + strings.Repeat("c", 5000), strings.Repeat("[a](", 16_000),
		strings.Repeat("|a", 500) + "\n" + strings.Repeat("|-", 500) + strings.Repeat("\na", 250),
		strings.Repeat("- ", 1000) + "a" + strings.Repeat("\n", 1000), strings.Repeat("*a ", 3000) + strings.Repeat("b_ ", 3000),
	} {
		if actual := renderReadme("README.md", source, ""); !strings.HasPrefix(string(actual), "<pre>") {
			t.Errorf("renderReadme(%.20q) has %d bytes, expected the source as text", source, len(actual))
		}
	}
}

func TestPageListsTheNewestTagsUpToItsLimit(t *testing.T) {
	f := newFixture(t)
	f.site.config.History = manyTagsHistory{f.site.config.History}
	f.checkPage(t, "/datasets/polar/ice", http.StatusOK, ">v1001<", ">v2<", "!>v1<", "lists 1 earlier")
}

// manyTagsHistory gives every directory 1,001 tags.
type manyTagsHistory struct{ lookup.History }

func (manyTagsHistory) ListTags(context.Context, string, uint64) (tags []lookup.Tag, _ error) {
	for index := range uint64(1001) {
		tags = append(tags, lookup.Tag{Name: fmt.Sprint("v", index+1), Epoch: index + 1})
	}
	return tags, nil
}

var screenshotDirectory = flag.String("screenshots", "", "write a picture of each page to this directory")

func TestPagesWorkInABrowserAndKeepTextAsText(t *testing.T) {
	f, quoted, hostileDirectory := newFixture(t), strconv.Quote(hostileText), strings.ReplaceAll(hostileText, "/", "")
	f.publish(map[string]string{
		hostileDirectory + "/CITATION.cff": fmt.Sprintf("title: %s\nabstract: %[1]s\nversion: %[1]s\nlicense: %[1]s\ndoi: %[1]s\nauthors: [{name: %[1]s}]", quoted),
		hostileDirectory + "/README.md":    hostileText + "\n\n![a](http://example.org/a.png)",
	})
	server := httptest.NewServer(f)
	t.Cleanup(server.Close)
	ctx := testbrowser.Start(t)
	if err := chromedp.Listen(ctx, func(event any) {
		if logged, ok := event.(*cdplog.EventEntryAdded); ok && logged.Entry.Source == "security" { // The policy has blocked a request or a script.
			t.Errorf("the browser logged: %s", logged.Entry.Text)
		}
	}); err != nil {
		t.Fatal(err)
	}
	hostileRoute := "/datasets/" + httpwire.EscapePath(hostileDirectory)
	for _, width := range []int64{360, 1280} {
		testbrowser.Run(ctx, t, chromedp.EmulateViewport(width, 700))
		for index, page := range [][2]string{
			{"/datasets/polar/ice", "Arctic sea ice"}, {"/datasets", "Data sets: 2"}, {"/search?q=ice", "polar/ice/"}, {"/datasets/absent", "Not Found"},
			{"/search?q=" + httpwire.EscapeSegment(hostileText), hostileText}, {hostileRoute, hostileText},
		} {
			testbrowser.Run(ctx, t, chromedp.Navigate(server.URL+"/mirror"+page[0]))
			for _, condition := range []string{
				fmt.Sprintf("document.body.innerText.includes(%q)", page[1]), "document.querySelector('#injected, img') === null", "document.styleSheets[0].cssRules.length > 0",
				"document.documentElement.scrollWidth <= document.documentElement.clientWidth",
			} {
				if !testbrowser.Run(ctx, t, chromedp.Evaluate[bool](condition)) {
					t.Errorf("%s at width=%d: %s is false", page[0], width, condition)
				}
			}
			if *screenshotDirectory != "" {
				require.NoError(t, os.WriteFile(filepath.Join(*screenshotDirectory, fmt.Sprintf("%d-%d.png", index, width)), testbrowser.Run(ctx, t, chromedp.FullScreenshot(100)), 0o644))
			}
		}
	}
	readLinkedData := func() (node map[string]any) {
		text := testbrowser.Run(ctx, t, chromedp.Evaluate[string](`document.querySelector('script[type="application/ld+json"]').text`))
		require.NoError(t, json.Unmarshal([]byte(text), &node))
		return node
	}
	if node := readLinkedData(); node["name"] != hostileText || node["url"] != publicURL+hostileRoute {
		t.Errorf("JSON-LD = %v, expected name=%q", node, hostileText)
	}

	testbrowser.Run(ctx, t, chromedp.Navigate(server.URL+"/mirror/datasets"))
	testbrowser.Run(ctx, t, chromedp.SendKeys(chromedp.CSS("input[name=q]"), "muller"))
	for _, selector := range []string{"button", ".results a"} {
		if _, err := chromedp.RunResponse(ctx, chromedp.Click(chromedp.CSS(selector))); err != nil {
			t.Fatalf("click %s: %v", selector, err)
		}
	}
	node := readLinkedData()
	for name, expected := range map[string]string{
		"@type": "Dataset", "identifier": "https://doi.org/10.5555/ice.21", "license": "https://spdx.org/licenses/CC-BY-4.0", "version": "2.1", "datePublished": "2026-03-01",
		"creator": "name:Zoë Müller", "distribution": "contentUrl:" + publicURL + "/epochs/2/zip/polar/ice",
	} {
		if actual := fmt.Sprint(node[name]); !strings.Contains(actual, expected) {
			t.Errorf("JSON-LD has %s=%s, expected %s", name, actual, expected)
		}
	}
}

func TestMirrorThatCannotStoreAnEpochSaysSoAndDeniesNoTag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.newerEpoch = &catchup.NewerEpoch{Epoch: 2}
		for _, route := range []string{"/datasets/other?tag=new", "/datasets/polar/ice", "/search?q=absent", "/sitemap.xml"} {
			startedAt := time.Now()
			if f.checkPage(t, route, http.StatusServiceUnavailable, "has not stored epoch=2"); time.Since(startedAt) >= sourceTimeout {
				t.Errorf("GET %s took %v, expected less than sourceTimeout=%v", route, time.Since(startedAt), sourceTimeout)
			}
		}
	})
}

func TestExcludedMirrorWarnsAndNeverOffersItself(t *testing.T) {
	f := newFixture(t)
	const warning = "This mirror is excluded"
	hashRoute := "/search?q=" + content.DescribeBytes([]byte("a,b")).ID.String()
	f.site.config.ListWarnings = func() []string { return []string{warning} }
	f.site.config.FindDownloadURL = func() string { return "https://other.example" }
	for _, route := range []string{hashRoute, "/datasets/polar/ice"} {
		f.checkPage(t, route, http.StatusOK, warning, `href="https://other.example/`, "!./files/", "!./epochs/")
	}
	f.site.config.FindDownloadURL = func() string { return "" }
	for _, route := range []string{hashRoute, "/datasets/polar/ice"} {
		f.checkPage(t, route, http.StatusOK, "grid", "!./files/", "!./epochs/", `!href="files/`, `!href="epochs/`)
	}
	f.checkPage(t, "/datasets/absent", http.StatusNotFound, warning)
}
