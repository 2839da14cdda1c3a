package gateway

import (
	"fmt"
	"html"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"testing"
	"time"
)

func TestLaterDateDoesNotValidateAReplacedFirstVersion(t *testing.T) {
	catalog := newFakeCatalog()
	server := startServer(t, catalog)
	publish(catalog, "f", []byte("first"), server)
	now := time.Now().UTC().Format(http.TimeFormat)
	if actual := server.fetch("GET", "/epochs/1/files/f", "If-Modified-Since", now).status; actual != http.StatusNotModified {
		t.Errorf("the only version: status=%d, expected 304", actual)
	}
	publish(catalog, "f", []byte("second"), server)
	if actual := server.fetch("GET", "/epochs/1/files/f", "If-Modified-Since", now); string(actual.body) != "first" {
		t.Errorf("a replaced version: status=%d body=%q, expected its bytes", actual.status, actual.body)
	}
}

func TestModificationTimeZeroIsADate(t *testing.T) {
	const expected = "Thu, 01 Jan 1970 00:00:00 GMT"
	catalog := newFakeCatalog()
	server := startServer(t, catalog)
	publish(catalog, "f", []byte("data"), server)
	catalog.editFile("f", func(file *File) { file.ModifiedUnix = 0 })
	if actual := server.fetch("HEAD", "/files/f").header.Get("Last-Modified"); actual != expected {
		t.Errorf("Last-Modified=%q, expected %q", actual, expected)
	}
	if actual := server.fetch("GET", "/files/f", "If-Range", expected, "Range", "bytes=1-").status; actual != http.StatusPartialContent {
		t.Errorf("If-Range: status=%d, expected 206", actual)
	}
}

func TestEveryHashRouteTakesANamedVersion(t *testing.T) {
	catalog := newFakeCatalog()
	holder := startServer(t, catalog)
	catalog.setMirrors(holder)
	object := publish(catalog, "f.csv", []byte("data"), holder)
	// Embedding the interface hides the methods of a Replica.
	for _, server := range []*testServer{holder, startServer(t, struct{ Catalog }{catalog})} {
		for _, route := range []string{"/blake3/" + object.ID.String(), "/sha256/" + object.SHA256.String()} {
			actual := server.fetch("GET", route+"?epoch=1&path=f.csv")
			if string(actual.body) != "data" || actual.header.Get("Content-Type") != "text/csv" || !strings.Contains(actual.header.Get("Content-Disposition"), "f.csv") {
				t.Errorf("GET %s: body=%q header=%v, expected the bytes, type and name of f.csv", route, actual.body, actual.header)
			}
		}
	}
	catalog.editFile("f.csv", func(file *File) { file.Object.SHA256[0]++; object = file.Object })
	holder.expectStatus("/sha256/"+object.SHA256.String()+"?epoch=1&path=f.csv", holder.fetch("GET", "/sha256/"+object.SHA256.String()).status)
}

func TestRcloneDoesNotTakeADirectoryForAFile(t *testing.T) {
	catalog := newFakeCatalog()
	server := startServer(t, catalog)
	publish(catalog, "data/f", []byte("data"), server)
	if actual := server.fetch("HEAD", "/files/data", "User-Agent", "rclone/v1.60.1").status; actual != http.StatusNotFound {
		t.Errorf("status=%d, expected 404", actual)
	}
}

func TestRcloneFindsOneLinkWhicheverPathAProxyHasNormalized(t *testing.T) {
	catalog := newFakeCatalog()
	server := startServer(t, catalog)
	publish(catalog, "runs/12:00/raw/a:b/f", []byte("data"), server)
	page := server.fetch("GET", "/files/runs/12:00/raw/a:b/", "User-Agent", "rclone/v1.60.1").body
	for _, requested := range []string{"runs/12:00/raw/a:b/", "runs/./12:00/raw/a:b/", "runs/12:00/raw/./a:b/"} {
		base, names := &url.URL{Path: "/files/" + requested}, []string{}
		for _, match := range regexp.MustCompile(`href="([^"]*)"`).FindAllSubmatch(page, -1) {
			link, err := base.Parse(html.UnescapeString(string(match[1])))
			if err != nil {
				t.Fatal(err)
			}
			if name, isBelow := strings.CutPrefix(link.Path, base.Path); isBelow {
				names = append(names, name)
			}
		}
		if fmt.Sprint(names) != "[f]" {
			t.Errorf("requested=%q: the links below it are %q, expected only f", requested, names)
		}
	}
}
