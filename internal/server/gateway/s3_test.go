package gateway

import (
	"encoding/xml"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

// fetchKeys returns the keys and common prefixes of one page in order.
func (s *testServer) fetchKeys(parameters url.Values) (keys []string, page listBucketResult) {
	s.t.Helper()
	response := s.fetch("GET", "/files?"+parameters.Encode())
	if err := xml.Unmarshal(response.body, &page); err != nil {
		s.t.Errorf("list %v: %v: %s", parameters, err, response.body)
	}
	for _, object := range page.Contents {
		keys = append(keys, object.Key)
	}
	for _, prefix := range page.CommonPrefixes {
		keys = append(keys, prefix.Prefix)
	}
	slices.Sort(keys)
	return keys, page
}

func TestS3ListingMatchesANaiveImplementation(t *testing.T) {
	paths := []string{"a-b", "a.b/a", "a/0", "a/a/a", "a/a/b", "a/a0", "a/b", "a/é/a", "a0", "ab/a", "b", "é"}
	catalog := newFakeCatalog()
	for _, path := range paths {
		catalog.commit(path, []byte(path))
	}
	server := startServer(t, catalog)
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
			keys, page := server.fetchKeys(parameters)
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
	catalog := newFakeCatalog()
	catalog.commit("a", []byte("a"))
	catalog.commit("c", []byte("c"))
	server := startServer(t, catalog)
	_, first := server.fetchKeys(url.Values{"list-type": {"2"}, "max-keys": {"1"}})
	catalog.commit("b", []byte("b"))
	actual, _ := server.fetchKeys(url.Values{"list-type": {"2"}, "continuation-token": {first.NextContinuationToken}})
	if !slices.Equal(actual, []string{"c"}) {
		t.Errorf("second page = %q, expected only c", actual)
	}
}

func TestS3MarkerStaysInOneEpoch(t *testing.T) {
	for _, firstKey := range []string{"a", "a\t", "a/", strings.Repeat("a", manifest.MaxPathBytes)} {
		for _, encoding := range []string{"", "url"} {
			catalog := newFakeCatalog()
			catalog.commit(strings.Replace(firstKey, "/", "/file", 1), []byte("a"))
			catalog.commit("c", []byte("c"))
			server := startServer(t, catalog)
			_, first := server.fetchKeys(url.Values{"max-keys": {"1"}, "delimiter": {"/"}, "encoding-type": {encoding}})
			catalog.commit("b", []byte("b"))
			nextMarker, err := url.QueryUnescape(first.NextMarker)
			if err != nil {
				t.Fatal(err)
			}
			// boto3 does not decode NextMarker if its caller has chosen the encoding.
			for marker, expected := range map[string][]string{firstKey: {"b", "c"}, nextMarker: {"c"}, first.NextMarker: {"c"}} {
				if actual, _ := server.fetchKeys(url.Values{"marker": {marker}, "delimiter": {"/"}}); !slices.Equal(actual, expected) {
					t.Errorf("encoding=%q marker=%.20q: second page = %q, expected %q", encoding, marker, actual, expected)
				}
			}
		}
	}
}

func TestS3RefusesWhatItCannotListExactly(t *testing.T) {
	catalog := newFakeCatalog()
	catalog.commit("control\x01", []byte("x"))
	server := startServer(t, catalog)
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
		server.expectStatus("/files?"+query, expected)
	}
	catalog.isIsolated.Store(true)
	server.expectStatus("/files?prefix=absent", http.StatusServiceUnavailable)
}

const s5cmdAgent = "aws-sdk-go/1.44.298 (go1.24; linux; amd64)"

func TestS3ClientGetsNoWebPage(t *testing.T) {
	catalog := newFakeCatalog()
	catalog.commit("d/f", []byte("f"))
	server := startServer(t, catalog, func(config *Config) {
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
			actual := server.fetch("GET", target, "User-Agent", agent)
			if !strings.Contains(string(actual.body), expected) || (actual.status == http.StatusOK) != strings.HasPrefix(expected, "<") {
				t.Errorf("agent=%q GET %s = %d %q, expected %q", agent, target, actual.status, actual.body, expected)
			}
		}
		if actual := server.fetch("PUT", "/new", "User-Agent", agent).status; actual != http.StatusMethodNotAllowed {
			t.Errorf("agent=%q CreateBucket: status=%d, expected 405", agent, actual)
		}
	}
}

func TestEntityTagNeedsNoQuotes(t *testing.T) {
	catalog := newFakeCatalog()
	server := startServer(t, catalog)
	tag := publish(catalog, "f", []byte("first"), server).ID.String()
	for name, expected := range map[string][2]int{
		"If-Match":      {http.StatusPartialContent, http.StatusPreconditionFailed},
		"If-None-Match": {http.StatusNotModified, http.StatusPartialContent},
		"If-Range":      {http.StatusPartialContent, http.StatusOK},
	} {
		for index, value := range []string{tag, tag[1:]} {
			if actual := server.fetch("GET", "/files/f", name, value, "Range", "bytes=1-").status; actual != expected[index] {
				t.Errorf("%s: %s: status=%d, expected %d", name, value, actual, expected[index])
			}
		}
	}
}

func TestS3DateIsThatOfTheUpload(t *testing.T) {
	catalog := newFakeCatalog()
	server := startServer(t, catalog)
	publish(catalog, "f", []byte("first"), server)
	publish(catalog, "f", []byte("other"), server)
	const versionUnix, addedUnix = testModifiedUnix + 2, testModifiedUnix + 1000
	for current, expectedUnix := range map[int64]int64{0: versionUnix, addedUnix: addedUnix} {
		catalog.editFile("f", func(file *File) { file.AddedUnix = current })
		expected := time.Unix(expectedUnix, 0).UTC()
		_, page := server.fetchKeys(url.Values{"list-type": {"2"}})
		header := server.fetch("HEAD", "/files/f", "User-Agent", s5cmdAgent).header
		if page.Contents[0].LastModified != expected.Format(s3TimeFormat) || header.Get("Last-Modified") != expected.Format(http.TimeFormat) {
			t.Errorf("addedUnix=%d: listed=%v header=%v, expected %v", current, page.Contents, header, expected)
		}
		if actual := header.Get("X-Amz-Meta-Mtime"); current != 0 && actual != strconv.Itoa(versionUnix) {
			t.Errorf("mtime=%q, expected %d", actual, versionUnix)
		}
		// The previous version may have been uploaded in the same second.
		actual := server.fetch("GET", "/files/f", "User-Agent", s5cmdAgent, "If-Modified-Since", expected.Format(http.TimeFormat))
		if current != 0 && string(actual.body) != "other" {
			t.Errorf("status=%d for the date of the upload, expected the body", actual.status)
		}
	}
}
