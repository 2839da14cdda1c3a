package source

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// selectMockEndpoint points the AWS configuration at a server with handler.
func selectMockEndpoint(t *testing.T, handler http.HandlerFunc) {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	absent := filepath.Join(t.TempDir(), "absent")
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL_S3": server.URL, "AWS_REGION": "test", "AWS_PROFILE": "", "AWS_CONFIG_FILE": absent, "AWS_SHARED_CREDENTIALS_FILE": absent, "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_ACCESS_KEY_ID": "dummy", "AWS_SECRET_ACCESS_KEY": "dummy",
	} {
		t.Setenv(name, value)
	}
}

// mockBucket is the bucket "bucket". Every object has the same ETag.
type mockBucket struct {
	objects map[string]string
	// modified defaults to oldTime.
	modified time.Time
	// header is added to the response for an object.
	header http.Header
	// region, if it is not "", must be that of a signature.
	region                                 string
	listsSizeZero, groupsKeys, deniesLists bool
}

func (b mockBucket) serveRequest(writer http.ResponseWriter, request *http.Request) {
	key, modified := strings.TrimPrefix(strings.TrimPrefix(request.URL.Path, "/bucket"), "/"), cmp.Or(b.modified, oldTime)
	text, exists := b.objects[key]
	switch {
	case b.region != "" && !strings.Contains(request.Header.Get("Authorization"), "/"+b.region+"/"):
		writer.Header().Set("X-Amz-Bucket-Region", b.region)
		writer.WriteHeader(http.StatusMovedPermanently)
	case key == "" && b.deniesLists:
		writer.WriteHeader(http.StatusForbidden)
	case key == "":
		fmt.Fprintf(writer, "<ListBucketResult><IsTruncated>false</IsTruncated>%s</ListBucketResult>", b.formatEntries(request.URL.Query().Get("prefix"), modified))
	case exists:
		writer.Header().Set("ETag", `"0-1"`)
		maps.Copy(writer.Header(), b.header)
		writer.Header().Set("Content-Length", fmt.Sprint(len(text)))
		serveText(modified, text)(writer, request)
	default:
		writer.WriteHeader(http.StatusNotFound)
	}
}

func (b mockBucket) formatEntries(prefix string, modified time.Time) string {
	var entries []string
	for _, key := range slices.Sorted(maps.Keys(b.objects)) {
		name, hasPrefix := strings.CutPrefix(key, prefix)
		size := len(b.objects[key])
		if b.listsSizeZero {
			size = 0
		}
		if group, _, isNested := strings.Cut(name, "/"); hasPrefix && isNested && b.groupsKeys {
			entries = append(entries, "<CommonPrefixes><Prefix>"+prefix+group+"/</Prefix></CommonPrefixes>")
		} else if hasPrefix {
			entries = append(entries, fmt.Sprintf(`<Contents><Key>%s</Key><Size>%d</Size><ETag>"0-1"</ETag><LastModified>%s</LastModified></Contents>`, key, size, modified.Format(time.RFC3339)))
		}
	}
	return strings.Join(slices.Compact(entries), "")
}

func TestBucketImportSavesWhatTheStoreServes(t *testing.T) {
	objects := map[string]string{"p/a": "1", "p/d/b": "22", "p/d/e/c": "3", "p/empty": ""}
	const allFiles = "a=1 d/b=22 d/e/c=3 empty="
	for name, test := range map[string]struct {
		bucket   mockBucket
		options  Options
		expected string
	}{
		"listed size 0":           {mockBucket{objects: objects, listsSizeZero: true}, Options{}, allFiles},
		"grouped keys":            {mockBucket{objects: objects, groupsKeys: true}, Options{}, allFiles},
		"other region":            {mockBucket{objects: objects, region: "eu-west-1"}, Options{}, allFiles},
		"invalid Expires":         {mockBucket{objects: objects, header: http.Header{"Expires": {"0"}}}, Options{}, allFiles},
		"weak ETag":               {mockBucket{objects: objects, header: http.Header{"Etag": {`W/"0-1"`}}}, Options{}, allFiles},
		"content coding":          {mockBucket{objects: objects, header: http.Header{"Content-Encoding": {"br"}}}, Options{}, `*Content-Encoding="br"`},
		"marker without a slash":  {mockBucket{objects: map[string]string{"p/d": "", "p/d.txt": "", "p/d/e/b": "2"}}, Options{}, "d.txt= d/e/b=2"},
		"marker with a byte":      {mockBucket{objects: map[string]string{"p/": "\n", "p/d/b": "2"}}, Options{}, "*--skip-special"},
		"skipped markers":         {mockBucket{objects: map[string]string{"p/": "\n", "p/d/": "\n", "p/d/b": "2"}}, Options{SkipSpecial: true}, "d/b=2"},
		"object without listings": {mockBucket{objects: map[string]string{"p": "1"}, deniesLists: true}, Options{}, "p=1"},
		"marker without listings": {mockBucket{objects: map[string]string{"p": "", "p/a": "1"}, deniesLists: true}, Options{}, "*status=403"},
	} {
		selectMockEndpoint(t, test.bucket.serveRequest)
		tree, err := OpenBucket(t.Context(), "s3://bucket/p", test.options)
		actual := runImport(t, tree, err)
		if expectedError, isError := strings.CutPrefix(test.expected, "*"); actual != test.expected && (!isError || !strings.Contains(actual, expectedError)) {
			t.Errorf("%s: result=%q, expected %q", name, actual, test.expected)
		}
	}
}

func TestRewriteUnderAConstantETagIsNoticed(t *testing.T) {
	for _, listsSizeZero := range []bool{false, true} {
		var bucket atomic.Pointer[mockBucket]
		selectMockEndpoint(t, func(writer http.ResponseWriter, request *http.Request) { bucket.Load().serveRequest(writer, request) })
		options := Options{CacheDirectory: t.TempDir()}
		bucket.Store(&mockBucket{objects: map[string]string{"a": "17"}, listsSizeZero: listsSizeZero})
		tree, err := OpenBucket(t.Context(), "s3://bucket", options)
		require.NoError(t, err)
		_, err = tree.Scan(t.Context())
		require.NoError(t, err)
		bucket.Store(&mockBucket{objects: map[string]string{"a": "71"}, listsSizeZero: listsSizeZero, modified: oldTime.Add(time.Hour)})
		checkResult(t, tree, tree.CheckUnchanged(t.Context()), `"a" changed`)
		require.NoError(t, tree.Close())
		tree, err = OpenBucket(t.Context(), "s3://bucket", options)
		if actual := runImport(t, tree, err); actual != "a=71" {
			t.Errorf("listsSizeZero=%t: result=%q, expected a=71", listsSizeZero, actual)
		}
	}
}

func TestBucketThatChangesDuringTheImportIsRefused(t *testing.T) {
	const first, marker = "<Contents><Key>p/a</Key><Size>1</Size><ETag>1</ETag></Contents>", "<Contents><Key>p/d/</Key><Size>0</Size></Contents>"
	var listing atomic.Value
	selectMockEndpoint(t, func(writer http.ResponseWriter, request *http.Request) {
		if !request.URL.Query().Has("list-type") {
			writer.WriteHeader(http.StatusNotFound)
		}
		fmt.Fprintf(writer, "<ListBucketResult><IsTruncated>false</IsTruncated>%s</ListBucketResult>", listing.Load())
	})
	for later, expectedError := range map[string]string{
		first + strings.Replace(first, "p/a", "p/new", 1): "", strings.Replace(first, "<ETag>1", "<ETag>2", 1): `"a" changed`, marker: "0 of the 1 objects",
	} {
		listing.Store(first + marker)
		tree, err := OpenBucket(t.Context(), "s3://bucket/p", Options{IsAnonymous: true})
		require.NoError(t, err)
		listing.Store(later)
		checkResult(t, tree, tree.CheckUnchanged(t.Context()), expectedError)
	}
}

func TestObjectThatIsAddedToAnEarlierPageIsNoticed(t *testing.T) {
	for addedKey, expectedError := range map[string]string{"a": `"a" was added`, "a.tmp": ""} {
		var isAdded atomic.Bool
		selectMockEndpoint(t, func(writer http.ResponseWriter, request *http.Request) {
			objects, end := map[string]string{"b": "1"}, "<IsTruncated>true</IsTruncated><NextContinuationToken>b</NextContinuationToken>"
			if request.URL.Query().Has("continuation-token") {
				objects, end = map[string]string{"c": "1"}, "<IsTruncated>false</IsTruncated>"
				isAdded.Store(true)
			} else if isAdded.Load() {
				objects[addedKey] = "1"
			}
			fmt.Fprintf(writer, "<ListBucketResult>%s%s</ListBucketResult>", end, mockBucket{objects: objects}.formatEntries("", oldTime))
		})
		tree, err := OpenBucket(t.Context(), "s3://bucket", Options{Filter: Filter{Patterns: []string{"*.tmp"}}})
		checkResult(t, tree, err, expectedError)
	}
}
