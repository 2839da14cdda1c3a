package plain_test

import (
	"fmt"
	"html"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestLaterDateDoesNotValidateAReplacedFirstVersion(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	server := gatewaytest.StartServer(t, catalog)
	gatewaytest.Publish(catalog, "f", []byte("first"), server)
	now := time.Now().UTC().Format(http.TimeFormat)
	if actual := server.Fetch("GET", "/epochs/1/files/f", "If-Modified-Since", now).Status; actual != http.StatusNotModified {
		t.Errorf("the only version: status=%d, expected 304", actual)
	}
	gatewaytest.Publish(catalog, "f", []byte("second"), server)
	if actual := server.Fetch("GET", "/epochs/1/files/f", "If-Modified-Since", now); string(actual.Body) != "first" {
		t.Errorf("a replaced version: status=%d body=%q, expected its bytes", actual.Status, actual.Body)
	}
}

func TestModificationTimeZeroIsADate(t *testing.T) {
	const expected = "Thu, 01 Jan 1970 00:00:00 GMT"
	catalog := gatewaytest.NewCatalog()
	server := gatewaytest.StartServer(t, catalog)
	gatewaytest.Publish(catalog, "f", []byte("data"), server)
	catalog.EditFile("f", func(file *lookup.File) { file.ModifiedUnix = 0 })
	if actual := server.Fetch("HEAD", "/files/f").Header.Get("Last-Modified"); actual != expected {
		t.Errorf("Last-Modified=%q, expected %q", actual, expected)
	}
	if actual := server.Fetch("GET", "/files/f", "If-Range", expected, "Range", "bytes=1-").Status; actual != http.StatusPartialContent {
		t.Errorf("If-Range: status=%d, expected 206", actual)
	}
}

func TestEveryHashRouteTakesANamedVersion(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	holder := gatewaytest.StartServer(t, catalog)
	catalog.SetMirrors(holder)
	object := gatewaytest.Publish(catalog, "f.csv", []byte("data"), holder)
	// Embedding the interface hides the methods of a Replica.
	for _, server := range []*gatewaytest.Server{holder, gatewaytest.StartServer(t, struct{ lookup.Catalog }{catalog})} {
		for _, route := range []string{"/blake3/" + object.ID.String(), "/sha256/" + object.SHA256.String()} {
			actual := server.Fetch("GET", route+"?epoch=1&path=f.csv")
			if string(actual.Body) != "data" || actual.Header.Get("Content-Type") != "text/csv" || !strings.Contains(actual.Header.Get("Content-Disposition"), "f.csv") {
				t.Errorf("GET %s: body=%q header=%v, expected the bytes, type and name of f.csv", route, actual.Body, actual.Header)
			}
		}
	}
	catalog.EditFile("f.csv", func(file *lookup.File) { file.Object.SHA256[0]++; object = file.Object })
	holder.ExpectStatus("/sha256/"+object.SHA256.String()+"?epoch=1&path=f.csv", holder.Fetch("GET", "/sha256/"+object.SHA256.String()).Status)
}

func TestRcloneDoesNotTakeADirectoryForAFile(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	server := gatewaytest.StartServer(t, catalog)
	gatewaytest.Publish(catalog, "data/f", []byte("data"), server)
	if actual := server.Fetch("HEAD", "/files/data", "User-Agent", "rclone/v1.60.1").Status; actual != http.StatusNotFound {
		t.Errorf("status=%d, expected 404", actual)
	}
}

func TestRcloneFindsOneLinkWhicheverPathAProxyHasNormalized(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	server := gatewaytest.StartServer(t, catalog)
	gatewaytest.Publish(catalog, "runs/12:00/raw/a:b/f", []byte("data"), server)
	page := server.Fetch("GET", "/files/runs/12:00/raw/a:b/", "User-Agent", "rclone/v1.60.1").Body
	for _, requested := range []string{"runs/12:00/raw/a:b/", "runs/./12:00/raw/a:b/", "runs/12:00/raw/./a:b/"} {
		base, names := &url.URL{Path: "/files/" + requested}, []string{}
		for _, match := range regexp.MustCompile(`href="([^"]*)"`).FindAllSubmatch(page, -1) {
			link, err := base.Parse(html.UnescapeString(string(match[1])))
			require.NoError(t, err)
			if name, isBelow := strings.CutPrefix(link.Path, base.Path); isBelow {
				names = append(names, name)
			}
		}
		if fmt.Sprint(names) != "[f]" {
			t.Errorf("requested=%q: the links below it are %q, expected only f", requested, names)
		}
	}
}
