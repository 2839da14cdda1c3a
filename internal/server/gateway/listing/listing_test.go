package listing_test

import (
	"bytes"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/listing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
)

var linkPattern = regexp.MustCompile(`href=["']([^"']*)`)

// crawl follows the links below target the way a mirroring client does.
func crawl(server *gatewaytest.Server, target, path string, files map[string]string) {
	for _, match := range linkPattern.FindAllSubmatch(server.Fetch("GET", target).Body, -1) {
		base, _ := url.Parse(target)
		link, err := base.Parse(string(match[1]))
		if err != nil {
			server.T.Fatal(err)
		}
		if name, isBelow := strings.CutPrefix(link.Path, base.Path); isBelow && strings.HasSuffix(name, "/") {
			crawl(server, link.String(), path+name, files)
		} else if isBelow {
			files[path+name] = string(server.Fetch("GET", link.String()).Body)
		}
	}
}

func TestListingsLeadToEveryAwkwardName(t *testing.T) {
	catalog, expected := gatewaytest.NewCatalog(), map[string]string{}
	server := gatewaytest.StartServer(t, catalog, func(config *gateway.Config) { config.PublicURL = "https://example.org/mirror/" })
	for _, name := range []string{"a b", "100%", "%41", "#1", "why?", "é", "c:d.txt", "a+b", `it's "x"`, "<script>", "a\nb", `a\b`, "x;y=z&"} {
		path := name + "/" + name
		expected[path] = "content of " + name
		gatewaytest.Publish(catalog, path, []byte(expected[path]), server)
	}
	pinned := maps.Clone(expected)
	expected["late"] = "late"
	gatewaytest.Publish(catalog, "late", []byte("late"), server)
	for root, expected := range map[string]map[string]string{"/files/": expected, "/mirror/files/": expected, "/epochs/13/files/": pinned, "/files/?epoch=13": pinned} {
		actual := map[string]string{}
		crawl(server, root, "", actual)
		if !maps.Equal(actual, expected) {
			t.Errorf("crawl(%s) = %q, expected %q", root, actual, expected)
		}
	}
	if body := server.Fetch("GET", "/files/%3Cscript%3E/").Body; bytes.Contains(body, []byte("<script>")) {
		t.Errorf("a name became markup: %s", body)
	}
	for target, expected := range map[string]string{"/files/c:d.txt?epoch=9": "c%3Ad.txt/?epoch=9", "/files": "files/", "/mirror": "mirror/"} {
		if actual := server.Fetch("HEAD", target, "Accept", "text/html"); actual.Status != http.StatusMovedPermanently || actual.Header.Get("Location") != expected {
			t.Errorf("HEAD %s = %d to %q, expected 301 to %q", target, actual.Status, actual.Header.Get("Location"), expected)
		}
	}
}

func TestLargeListingIsOnePageWithContentLength(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	for index := range 10_000 {
		catalog.Epochs[0][fmt.Sprint("d/", index)] = lookup.File{}
	}
	actual := gatewaytest.StartServer(t, catalog).Fetch("GET", "/files/d/")
	if linkCount := bytes.Count(actual.Body, []byte("href=")); linkCount != 10_001 || actual.ReadError != nil || actual.ContentLength <= listing.MaxBufferedListing {
		t.Errorf("%d links, Content-Length %d, %v; expected 10,001 links", linkCount, actual.ContentLength, actual.ReadError)
	}
}

func TestEveryListingChecksItsFreshness(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	var confirmationCount atomic.Int32
	catalog.OnConfirm = func() {
		if confirmationCount.Add(1) == 1 {
			catalog.Commit("new/file", []byte("x"))
		}
	}
	server := gatewaytest.StartServer(t, catalog)
	server.ExpectStatus("/files/new/", http.StatusOK)
	server.ExpectStatus("/files/new/", http.StatusOK)
	server.ExpectStatus("/files/absent/", http.StatusNotFound)
	server.ExpectStatus("/epochs/1/files/new/", http.StatusOK)
	if actual := confirmationCount.Load(); actual != 4 {
		t.Errorf("confirmationCount=%d, expected 4", actual)
	}
}

func TestIsolatedServerDoesNotReportADirectoryAsAbsent(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	catalog.Commit("present/file", []byte("x"))
	catalog.IsIsolated.Store(true)
	server := gatewaytest.StartServer(t, catalog)
	server.ExpectStatus("/files/present/", http.StatusOK)
	server.ExpectStatus("/files/absent/", http.StatusServiceUnavailable)
	server.ExpectStatus("/epochs/1/files/absent/", http.StatusNotFound)
	server.ExpectStatus("/epochs/2/files/present/", http.StatusServiceUnavailable)
}

func TestIsolatedServerMarksItsAnswersAndListsNoEmptyRoot(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	server := gatewaytest.StartServer(t, catalog)
	server.ExpectStatus("/files/", http.StatusOK)
	catalog.IsIsolated.Store(true)
	server.ExpectStatus("/files/", http.StatusServiceUnavailable)
	object := gatewaytest.Publish(catalog, "data/file", []byte("x"), server)
	for _, isIsolated := range []bool{true, false} {
		catalog.IsIsolated.Store(isIsolated)
		for _, target := range []string{
			"/files/data/", "/files/data/file", "/files?list-type=2", "/metalink/data/file", "/blake3/" + object.ID.String(),
			"/epochs/1/files/data/",
		} {
			actual := server.Fetch(http.MethodGet, target)
			if isMarked := actual.Header.Get(protocol.UnconfirmedHeader) != ""; actual.Status != http.StatusOK || isMarked != isIsolated {
				t.Errorf("GET %s: status=%d isMarked=%t, expected 200 and %t", target, actual.Status, isMarked, isIsolated)
			}
		}
	}
}

func TestListingMarksARetiredFileAtAnEqualLength(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	catalog.Commit("f", []byte("f"))
	server := gatewaytest.StartServer(t, catalog)
	before := server.Fetch("GET", "/epochs/1/files/").Body
	catalog.EditFile("f", func(file *lookup.File) { file.IsRetired = true })
	after := server.Fetch("GET", "/epochs/1/files/").Body
	if strings.Contains(string(before), "retired") || !strings.Contains(string(after), "<td>retired") || len(after) != len(before) {
		t.Errorf("before=%q after=%q, expected the mark only in the second, and equal lengths", before, after)
	}
}
