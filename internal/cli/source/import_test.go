package source

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/remote"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

var oldTime = time.Date(2020, time.January, 1, 0, 0, 0, 0, time.UTC)

// openURLs imports list, in which URL stands for a server with handler.
func openURLs(t *testing.T, list string, options Options, handler http.HandlerFunc) (*Tree, error) {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	directory := writeTree(t, map[string]string{"list": strings.ReplaceAll(list, "URL", server.URL)})
	return OpenURLList(t.Context(), filepath.Join(directory, "list"), options)
}

func serveText(modified time.Time, text string) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		http.ServeContent(writer, request, "", modified, strings.NewReader(text))
	}
}

func serveWeakTag(text string) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("ETag", `W/"`+text+`"`)
		serveText(oldTime, text)(writer, request)
	}
}

// serveRedirected serves text at a path of its own.
func serveRedirected(text string) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/"+text {
			http.Redirect(writer, request, "/"+text, http.StatusFound)
			return
		}
		serveText(oldTime, text)(writer, request)
	}
}

func generateText(size int) string {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return string(data)
}

func readImported(t *testing.T, tree *Tree) (string, error) {
	reader, err := tree.OpenUnchanged(t.Context(), getFirstFile(tree))
	require.NoError(t, err)
	defer func() { require.NoError(t, reader.Close()) }()
	if remoteReader, ok := reader.(*remote.Reader); ok && tree.options.TemporaryBytes == 0 {
		remoteReader.Prefetch()
	}
	data, err := io.ReadAll(reader)
	return string(data), err
}

func TestURLList(t *testing.T) {
	for list, expectedError := range map[string]string{
		"\ufeff# note\r\n URL/d/a%20b?x=1 \r\n\r\nURL/?id=2\t./c\t\r\nURL/d/a%20b?x=1\n\"URL/?id=2\"\t\"c\"\nURL/.git/HEAD\nURL/x.tmp": "",
		"URL/a\nURL/a?b": "line 2: an earlier line", "URL/d/": "names no file", "URL/a b": "a space in a URL", "file:///a": "starts with http",
		"URL/a\t../b": `".." segment`, "URL/a//b": `".." segment`, "URL/a\tb\tc": "two columns", "URL/absent?secret": `"absent": the server answered status=404`,
	} {
		tree, err := openURLs(t, list, Options{Filter: Filter{Patterns: []string{"*.tmp"}}}, func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/absent" {
				http.NotFound(writer, request)
			}
		})
		if actual := checkResult(t, tree, err, expectedError); err == nil && !slices.Equal(actual, []string{"c", "d/a b"}) {
			t.Errorf("names=%q, expected c and d/a b", actual)
		}
	}
}

func FuzzParseURLLine(f *testing.F) {
	f.Add("https://user:secret@host/a%20b?c\t./d")
	f.Fuzz(func(t *testing.T, line string) {
		if location, _, err := parseURLLine(line); err == nil && !strings.HasPrefix(strings.ToLower(location), "http") {
			t.Errorf("parseURLLine(%q) accepted location=%q", line, location)
		}
	})
}

// brokenWriter ends its response after limit bytes.
type brokenWriter struct {
	http.ResponseWriter
	limit int
}

func (w *brokenWriter) Write(data []byte) (int, error) {
	if w.limit -= len(data); w.limit < 0 {
		panic(http.ErrAbortHandler)
	}
	return w.ResponseWriter.Write(data)
}

func TestImportFindsTheHashesAndKeysWithAnyServerAndSpace(t *testing.T) {
	text := encodeZip(t, fstest.MapFS{"data": {Data: []byte(generateText(2 << 20))}, "key": {Data: []byte(testKey)}})
	for name, handler := range map[string]http.HandlerFunc{
		"ranges":                     serveText(oldTime, text),
		"no ranges, size or version": func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, text) },
		"broken responses": func(writer http.ResponseWriter, request *http.Request) {
			serveText(oldTime, text)(&brokenWriter{writer, 3 << 19}, request)
		},
	} {
		for _, temporaryBytes := range []int64{0, 5 << 20, 1 << 30} { // The file is streamed, scanned from a copy, and kept.
			t.Run(fmt.Sprint(name, temporaryBytes), func(t *testing.T) {
				t.Parallel()
				tree, err := openURLs(t, "URL/a\nURL/b", Options{TemporaryBytes: temporaryBytes}, handler)
				require.NoError(t, err)
				keys, err := tree.Scan(t.Context())
				require.NoError(t, err)
				actual, err := readImported(t, tree)
				file := getFirstFile(tree)
				require.NoError(t, err, tree.CheckUnchanged(t.Context()), tree.Close())
				if len(keys) != 2 || actual != text || file.BLAKE3 != content.DescribeBytes([]byte(text)).ID || file.Import.HasCopy != (temporaryBytes == 1<<30) {
					t.Errorf("keyCount=%d, byteCount=%d, import=%+v; expected 2 keys, and the bytes and hash of the file", len(keys), len(actual), file.Import)
				}
			})
		}
	}
}

func TestFailedRangeOfAZipFileFailsTheSearch(t *testing.T) {
	tree, err := openURLs(t, "URL/a", Options{}, func(writer http.ResponseWriter, request *http.Request) {
		if byteRange := request.Header.Get("Range"); byteRange != "" && byteRange != "bytes=0-0" {
			writer.WriteHeader(http.StatusForbidden)
			return
		}
		serveText(oldTime, generateText(blockBytes))(writer, request)
	})
	require.NoError(t, err)
	_, err = tree.Scan(t.Context())
	checkResult(t, tree, err, "status=403")
	require.NoError(t, tree.Close())
}

func TestObjectThatChangesDuringTheImportIsRefused(t *testing.T) {
	for name, test := range map[string]struct {
		before, after http.HandlerFunc
		// isReadRefused is false where the size is the same, and the hash must refuse the bytes.
		isReadRefused bool
	}{
		"time":                 {serveText(oldTime, "data"), serveText(oldTime.Add(time.Second), "DATA"), false},
		"size":                 {serveText(oldTime, "data"), serveText(oldTime, "data2"), true},
		"weak tag":             {serveWeakTag("data"), serveWeakTag("DATA"), false},
		"redirect":             {serveRedirected("data"), serveRedirected("DATA"), false},
		"no version":           {serveText(time.Time{}, "data"), serveText(time.Time{}, "DATA"), false},
		"time that is not old": {serveText(oldTime.AddDate(500, 0, 0), "data"), serveText(oldTime.AddDate(500, 0, 0), "DATA"), false},
	} {
		var handler atomic.Value
		handler.Store(test.before)
		tree, err := openURLs(t, "URL/a", Options{CacheDirectory: t.TempDir()}, func(writer http.ResponseWriter, request *http.Request) {
			handler.Load().(http.HandlerFunc)(writer, request)
		})
		require.NoError(t, err)
		_, err = tree.Scan(t.Context())
		require.NoError(t, err, tree.CheckUnchanged(t.Context()))
		handler.Store(test.after)
		if _, err := readImported(t, tree); (err != nil) != test.isReadRefused {
			t.Errorf("%s: read error=%v, expected isReadRefused=%t", name, err, test.isReadRefused)
		}
		checkResult(t, tree, tree.CheckUnchanged(t.Context()), `"a" changed`)
		require.NoError(t, tree.Close())
		earlier := getFirstFile(tree)
		tree, err = OpenURLList(t.Context(), filepath.Join(writeTree(t, map[string]string{"list": earlier.Import.Location}), "list"), tree.options)
		require.NoError(t, err)
		_, err = tree.Scan(t.Context())
		if require.NoError(t, err, tree.Close()); getFirstFile(tree).BLAKE3 == earlier.BLAKE3 {
			t.Errorf("%s: the next import has the hash from before the change", name)
		}
	}
}

func TestKeptCopiesStayWithinHalfOfTheTemporarySpace(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	tree, err := openURLs(t, "URL/a\nURL/b\nURL/c", Options{TemporaryBytes: 20}, serveText(oldTime, "data"))
	require.NoError(t, err)
	_, err = tree.Scan(t.Context())
	require.NoError(t, err)
	kept, err := tree.origin.(*remoteOrigin).space.getKept()
	require.NoError(t, err)
	info, err := kept.Stat()
	require.NoError(t, err, tree.Close())
	if info.Size() != 8 {
		t.Errorf("keptBytes=%d, expected two files of 4", info.Size())
	}
}
