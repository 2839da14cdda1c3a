package s3_test

import (
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestS3ListingMatchesANaiveImplementation(t *testing.T) {
	paths := []string{"a-b", "a.b/a", "a/0", "a/a/a", "a/a/b", "a/a0", "a/b", "a/é/a", "a0", "ab/a", "b", "é"}
	catalog := gatewaytest.NewCatalog()
	for _, path := range paths {
		catalog.Commit(path, []byte(path))
	}
	server := gatewaytest.StartServer(t, catalog)
	keyGenerator := rapid.StringOfN(rapid.SampledFrom([]rune("aa//b0.-é")), 0, 4, -1)
	rapid.Check(t, func(t *rapid.T) {
		prefix, afterKey := keyGenerator.Draw(t, "prefix"), keyGenerator.Draw(t, "afterKey")
		delimiter := rapid.SampledFrom([]string{"", "/"}).Draw(t, "delimiter")
		var actual, expected []string
		for _, key := range paths {
			rest, hasPrefix := strings.CutPrefix(key, prefix)
			if delimiter != "" {
				key = prefix + strings.SplitAfter(rest, "/")[0]
			}
			if hasPrefix && key > afterKey {
				expected = slices.Compact(append(expected, key))
			}
		}
		parameters := url.Values{"marker": {afterKey}}
		if rapid.Bool().Draw(t, "isV2") {
			parameters = url.Values{"list-type": {"2"}, "start-after": {afterKey}}
		}
		parameters.Set("prefix", prefix)
		parameters.Set("delimiter", delimiter)
		parameters.Set("max-keys", strconv.Itoa(rapid.IntRange(1, 4).Draw(t, "maxKeyCount")))
		for isTruncated := true; isTruncated; {
			keys, page := server.FetchKeys(parameters)
			actual, isTruncated = append(actual, keys...), page.IsTruncated
			parameters.Set("marker", page.NextMarker)
			parameters.Set("continuation-token", page.NextContinuationToken)
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("keys = %q, expected %q", actual, expected)
		}
	})
}

func TestS3ContinuationStaysInOneEpoch(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	catalog.Commit("a", []byte("a"))
	catalog.Commit("c", []byte("c"))
	server := gatewaytest.StartServer(t, catalog)
	_, first := server.FetchKeys(url.Values{"list-type": {"2"}, "max-keys": {"1"}})
	catalog.Commit("b", []byte("b"))
	actual, _ := server.FetchKeys(url.Values{"list-type": {"2"}, "continuation-token": {first.NextContinuationToken}})
	if !slices.Equal(actual, []string{"c"}) {
		t.Errorf("second page = %q, expected only c", actual)
	}
}

func TestS3MarkerStaysInOneEpoch(t *testing.T) {
	for _, firstKey := range []string{"a", "a\t", "a/", strings.Repeat("a", manifest.MaxPathBytes)} {
		for _, encoding := range []string{"", "url"} {
			catalog := gatewaytest.NewCatalog()
			catalog.Commit(strings.Replace(firstKey, "/", "/file", 1), []byte("a"))
			catalog.Commit("c", []byte("c"))
			server := gatewaytest.StartServer(t, catalog)
			_, first := server.FetchKeys(url.Values{"max-keys": {"1"}, "delimiter": {"/"}, "encoding-type": {encoding}})
			catalog.Commit("b", []byte("b"))
			nextMarker, err := url.QueryUnescape(first.NextMarker)
			require.NoError(t, err)
			// boto3 does not decode NextMarker if its caller has chosen the encoding.
			for marker, expected := range map[string][]string{firstKey: {"b", "c"}, nextMarker: {"c"}, first.NextMarker: {"c"}} {
				if actual, _ := server.FetchKeys(url.Values{"marker": {marker}, "delimiter": {"/"}}); !slices.Equal(actual, expected) {
					t.Errorf("encoding=%q marker=%.20q: second page = %q, expected %q", encoding, marker, actual, expected)
				}
			}
		}
	}
}

func TestS3RefusesWhatItCannotListExactly(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	catalog.Commit("control\x01", []byte("x"))
	server := gatewaytest.StartServer(t, catalog)
	for query, expected := range map[string]int{
		"prefix=c&encoding-type=url": http.StatusOK,
		"prefix=absent":              http.StatusOK,
		"prefix=c":                   http.StatusBadRequest,
		"prefix=%ff":                 http.StatusBadRequest,
		"prefix=x&max-keys=-1":       http.StatusBadRequest,
		"prefix=x&delimiter=-":       http.StatusBadRequest,
		"continuation-token=AA":      http.StatusBadRequest,
		"prefix=x&versions":          http.StatusNotImplemented,
		"prefix=x&epoch=2":           http.StatusNotFound,
	} {
		server.ExpectStatus("/files?"+query, expected)
	}
	catalog.IsIsolated.Store(true)
	server.ExpectStatus("/files?prefix=absent", http.StatusServiceUnavailable)
}

const s5cmdAgent = "aws-sdk-go/1.44.298 (go1.24; linux; amd64)"

func TestS3ClientGetsNoWebPage(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	catalog.Commit("d/f", []byte("f"))
	server := gatewaytest.StartServer(t, catalog, func(config *gateway.Config) {
		config.PublicURL = "http://example.org/prefix"
		config.Fallback = http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})
	})
	for _, agent := range []string{s5cmdAgent, "MinIO (linux; amd64) minio-go/v7.0.90"} {
		for target, expected := range map[string]string{
			"/": "<Name>files</Name>", "/prefix": "<Name>files</Name>", "/epochs/1": "<Name>files</Name>", "/epochs/1/": "<Name>files</Name>",
			"/?prefix=other": "<Buckets></Buckets>", "/?acl": "NotImplemented", "/files?versions": "NotImplemented", "/files/d/f?tagging": "NotImplemented",
			"/files/d": "NoSuchKey", "/files/d/": "NoSuchKey", "/epochs/1/files/d": "NoSuchKey",
			"/dashboard/files": "NoSuchBucket", "/other?list-type=2": "NoSuchBucket", "/epochs/1/other": "NoSuchBucket",
		} {
			actual := server.Fetch("GET", target, "User-Agent", agent)
			if !strings.Contains(string(actual.Body), expected) || (actual.Status == http.StatusOK) != strings.HasPrefix(expected, "<") {
				t.Errorf("agent=%q GET %s = %d %q, expected %q", agent, target, actual.Status, actual.Body, expected)
			}
		}
		if actual := server.Fetch("PUT", "/new", "User-Agent", agent).Status; actual != http.StatusMethodNotAllowed {
			t.Errorf("agent=%q CreateBucket: status=%d, expected 405", agent, actual)
		}
	}
}

func TestEntityTagNeedsNoQuotes(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	server := gatewaytest.StartServer(t, catalog)
	tag := gatewaytest.Publish(catalog, "f", []byte("first"), server).ID.String()
	for name, expected := range map[string][2]int{
		"If-Match":      {http.StatusPartialContent, http.StatusPreconditionFailed},
		"If-None-Match": {http.StatusNotModified, http.StatusPartialContent},
		"If-Range":      {http.StatusPartialContent, http.StatusOK},
	} {
		for index, value := range []string{tag, tag[1:]} {
			if actual := server.Fetch("GET", "/files/f", name, value, "Range", "bytes=1-").Status; actual != expected[index] {
				t.Errorf("%s: %s: status=%d, expected %d", name, value, actual, expected[index])
			}
		}
	}
}

func TestS3DateIsThatOfTheUpload(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	server := gatewaytest.StartServer(t, catalog)
	gatewaytest.Publish(catalog, "f", []byte("first"), server)
	gatewaytest.Publish(catalog, "f", []byte("other"), server)
	const versionUnix, addedUnix = gatewaytest.ModifiedUnix + 2, gatewaytest.ModifiedUnix + 1000
	for current, expectedUnix := range map[int64]int64{0: versionUnix, addedUnix: addedUnix} {
		catalog.EditFile("f", func(file *lookup.File) { file.AddedUnix = current })
		expected := time.Unix(expectedUnix, 0).UTC()
		_, page := server.FetchKeys(url.Values{"list-type": {"2"}})
		header := server.Fetch("HEAD", "/files/f", "User-Agent", s5cmdAgent).Header
		if page.Contents[0].LastModified != expected.Format("2006-01-02T15:04:05.000Z") || header.Get("Last-Modified") != expected.Format(http.TimeFormat) {
			t.Errorf("addedUnix=%d: listed=%v header=%v, expected %v", current, page.Contents, header, expected)
		}
		if actual := header.Get("X-Amz-Meta-Mtime"); current != 0 && actual != strconv.Itoa(versionUnix) {
			t.Errorf("mtime=%q, expected %d", actual, versionUnix)
		}
		// The previous version may have been uploaded in the same second.
		actual := server.Fetch("GET", "/files/f", "User-Agent", s5cmdAgent, "If-Modified-Since", expected.Format(http.TimeFormat))
		if current != 0 && string(actual.Body) != "other" {
			t.Errorf("status=%d for the date of the upload, expected the body", actual.Status)
		}
	}
}
