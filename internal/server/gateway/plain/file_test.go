package plain_test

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

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/plain"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

var testSizes = []int{0, 1, 4096, 16385, 70_000, 1 << 20, 2<<20 + 12345}

func TestEveryRouteReturnsTheFileFromDiskOrFromAHolder(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	holder, other := gatewaytest.StartServer(t, catalog), gatewaytest.StartServer(t, catalog)
	catalog.SetMirrors(holder, other)
	for _, size := range testSizes {
		data := gatewaytest.GenerateData(size)
		object := gatewaytest.Publish(catalog, fmt.Sprint("d/", size), data, holder)
		for _, server := range []*gatewaytest.Server{holder, other} {
			server.ExpectBody(fmt.Sprint("/files/d/", size), data)
			server.ExpectBody(fmt.Sprint("/files/d/./", size), data)
			server.ExpectBody("/blake3/"+object.ID.String(), data)
			server.ExpectBody("/sha256/"+strings.ToUpper(object.SHA256.String()), data)
			for _, first := range []int{0, 1, 16383, 16384, 1<<20 - 1, size - 1} {
				if last := min(first+20_000, size-1); first >= 0 && first < size {
					actual := server.Fetch("GET", "/blake3/"+object.ID.String(), "Range", fmt.Sprintf("bytes=%d-%d", first, last))
					if actual.Status != http.StatusPartialContent || !bytes.Equal(actual.Body, data[first:last+1]) {
						t.Errorf("size=%d range=%d-%d: status %d, %d wrong bytes", size, first, last, actual.Status, len(actual.Body))
					}
				}
			}
		}
	}
}

func TestRangesAndPreconditionsFollowRFC9110(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	server := gatewaytest.StartServer(t, catalog)
	tag := `"` + gatewaytest.Publish(catalog, "f", []byte("0123456789"), server).ID.String() + `"`
	formatDate := func(offset int64) string {
		return time.Unix(gatewaytest.ModifiedUnix+offset, 0).UTC().Format(http.TimeFormat)
	}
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
		actual := server.Fetch("GET", "/files/f", test.headers...)
		if actual.Status != test.status || actual.Header.Get("Content-Range") != test.contentRange || test.status < 400 && string(actual.Body) != test.body {
			t.Errorf("%q: %d %q %q, expected %+v", test.headers, actual.Status, actual.Header.Get("Content-Range"), actual.Body, test)
		}
	}
}

func TestSeveralRangesArriveAsMultipart(t *testing.T) {
	catalog, data := gatewaytest.NewCatalog(), gatewaytest.GenerateData(100_000)
	server := gatewaytest.StartServer(t, catalog)
	gatewaytest.Publish(catalog, "f", data, server)
	response := server.Fetch("GET", "/files/f", "Range", "bytes=70000-70009,-5")
	_, parameters, err := mime.ParseMediaType(response.Header.Get("Content-Type"))
	if err != nil || response.ReadError != nil || response.Status != http.StatusPartialContent {
		t.Fatalf("status %d, %v, %v", response.Status, err, response.ReadError)
	}
	parts := multipart.NewReader(bytes.NewReader(response.Body), parameters["boundary"])
	for _, expected := range []content.Span{{Offset: 70_000, Length: 10}, {Offset: 99_995, Length: 5}} {
		part, err := parts.NextPart()
		require.NoError(t, err)
		actual, _ := io.ReadAll(part)
		if !bytes.Equal(actual, data[expected.Offset:][:expected.Length]) || part.Header.Get("Content-Range") != plain.FormatContentRange(expected, 100_000) {
			t.Errorf("part %q is not range %+v", part.Header, expected)
		}
	}
	if _, err := parts.NextPart(); err != io.EOF {
		t.Errorf("after the last part: %v, expected EOF", err)
	}
}

func TestHeadSucceedsWithEveryHolderDown(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	holder, server := gatewaytest.StartServer(t, catalog), gatewaytest.StartServer(t, catalog)
	catalog.SetMirrors(holder)
	object := gatewaytest.Publish(catalog, "page.html", gatewaytest.GenerateData(5000), holder)
	holder.Stop()
	actual, digest := server.Fetch("HEAD", "/files/page.html"), base64.StdEncoding.EncodeToString(object.SHA256[:])
	for name, expected := range map[string]string{
		"Content-Length": "5000", "Accept-Ranges": "bytes", "Last-Modified": "Tue, 14 Nov 2023 22:13:20 GMT",
		"Repr-Digest": "sha-256=:" + digest + ":", "Digest": "SHA-256=" + digest, "Cache-Control": "no-cache, max-age=0, no-transform",
		"Content-Type": "application/octet-stream", "X-Content-Type-Options": "nosniff", "Content-Encoding": "",
	} {
		if actual.Status != http.StatusOK || actual.Header.Get(name) != expected {
			t.Errorf("HEAD = %d with %s: %q, expected %q", actual.Status, name, actual.Header.Get(name), expected)
		}
	}
	if get := server.Fetch("GET", "/files/page.html"); get.Status != http.StatusServiceUnavailable || get.Header.Get("Retry-After") == "" ||
		get.Header.Get("ETag") != "" || !bytes.Contains(get.Body, []byte(holder.URL)) {
		t.Errorf("GET = %d %v %q, expected a 503 that names the holder", get.Status, get.Header, get.Body)
	}
}

func TestLocalDamageIsReportedAndReadFromAnotherHolder(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	damaged, intact := gatewaytest.StartServer(t, catalog), gatewaytest.StartServer(t, catalog)
	catalog.SetMirrors(damaged, intact)
	for _, size := range testSizes[1:] {
		data := gatewaytest.GenerateData(size)
		object := gatewaytest.Publish(catalog, "f", data, damaged, intact)
		damaged.Corrupt(data, size*2/3)
		for range 4 {
			damaged.ExpectBody("/files/f", data)
		}
		if _, ok := damaged.DamagedID.Load(object.ID); !ok {
			t.Errorf("size=%d: the damage was not reported", size)
		}
	}
}

func TestNoIntactCopyGivesAShortBodyOfRightBytes(t *testing.T) {
	catalog, data := gatewaytest.NewCatalog(), gatewaytest.GenerateData(3<<20)
	damaged, other := gatewaytest.StartServer(t, catalog), gatewaytest.StartServer(t, catalog)
	catalog.SetMirrors(damaged)
	gatewaytest.Publish(catalog, "f", data, damaged)
	damaged.Corrupt(data, 2<<20)
	for _, server := range []*gatewaytest.Server{other, damaged, other, damaged, other, damaged} {
		actual := server.Fetch("GET", "/files/f")
		if actual.ContentLength != 3<<20 || actual.ReadError == nil || len(actual.Body) > 2<<20 || !bytes.HasPrefix(data, actual.Body) {
			t.Errorf("GET = %d of %d bytes, %v; expected a short, correct prefix", len(actual.Body), actual.ContentLength, actual.ReadError)
		}
	}
}

func TestDamageAfterAFileBecamePopularNeverReachesAPlainClient(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	server, intact := gatewaytest.StartServer(t, catalog), gatewaytest.StartServer(t, catalog)
	catalog.SetMirrors(intact)
	for _, size := range testSizes[1:] {
		data := gatewaytest.GenerateData(size)
		gatewaytest.Publish(catalog, "f", data, server, intact)
		for range 4 {
			server.ExpectBody("/files/f", data)
		}
		server.Corrupt(data, size/2)
		server.ExpectBody("/files/f", data)
	}
}

func TestManifestChangesTakeEffectAtOnce(t *testing.T) {
	catalog, first, second := gatewaytest.NewCatalog(), gatewaytest.GenerateData(100), gatewaytest.GenerateData(200)
	server := gatewaytest.StartServer(t, catalog)
	server.ExpectStatus("/files/f", http.StatusNotFound)
	object := gatewaytest.Publish(catalog, "f", first, server)
	for range 4 {
		server.ExpectBody("/files/f", first)
	}
	gatewaytest.Publish(catalog, "f", second, server)
	server.ExpectBody("/files/f", second)
	server.ExpectBody("/files/f?epoch=2", second)
	server.ExpectBody("/epochs/2/files/f", second)
	server.ExpectStatus("/blake3/"+object.ID.String(), http.StatusGone)
	server.ExpectStatus("/v1/objects/"+object.ID.String()+"?size=100&length=100", http.StatusGone)
	catalog.Commit("f", nil)
	server.ExpectStatus("/files/f", http.StatusGone)
}

func TestBadRequestsAreRefused(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	server := gatewaytest.StartServer(t, catalog)
	objectURL := "/v1/objects/" + gatewaytest.Publish(catalog, "f", gatewaytest.GenerateData(40_000), server).ID.String()
	for target, expected := range map[string]int{
		"/files/a/%2e%2e/f": 400, "/files/f?epoch=x": 400, "/epochs/-1/files/f": 400, "/blake3/abc": 400,
		"/files/f/": 404, "/files/?epoch=99": 404, "/epochs/1/other": 404, "/metalink/": 404, "/other": 404,
		objectURL: 400, objectURL + "?size=40000&offset=1&length=16384": 400, objectURL + "?size=5&length=5": 400,
	} {
		server.ExpectStatus(target, expected)
	}
	if actual := server.Fetch("DELETE", "/files/f"); actual.Status != http.StatusMethodNotAllowed || actual.Header.Get("Allow") == "" {
		t.Errorf("DELETE = %d %v, expected 405 with Allow", actual.Status, actual.Header)
	}
	server.DamagedID.Range(func(id, _ any) bool {
		t.Errorf("a bad request caused a damage report for %v", id)
		return true
	})
}

func TestOpenObjectIsDroppedWithItsFile(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports the removal of an open file here")
	}
	catalog := gatewaytest.NewCatalog()
	server := gatewaytest.StartServer(t, catalog)
	name := gatewaytest.Publish(catalog, "f", gatewaytest.GenerateData(70_000), server).ID.String()
	target := "/v1/objects/" + name + "?size=70000&length=70000"
	for range 3 {
		server.ExpectStatus(target, http.StatusOK)
	}
	require.NoError(t, os.Remove(filepath.Join(server.Directory, "objects", name[:2], name)))
	server.ExpectStatus(target, http.StatusNotFound)
}

func TestRetirementEndsADownloadOfSeveralRanges(t *testing.T) {
	const rangeCount, rangeBytes = 32, 1 << 20
	catalog := gatewaytest.NewCatalog()
	server := gatewaytest.StartServer(t, catalog)
	gatewaytest.Publish(catalog, "f", gatewaytest.GenerateData(rangeCount*rangeBytes), server)
	var ranges []string
	for index := range rangeCount {
		ranges = append(ranges, fmt.Sprintf("%d-%d", index*rangeBytes, (index+1)*rangeBytes-2))
	}
	_, body := server.DialFrom("127.0.0.1").RequestHeader("/files/f HTTP/1.1\r\nRange: bytes="+strings.Join(ranges, ",")+"\r\nX-Ignored:", http.StatusPartialContent)
	catalog.Commit("f", nil)
	if !gatewaytest.IsClosedEarly(t, body) {
		t.Error("every range was sent after the retirement")
	}
}
