package source

import (
	"cmp"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// runImport makes the calls of publish on the result of opening an import. It returns "name=bytes" for each file, or the first error.
func runImport(t *testing.T, tree *Tree, err error) string {
	if err != nil {
		return err.Error()
	}
	defer func() { require.NoError(t, tree.Close()) }()
	if _, err := tree.Scan(t.Context()); err != nil {
		return err.Error()
	}
	var files []string
	for file, err := range tree.ListFiles() {
		require.NoError(t, err)
		reader, err := tree.OpenUnchanged(t.Context(), file)
		require.NoError(t, err)
		data, err := io.ReadAll(reader)
		if err := cmp.Or(err, reader.Close(), checkHash(file, content.DescribeBytes(data).ID, nil)); err != nil {
			return err.Error()
		}
		files = append(files, file.Name+"="+string(data))
	}
	if err := tree.CheckUnchanged(t.Context()); err != nil {
		return err.Error()
	}
	return strings.Join(files, " ")
}

// serveWithHeader serves "data" with one more field.
func serveWithHeader(name, value string) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(name, value)
		serveText(oldTime, "data")(writer, request)
	}
}

// redirectTo serves every path but target with an absolute redirect to it, which sets a cookie.
func redirectTo(target string, handler http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == target {
			handler(writer, request)
			return
		}
		http.SetCookie(writer, &http.Cookie{Name: "consent", Value: "1"})
		http.Redirect(writer, request, "http://"+request.Host+target, http.StatusFound)
	}
}

func TestResponseOfAnotherTypeThanItsNameIsRefused(t *testing.T) {
	page, compressed := serveWithHeader("Content-Type", "Text/HTML; charset=utf-8"), serveWithHeader("Content-Encoding", "gzip")
	jsonError, xmlError := serveWithHeader("Content-Type", "application/problem+json"), serveWithHeader("Content-Type", "text/xml; charset=utf-8")
	for _, test := range []struct {
		name     string
		handler  http.HandlerFunc
		expected string
	}{
		{"a.nc", jsonError, "sign-in"}, {"a.CSV.gz", xmlError, "sign-in"}, {"a.geojson", jsonError, "a.geojson=data"}, {"a.xml.gz", xmlError, "a.xml.gz=data"},
		{"a.nc", page, "sign-in"}, {"a.nc", redirectTo("/login", page), "sign-in"}, {"a.html", redirectTo("/login", page), "sign-in"},
		{"a.html", page, "a.html=data"}, {"a.html", redirectTo("/v2/a", page), "a.html=data"},
		{"a.csv", compressed, "Content-Encoding"}, {"a.csv.gz", compressed, "a.csv.gz=data"}, {"a.csv", serveWithHeader("Content-Encoding", "utf-8"), "a.csv=data"},
	} {
		tree, err := openURLs(t, "URL/"+test.name, Options{}, test.handler)
		if actual := runImport(t, tree, err); !strings.Contains(actual, test.expected) {
			t.Errorf("name=%q: result=%q, expected %q", test.name, actual, test.expected)
		}
		tree, err = openURLs(t, "URL/"+test.name, Options{AllowsTypeMismatch: true}, test.handler)
		if actual := runImport(t, tree, err); actual != test.name+"=data" {
			t.Errorf("name=%q with AllowsTypeMismatch: result=%q, expected the bytes", test.name, actual)
		}
	}
}

func TestURLThatAPlainRequestDownloadsIsImported(t *testing.T) {
	serveData := serveWithHeader("ETag", `"1"`)
	answerRange := func(status int, contentRange string) http.HandlerFunc {
		return func(writer http.ResponseWriter, request *http.Request) {
			if request.Header.Get("Range") == "" {
				serveData(writer, request)
				return
			}
			writer.Header().Set("Content-Range", contentRange)
			writer.WriteHeader(status)
			_, _ = io.WriteString(writer, "d")
		}
	}
	var replicaIndex, chunkedCount atomic.Int64
	for name, handler := range map[string]http.HandlerFunc{
		"range of unknown size": answerRange(http.StatusPartialContent, "bytes 0-0/*"),
		"range without bounds":  answerRange(http.StatusPartialContent, ""),
		"range refused":         answerRange(http.StatusBadRequest, ""),
		"replicas": func(writer http.ResponseWriter, request *http.Request) {
			serveText(oldTime.Add(time.Duration(replicaIndex.Add(1)%2)*time.Second), "data")(writer, request)
		},
		"range without a time": func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("ETag", `"1"`)
			serveText(map[bool]time.Time{true: oldTime}[request.Header.Get("Range") == ""], "data")(writer, request)
		},
		"first chunked response broken": func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(writer, "da")
			if _ = http.NewResponseController(writer).Flush(); chunkedCount.Add(1) == 1 {
				panic(http.ErrAbortHandler)
			}
			_, _ = io.WriteString(writer, "ta")
		},
		"redirect that needs a cookie": redirectTo("/b", func(writer http.ResponseWriter, request *http.Request) {
			if len(request.Cookies()) == 0 {
				writer.WriteHeader(http.StatusForbidden)
				return
			}
			serveData(writer, request)
		}),
	} {
		tree, err := openURLs(t, "URL/a", Options{}, handler)
		if actual := runImport(t, tree, err); actual != "a=data" {
			t.Errorf("%s: result=%q, expected a=data", name, actual)
		}
	}
}

func TestBytesOfAnotherVersionAreNotCached(t *testing.T) {
	var isReplicaStale atomic.Bool
	isReplicaStale.Store(true)
	options := Options{CacheDirectory: t.TempDir()}
	tree, err := openURLs(t, "URL/a", options, func(writer http.ResponseWriter, request *http.Request) {
		if isReplicaStale.Load() && request.Header.Get("Range") == "" {
			serveText(oldTime.Add(-time.Hour), "DATA")(writer, request)
			return
		}
		serveText(oldTime, "data")(writer, request)
	})
	require.NoError(t, err)
	_, err = tree.Scan(t.Context())
	require.NoError(t, err)
	isReplicaStale.Store(false)
	checkResult(t, tree, tree.CheckUnchanged(t.Context()), `"a" changed`)
	list := writeTree(t, map[string]string{"list": getFirstFile(tree).Import.Location}) + "/list"
	require.NoError(t, tree.Close())
	tree, err = OpenURLList(t.Context(), list, options)
	if actual := runImport(t, tree, err); actual != "a=data" {
		t.Errorf("result=%q, expected a=data", actual)
	}
}

func TestFileWithoutATimeHasThatOfTheImport(t *testing.T) {
	start := time.Now().Truncate(time.Second)
	tree, err := openURLs(t, "URL/a", Options{}, serveText(time.Time{}, "data"))
	require.NoError(t, err)
	if actual := getFirstFile(tree).GetModifiedTime(); actual.Before(start) {
		t.Errorf("modifiedTime=%v, expected at least %v", actual, start)
	}
	require.NoError(t, tree.Close())
}

func TestKnownIssueErrorDocumentWithAFittingTypeIsImported(t *testing.T) {
	const document = `{"error": "sign in"}`
	tree, err := openURLs(t, "URL/a.json", Options{}, func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		serveText(oldTime, document)(writer, request)
	})
	actual := runImport(t, tree, err)
	knownissue.ExpectFailure(t, actual != "a.json="+document, "result=%q", actual)
}

func TestEmptyAnswerToARangeIsNotTakenForTheFile(t *testing.T) {
	tree, err := openURLs(t, "URL/a.csv", Options{}, func(writer http.ResponseWriter, request *http.Request) {
		if writer.Header().Set("ETag", `"1"`); request.Header.Get("Range") == "" {
			serveText(oldTime, "data")(writer, request)
		}
	})
	require.Equal(t, "import", runImport(t, tree, err), "a.csv=data")
}

func TestURLAsAnExcludeIsRefused(t *testing.T) {
	_, err := openURLs(t, "URL/private.csv", Options{Filter: Filter{Patterns: []string{"http://user:secret@127.0.0.1/private.csv"}}}, serveText(oldTime, "data"))
	if !errors.Is(err, ErrIneffectiveExclude) || strings.Contains(err.Error(), "secret") {
		t.Errorf("OpenURLList = %v, expected ErrIneffectiveExclude without the password", err)
	}
}
