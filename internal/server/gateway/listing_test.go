package gateway

import (
	"bytes"
	"crypto/sha256"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

var linkPattern = regexp.MustCompile(`href=["']([^"']*)`)

// crawl follows the links below target the way a mirroring client does.
func crawl(server *testServer, target, path string, files map[string]string) {
	for _, match := range linkPattern.FindAllSubmatch(server.fetch("GET", target).body, -1) {
		base, _ := url.Parse(target)
		link, err := base.Parse(string(match[1]))
		if err != nil {
			server.t.Fatal(err)
		}
		if name, isBelow := strings.CutPrefix(link.Path, base.Path); isBelow && strings.HasSuffix(name, "/") {
			crawl(server, link.String(), path+name, files)
		} else if isBelow {
			files[path+name] = string(server.fetch("GET", link.String()).body)
		}
	}
}

func TestListingsLeadToEveryAwkwardName(t *testing.T) {
	catalog, expected := newFakeCatalog(), map[string]string{}
	server := startServer(t, catalog, func(config *Config) { config.PublicURL = "https://example.org/mirror/" })
	for _, name := range []string{"a b", "100%", "%41", "#1", "why?", "é", "c:d.txt", "a+b", `it's "x"`, "<script>", "a\nb", `a\b`, "x;y=z&"} {
		path := name + "/" + name
		expected[path] = "content of " + name
		publish(catalog, path, []byte(expected[path]), server)
	}
	pinned := maps.Clone(expected)
	expected["late"] = "late"
	publish(catalog, "late", []byte("late"), server)
	for root, expected := range map[string]map[string]string{"/files/": expected, "/mirror/files/": expected, "/epochs/13/files/": pinned, "/files/?epoch=13": pinned} {
		actual := map[string]string{}
		crawl(server, root, "", actual)
		if !maps.Equal(actual, expected) {
			t.Errorf("crawl(%s) = %q, expected %q", root, actual, expected)
		}
	}
	if body := server.fetch("GET", "/files/%3Cscript%3E/").body; bytes.Contains(body, []byte("<script>")) {
		t.Errorf("a name became markup: %s", body)
	}
	for target, expected := range map[string]string{"/files/c:d.txt?epoch=9": "c%3Ad.txt/?epoch=9", "/files": "files/", "/mirror": "mirror/"} {
		if actual := server.fetch("HEAD", target, "Accept", "text/html"); actual.status != http.StatusMovedPermanently || actual.header.Get("Location") != expected {
			t.Errorf("HEAD %s = %d to %q, expected 301 to %q", target, actual.status, actual.header.Get("Location"), expected)
		}
	}
}

func TestLargeListingIsOnePageWithContentLength(t *testing.T) {
	catalog := newFakeCatalog()
	for index := range 10_000 {
		catalog.epochs[0][fmt.Sprint("d/", index)] = File{}
	}
	actual := startServer(t, catalog).fetch("GET", "/files/d/")
	if linkCount := bytes.Count(actual.body, []byte("href=")); linkCount != 10_001 || actual.readError != nil || actual.contentLength <= maxBufferedListing {
		t.Errorf("%d links, Content-Length %d, %v; expected 10,001 links", linkCount, actual.contentLength, actual.readError)
	}
}

func TestFallbackSeesPathsWithoutThePrefix(t *testing.T) {
	server := startServer(t, newFakeCatalog(), func(config *Config) {
		config.PublicURL = "https://example.org/mirror"
		config.Fallback = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_, _ = io.WriteString(writer, request.URL.Path)
		})
	})
	for target, expected := range map[string]string{"/mirror/v1/epoch": "/v1/epoch", "/v1/epoch": "/v1/epoch", "/mirror/": "/", "/mirrors": "/mirrors"} {
		server.expectBody(target, []byte(expected))
	}
}

func TestMetalinkHasPieceHashesAndOnlyVerifiedHolders(t *testing.T) {
	catalog := newFakeCatalog()
	holder, unverified := startServer(t, catalog), startServer(t, catalog)
	unverified.Verified = false
	catalog.setMirrors(holder, unverified)
	for _, size := range []int{100, 2<<20 + 5, 2<<20 + 5} {
		data := generateData(size)
		object := publish(catalog, `d/a&"b`, data, holder)
		var actual struct {
			XMLName xml.Name `xml:"urn:ietf:params:xml:ns:metalink metalink"`
			File    struct {
				Name   string   `xml:"name,attr"`
				Size   int      `xml:"size"`
				Hash   string   `xml:"hash"`
				URLs   []string `xml:"url"`
				Pieces []string `xml:"pieces>hash"`
			} `xml:"file"`
		}
		response := unverified.fetch("GET", "/metalink/d/a&%22b")
		if err := xml.Unmarshal(response.body, &actual); err != nil || response.readError != nil {
			t.Fatalf("%v, %v: %s", err, response.readError, response.body)
		}
		expected := actual.File
		expected.Name, expected.Size, expected.Hash, expected.Pieces = `a&"b`, size, object.SHA256.String(), nil
		expected.URLs = []string{holder.URL + "/blake3/" + object.ID.String(), testAddress + "/blake3/" + object.ID.String()}
		for piece := range slices.Chunk(data, minPieceLength) {
			expected.Pieces = append(expected.Pieces, fmt.Sprintf("%x", sha256.Sum256(piece)))
		}
		if fmt.Sprint(actual.File) != fmt.Sprint(expected) {
			t.Errorf("metalink = %+v, expected %+v", actual.File, expected)
		}
	}
}

func TestEveryListingChecksItsFreshness(t *testing.T) {
	catalog := newFakeCatalog()
	var confirmationCount atomic.Int32
	catalog.onConfirm = func() {
		if confirmationCount.Add(1) == 1 {
			catalog.commit("new/file", []byte("x"))
		}
	}
	server := startServer(t, catalog)
	server.expectStatus("/files/new/", http.StatusOK)
	server.expectStatus("/files/new/", http.StatusOK)
	server.expectStatus("/files/absent/", http.StatusNotFound)
	server.expectStatus("/epochs/1/files/new/", http.StatusOK)
	if actual := confirmationCount.Load(); actual != 4 {
		t.Errorf("confirmationCount=%d, expected 4", actual)
	}
}

func TestIsolatedServerDoesNotReportADirectoryAsAbsent(t *testing.T) {
	catalog := newFakeCatalog()
	catalog.commit("present/file", []byte("x"))
	catalog.isIsolated.Store(true)
	server := startServer(t, catalog)
	server.expectStatus("/files/present/", http.StatusOK)
	server.expectStatus("/files/absent/", http.StatusServiceUnavailable)
	server.expectStatus("/epochs/1/files/absent/", http.StatusNotFound)
	server.expectStatus("/epochs/2/files/present/", http.StatusServiceUnavailable)
}

func TestIsolatedServerMarksItsAnswersAndListsNoEmptyRoot(t *testing.T) {
	catalog := newFakeCatalog()
	server := startServer(t, catalog)
	server.expectStatus("/files/", http.StatusOK)
	catalog.isIsolated.Store(true)
	server.expectStatus("/files/", http.StatusServiceUnavailable)
	object := publish(catalog, "data/file", []byte("x"), server)
	for _, isIsolated := range []bool{true, false} {
		catalog.isIsolated.Store(isIsolated)
		for _, target := range []string{
			"/files/data/", "/files/data/file", "/files?list-type=2", "/metalink/data/file", "/blake3/" + object.ID.String(),
			"/epochs/1/files/data/",
		} {
			actual := server.fetch(http.MethodGet, target)
			if isMarked := actual.header.Get(protocol.UnconfirmedHeader) != ""; actual.status != http.StatusOK || isMarked != isIsolated {
				t.Errorf("GET %s: status=%d isMarked=%t, expected 200 and %t", target, actual.status, isMarked, isIsolated)
			}
		}
	}
}

func TestListingMarksARetiredFileAtAnEqualLength(t *testing.T) {
	catalog := newFakeCatalog()
	catalog.commit("f", []byte("f"))
	server := startServer(t, catalog)
	before := server.fetch("GET", "/epochs/1/files/").body
	catalog.editFile("f", func(file *File) { file.IsRetired = true })
	after := server.fetch("GET", "/epochs/1/files/").body
	if strings.Contains(string(before), "retired") || !strings.Contains(string(after), "<td>retired") || len(after) != len(before) {
		t.Errorf("before=%q after=%q, expected the mark only in the second, and equal lengths", before, after)
	}
}
