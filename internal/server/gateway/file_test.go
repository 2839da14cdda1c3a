package gateway

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"
)

var testSizes = []int{0, 1, 4096, 16385, 70_000, 1 << 20, 2<<20 + 12345}

func TestEveryRouteReturnsTheFileFromDiskOrFromAHolder(t *testing.T) {
	catalog := newFakeCatalog()
	holder, other := startServer(t, catalog), startServer(t, catalog)
	catalog.setMirrors(holder, other)
	for _, size := range testSizes {
		data := generateData(size)
		object := publish(catalog, fmt.Sprint("d/", size), data, holder)
		for _, server := range []*testServer{holder, other} {
			server.expectBody(fmt.Sprint("/files/d/", size), data)
			server.expectBody(fmt.Sprint("/files/d/./", size), data)
			server.expectBody("/blake3/"+object.ID.String(), data)
			server.expectBody("/sha256/"+strings.ToUpper(object.SHA256.String()), data)
			for _, first := range []int{0, 1, 16383, 16384, 1<<20 - 1, size - 1} {
				if last := min(first+20_000, size-1); first >= 0 && first < size {
					actual := server.fetch("GET", "/blake3/"+object.ID.String(), "Range", fmt.Sprintf("bytes=%d-%d", first, last))
					if actual.status != http.StatusPartialContent || !bytes.Equal(actual.body, data[first:last+1]) {
						t.Errorf("size=%d range=%d-%d: status %d, %d wrong bytes", size, first, last, actual.status, len(actual.body))
					}
				}
			}
		}
	}
}

func TestRangesAndPreconditionsFollowRFC9110(t *testing.T) {
	catalog := newFakeCatalog()
	server := startServer(t, catalog)
	tag := `"` + publish(catalog, "f", []byte("0123456789"), server).ID.String() + `"`
	formatDate := func(offset int64) string { return time.Unix(testModifiedUnix+offset, 0).UTC().Format(http.TimeFormat) }
	const whole = "0123456789"
	for _, test := range []struct {
		headers            []string
		status             int
		contentRange, body string
	}{
		{[]string{"Range", "bytes=2-4"}, 206, "bytes 2-4/10", "234"},
		{[]string{"Range", "BYTES=7-"}, 206, "bytes 7-9/10", "789"},
		{[]string{"Range", "bytes=-2"}, 206, "bytes 8-9/10", "89"},
		{[]string{"Range", "bytes=-99"}, 206, "bytes 0-9/10", whole},
		{[]string{"Range", "bytes=9-99999999999999999999999"}, 206, "bytes 9-9/10", "9"},
		{[]string{"Range", "bytes=50-60, 1-1"}, 206, "bytes 1-1/10", "1"},
		{[]string{"Range", "bytes=10-"}, 416, "bytes */10", ""},
		{[]string{"Range", "bytes=-0"}, 416, "bytes */10", ""},
		{[]string{"Range", "bytes=4-2"}, 200, "", whole},
		{[]string{"Range", "bytes=+1-2"}, 200, "", whole},
		{[]string{"Range", "lines=1-2"}, 200, "", whole},
		{[]string{"Range", "bytes=0-,0-"}, 200, "", whole},
		{[]string{"Range", "bytes=2-4", "If-Range", tag}, 206, "bytes 2-4/10", "234"},
		{[]string{"Range", "bytes=2-4", "If-Range", "W/" + tag}, 200, "", whole},
		{[]string{"Range", "bytes=2-4", "If-Range", formatDate(0)}, 206, "bytes 2-4/10", "234"},
		{[]string{"Range", "bytes=2-4", "If-Range", formatDate(1)}, 200, "", whole},
		{[]string{"If-None-Match", `"other", W/` + tag}, 304, "", ""},
		{[]string{"If-None-Match", tag, "If-None-Match", `"other"`}, 304, "", ""},
		{[]string{"If-None-Match", "*"}, 304, "", ""},
		{[]string{"If-None-Match", `"other"`, "If-Modified-Since", formatDate(0)}, 200, "", whole},
		{[]string{"If-Modified-Since", formatDate(0), "Range", "bytes=2-4"}, 304, "", ""},
		{[]string{"If-Modified-Since", formatDate(-1)}, 200, "", whole},
		{[]string{"If-Modified-Since", "yesterday"}, 200, "", whole},
		{[]string{"If-Match", tag, "If-Unmodified-Since", formatDate(-1)}, 200, "", whole},
		{[]string{"If-Match", "W/" + tag}, 412, "", ""},
		{[]string{"If-Unmodified-Since", formatDate(-1)}, 412, "", ""},
	} {
		actual := server.fetch("GET", "/files/f", test.headers...)
		if actual.status != test.status || actual.header.Get("Content-Range") != test.contentRange || test.status < 400 && string(actual.body) != test.body {
			t.Errorf("%q: %d %q %q, expected %+v", test.headers, actual.status, actual.header.Get("Content-Range"), actual.body, test)
		}
	}
}

func TestSeveralRangesArriveAsMultipart(t *testing.T) {
	catalog, data := newFakeCatalog(), generateData(100_000)
	server := startServer(t, catalog)
	publish(catalog, "f", data, server)
	response := server.fetch("GET", "/files/f", "Range", "bytes=70000-70009,-5")
	_, parameters, err := mime.ParseMediaType(response.header.Get("Content-Type"))
	if err != nil || response.readError != nil || response.status != http.StatusPartialContent {
		t.Fatalf("status %d, %v, %v", response.status, err, response.readError)
	}
	parts := multipart.NewReader(bytes.NewReader(response.body), parameters["boundary"])
	for _, expected := range []byteRange{{70_000, 10}, {99_995, 5}} {
		part, err := parts.NextPart()
		if err != nil {
			t.Fatal(err)
		}
		actual, _ := io.ReadAll(part)
		if !bytes.Equal(actual, data[expected.offset:][:expected.length]) || part.Header.Get("Content-Range") != formatContentRange(expected, 100_000) {
			t.Errorf("part %q is not range %+v", part.Header, expected)
		}
	}
	if _, err := parts.NextPart(); err != io.EOF {
		t.Errorf("after the last part: %v, expected EOF", err)
	}
}

func TestHeadSucceedsWithEveryHolderDown(t *testing.T) {
	catalog := newFakeCatalog()
	holder, server := startServer(t, catalog), startServer(t, catalog)
	catalog.setMirrors(holder)
	object := publish(catalog, "page.html", generateData(5000), holder)
	holder.stop()
	actual, digest := server.fetch("HEAD", "/files/page.html"), base64.StdEncoding.EncodeToString(object.SHA256[:])
	for name, expected := range map[string]string{
		"Content-Length": "5000", "Accept-Ranges": "bytes", "Last-Modified": "Tue, 14 Nov 2023 22:13:20 GMT",
		"Repr-Digest": "sha-256=:" + digest + ":", "Digest": "SHA-256=" + digest, "Cache-Control": "no-cache, max-age=0, no-transform",
		"Content-Type": "application/octet-stream", "X-Content-Type-Options": "nosniff", "Content-Encoding": "",
	} {
		if actual.status != http.StatusOK || actual.header.Get(name) != expected {
			t.Errorf("HEAD = %d with %s: %q, expected %q", actual.status, name, actual.header.Get(name), expected)
		}
	}
	if get := server.fetch("GET", "/files/page.html"); get.status != http.StatusServiceUnavailable || get.header.Get("Retry-After") == "" ||
		get.header.Get("ETag") != "" || !bytes.Contains(get.body, []byte(holder.URL)) {
		t.Errorf("GET = %d %v %q, expected a 503 that names the holder", get.status, get.header, get.body)
	}
}

func TestLocalDamageIsReportedAndReadFromAnotherHolder(t *testing.T) {
	catalog := newFakeCatalog()
	damaged, intact := startServer(t, catalog), startServer(t, catalog)
	catalog.setMirrors(damaged, intact)
	for _, size := range testSizes[1:] {
		data := generateData(size)
		object := publish(catalog, "f", data, damaged, intact)
		damaged.corrupt(data, size*2/3)
		for range 4 {
			damaged.expectBody("/files/f", data)
		}
		if _, ok := damaged.damagedID.Load(object.ID); !ok {
			t.Errorf("size=%d: the damage was not reported", size)
		}
	}
}

func TestNoIntactCopyGivesAShortBodyOfRightBytes(t *testing.T) {
	catalog, data := newFakeCatalog(), generateData(3<<20)
	damaged, other := startServer(t, catalog), startServer(t, catalog)
	catalog.setMirrors(damaged)
	publish(catalog, "f", data, damaged)
	damaged.corrupt(data, 2<<20)
	for _, server := range []*testServer{other, damaged, other, damaged, other, damaged} {
		actual := server.fetch("GET", "/files/f")
		if actual.contentLength != 3<<20 || actual.readError == nil || len(actual.body) > 2<<20 || !bytes.HasPrefix(data, actual.body) {
			t.Errorf("GET = %d of %d bytes, %v; expected a short, correct prefix", len(actual.body), actual.contentLength, actual.readError)
		}
	}
}

func TestDamageAfterAFileBecamePopularNeverReachesAPlainClient(t *testing.T) {
	catalog := newFakeCatalog()
	server, intact := startServer(t, catalog), startServer(t, catalog)
	catalog.setMirrors(intact)
	for _, size := range testSizes[1:] {
		data := generateData(size)
		publish(catalog, "f", data, server, intact)
		for range 4 {
			server.expectBody("/files/f", data)
		}
		server.corrupt(data, size/2)
		server.expectBody("/files/f", data)
	}
}

func TestManifestChangesTakeEffectAtOnce(t *testing.T) {
	catalog, first, second := newFakeCatalog(), generateData(100), generateData(200)
	server := startServer(t, catalog)
	server.expectStatus("/files/f", http.StatusNotFound)
	object := publish(catalog, "f", first, server)
	for range 4 {
		server.expectBody("/files/f", first)
	}
	publish(catalog, "f", second, server)
	server.expectBody("/files/f", second)
	server.expectBody("/files/f?epoch=2", second)
	server.expectBody("/epochs/2/files/f", second)
	server.expectStatus("/blake3/"+object.ID.String(), http.StatusGone)
	server.expectStatus("/v1/objects/"+object.ID.String()+"?size=100&length=100", http.StatusGone)
	catalog.commit("f", nil)
	server.expectStatus("/files/f", http.StatusGone)
}

func TestBadRequestsAreRefused(t *testing.T) {
	catalog := newFakeCatalog()
	server := startServer(t, catalog)
	objectURL := "/v1/objects/" + publish(catalog, "f", generateData(40_000), server).ID.String()
	for target, expected := range map[string]int{
		"/files/a/%2e%2e/f": 400, "/files/f?epoch=x": 400, "/epochs/-1/files/f": 400, "/blake3/abc": 400,
		"/files/f/": 404, "/files/?epoch=99": 404, "/epochs/1/other": 404, "/metalink/": 404, "/other": 404,
		objectURL: 400, objectURL + "?size=40000&offset=1&length=16384": 400, objectURL + "?size=5&length=5": 400,
	} {
		server.expectStatus(target, expected)
	}
	if actual := server.fetch("DELETE", "/files/f"); actual.status != http.StatusMethodNotAllowed || actual.header.Get("Allow") == "" {
		t.Errorf("DELETE = %d %v, expected 405 with Allow", actual.status, actual.header)
	}
	server.damagedID.Range(func(id, _ any) bool {
		t.Errorf("a bad request caused a damage report for %v", id)
		return true
	})
}

func FuzzParseRanges(f *testing.F) {
	f.Add("bytes=0-5, -3,9-", int64(20))
	f.Fuzz(func(t *testing.T, field string, size int64) {
		ranges, _ := parseRanges(field, max(size, 0))
		for _, actual := range ranges {
			if actual.offset < 0 || actual.length <= 0 || actual.length > size-actual.offset {
				t.Errorf("range %+v is outside size=%d", actual, size)
			}
		}
	})
}

func TestOpenObjectIsDroppedWithItsFile(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports the removal of an open file here")
	}
	catalog := newFakeCatalog()
	server := startServer(t, catalog)
	name := publish(catalog, "f", generateData(70_000), server).ID.String()
	target := "/v1/objects/" + name + "?size=70000&length=70000"
	for range 3 {
		server.expectStatus(target, http.StatusOK)
	}
	if err := os.Remove(filepath.Join(server.directory, "objects", name[:2], name)); err != nil {
		t.Fatal(err)
	}
	server.expectStatus(target, http.StatusNotFound)
}
