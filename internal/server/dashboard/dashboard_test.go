package dashboard

import (
	"fmt"
	"html"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/webpage"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testprogram"
)

const (
	overviewPage = pathPrefix + "/"
	filesPage    = pathPrefix + "/dashboard/files?path="
)

func formatMirrorPage(serverIndex int) string {
	return pathPrefix + "/dashboard/mirror?id=" + membershiptest.New(9, 18).ServerKeys[serverIndex].Public().String()
}

// pages has an instance of every template.
var pages = []struct {
	name, target string
	status       int
	expectedText string
}{
	{"overview", pathPrefix + "/", http.StatusOK, "122 files are at risk."},
	{"risk", pathPrefix + "/dashboard/risk", http.StatusOK, "surveys/results.csv"},
	{"events", pathPrefix + "/dashboard/events", http.StatusOK, "7,044 files were at risk."},
	{"all-events", pathPrefix + "/dashboard/events?mirrors=true", http.StatusOK, "became unverified (offline)"},
	{"changes", pathPrefix + "/dashboard/changes", http.StatusOK, "added"},
	{"verified-mirror", formatMirrorPage(0), http.StatusOK, "Verified: readers are sent"},
	{"excluded-mirror", formatMirrorPage(excludedIndex), http.StatusOK, "for two different headers"},
	{"offline-mirror", formatMirrorPage(17), http.StatusOK, "Start the server"},
	{"mirrors", pathPrefix + "/dashboard/mirrors", http.StatusOK, "no attestation for an hour"},
	{"operator", pathPrefix + "/dashboard/mirrors?operator=" + url.QueryEscape(hostileText), http.StatusOK, "It signed a false statement."},
	{"exclusions", pathPrefix + "/dashboard/exclusions", http.StatusOK, "for two different headers"},
	{"listing", filesPage + "&after=%21", http.StatusOK, "surveys/"},
	{"directory", filesPage + url.QueryEscape(hostileText), http.StatusOK, "7 B"},
	{"file", filesPage + url.QueryEscape(hostilePath), http.StatusOK, "Audited holders: "},
	{"retired", filesPage + "withdrawn", http.StatusOK, "Retired in epoch 2"},
	{"absent", filesPage + "absent" + url.QueryEscape(hostileText), http.StatusNotFound, "has no file or directory"},
	{"invalid", filesPage + "a/../" + url.QueryEscape(hostileText), http.StatusBadRequest, "segment"},
}

func TestHostileNamesStayText(t *testing.T) {
	f := newFixture(t, 9, 18)
	linkPattern := regexp.MustCompile(`(?:href|src|action)="([^"]*)"`)
	for _, page := range pages {
		body := f.fetchPage(t, page.target, page.status)
		if text := html.UnescapeString(body); strings.Contains(body, "<img") || !strings.Contains(text, hostileText) || !strings.Contains(text, page.expectedText) {
			t.Errorf("%s has injected markup or lacks %q:\n%s", page.name, page.expectedText, body)
		}
		for _, match := range linkPattern.FindAllStringSubmatch(body, -1) {
			if link := html.UnescapeString(match[1]); !strings.HasPrefix(link, pathPrefix+"/") {
				t.Errorf("%s links to %s, outside the path prefix", page.name, link)
			} else if strings.HasPrefix(link, pathPrefix+"/dashboard/") {
				f.fetchPage(t, link, http.StatusOK)
			}
		}
	}
}

func TestAPastedPathIsOneShellWord(t *testing.T) {
	testprogram.Require(t, "sh")
	for _, expected := range []string{"plain/a.csv", hostilePath, "a\nb", "`id` ~ * !", `\'`, ""} {
		if actual, err := exec.Command("sh", "-c", "printf '[%s]' "+webpage.QuoteShell(expected)).Output(); err != nil || string(actual) != "["+expected+"]" {
			t.Errorf("the shell read %q as %q: %v", expected, actual, err)
		}
	}
}

func TestAPastedPathIsOneWordOfFish(t *testing.T) {
	testprogram.Require(t, "fish")
	for _, expected := range []string{hostilePath, `a\'(echo b)\'`, `a\\b`, `a\`} {
		if actual, err := exec.Command("fish", "--no-config", "-c", "printf '[%s]' "+webpage.QuoteShell(expected)).Output(); err != nil || string(actual) != "["+expected+"]" {
			t.Errorf("fish read %q as %q: %v", expected, actual, err)
		}
	}
}

func TestPagingListsEveryNameOnce(t *testing.T) {
	namePattern, nextPattern := regexp.MustCompile(`<td class="name">.*<bdi>(.*)</bdi>`), regexp.MustCompile(`rel="next" href="([^"]*)"`)
	for _, fileCount := range []int{listingPageSize - 1, listingPageSize, 2*listingPageSize + 1} {
		f := newFixture(t, 9, 9)
		f.publishDirectory(fileCount)
		// A subdirectory with a hostile name is the last row of the first page.
		subdirectory := fmt.Sprintf("%06d%s/", listingPageSize-2, hostileText)
		f.ledger.Publish(map[string][]byte{"large/" + subdirectory + "a": nil, "large/" + subdirectory + "b": nil})
		var actual, expected []string
		for index := range fileCount {
			expected = append(expected, fmt.Sprintf("%06d", index))
		}
		expected = slices.Insert(expected, listingPageSize-1, subdirectory)
		pageCount := 0
		for next := []string{"", filesPage + "large"}; next != nil && pageCount < 10; pageCount++ {
			body := f.fetchPage(t, html.UnescapeString(next[1]), http.StatusOK)
			for _, match := range namePattern.FindAllStringSubmatch(body, -1) {
				actual = append(actual, html.UnescapeString(match[1]))
			}
			next = nextPattern.FindStringSubmatch(body)
		}
		if !slices.Equal(actual, expected) || pageCount != 1+fileCount/listingPageSize {
			t.Errorf("fileCount=%d: %d pages list %q", fileCount, pageCount, actual)
		}
	}
}

func TestTheListOfMirrorsIsBoundedAndFiltered(t *testing.T) {
	f := newFixture(t, 3, 3*(maxGroupRowCount+5))
	if body := f.fetchPage(t, pathPrefix+"/dashboard/mirrors", http.StatusOK); strings.Count(body, "Show 5 more") != 3 || !strings.Contains(body, "no attestation") {
		t.Errorf("expected 5 hidden rows for each operator, and a row for the last server, which is offline:\n%s", body)
	}
	for query, expected := range map[string]int{"operator=operator-2": maxGroupRowCount + 5, "state=unverified": 1, "state=removed": 0} {
		if actual := strings.Count(f.fetchPage(t, pathPrefix+"/dashboard/mirrors?"+query, http.StatusOK), `class="state `); actual != expected {
			t.Errorf("%s: rowCount = %d, expected %d", query, actual, expected)
		}
	}
}

func TestTheArchiveFileLoadsDespiteMalformedServerURLs(t *testing.T) {
	f, path := newFixture(t, 9, 9), filepath.Join(t.TempDir(), "archive.json")
	require.NoError(t, os.WriteFile(path, []byte(f.fetchPage(t, pathPrefix+"/archive.json", http.StatusOK)), 0o600))
	if actual, err := trustfile.Load(path); err != nil || actual.ArchiveID != f.status.ArchiveID || len(actual.ServerURLs) != 1 {
		t.Errorf("Load = %v with %q, %v", actual.ArchiveID, actual.ServerURLs, err)
	}
}

// BenchmarkPages renders each page for 1,300 servers of 100 operators, and a directory of 100,000 files.
func BenchmarkPages(b *testing.B) {
	f := newFixture(b, 100, 1300)
	f.publishDirectory(100_000)
	for _, page := range [][2]string{
		{"overview", pathPrefix + "/"}, {"mirrors", pathPrefix + "/dashboard/mirrors"}, {"exclusions", pathPrefix + "/dashboard/exclusions"},
		{"changes", pathPrefix + "/dashboard/changes"},
		{"root", filesPage}, {"first-page", filesPage + "large"}, {"last-page", filesPage + "large&after=099799"}, {"file", filesPage + "large/050000"},
	} {
		b.Run(page[0], func(b *testing.B) {
			byteCount := 0
			for b.Loop() {
				byteCount = len(f.fetchPage(b, page[1], http.StatusOK))
			}
			b.ReportMetric(float64(byteCount), "bytes/page")
		})
	}
}
