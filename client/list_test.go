package client_test

import (
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestListingsSpanSeveralAnswersAndEpochs(t *testing.T) {
	mesh := apitest.Start(t, 1)
	files := map[string][]byte{"before": {1}, "wide/sub/file": {2}, "wide0": {3}}
	for index := range 2500 {
		files[fmt.Sprintf("wide/%05d-%s", index, strings.Repeat("x", 900))] = nil
	}
	mesh.Publish(files)
	// The cache holds no page, so each part depends only on the pages of its own answer.
	reader := openReader(t, mesh, client.Options{CacheBytes: 1})

	var actual []string
	for file, err := range reader.Walk(t.Context(), "", 0) {
		require.NoError(t, err)
		actual = append(actual, file.Path)
		if len(actual) == 1 {
			mesh.Publish(map[string][]byte{"wide/later": {4}})
			mesh.Source.Retire("gone", "wide0")
			if _, err := reader.Refresh(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
	}
	if expected := slices.Sorted(maps.Keys(files)); !slices.Equal(actual, expected) {
		t.Errorf("Walk returned %d paths, expected the %d of its first epoch", len(actual), len(expected))
	}
	children := collectValues(t, reader.List(t.Context(), "wide/", client.ListOptions{}))
	if len(children) != 2502 || children[2500].Name != "later" || children[2501].Name != "sub/" || !children[2501].IsDirectory() {
		t.Errorf("List returned %d children, expected 2500 files, later and sub/", len(children))
	}
	if err := findError(reader.List(t.Context(), "wid", client.ListOptions{})); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("List of a name prefix: err=%v, expected ErrNotFound", err)
	}
	if err := findError(reader.Walk(t.Context(), "", 99)); !errors.Is(err, client.ErrUnknownEpoch) || errors.Is(err, client.ErrNotFound) {
		t.Errorf("Walk of a future epoch: err=%v, expected only ErrUnknownEpoch", err)
	}
}

func TestEmptyArchiveHasEmptyRoot(t *testing.T) {
	reader := openReader(t, apitest.Start(t, 1), client.Options{})
	if actual := collectValues(t, reader.List(t.Context(), "/", client.ListOptions{})); len(actual) != 0 {
		t.Errorf("List = %v, expected nothing", actual)
	}
	_ = checkReadError(t, reader, "file", client.ErrNotFound)
}

func TestDiffReadsOnlyChangedPages(t *testing.T) {
	mesh := apitest.Start(t, 1)
	from := mesh.Publish(generateFiles("tree", 4000))
	const replaced, retired, restored = "tree/001/file-00100", "tree/020/file-02000", "tree/030/file-03000"
	mesh.Publish(map[string][]byte{"added": {1}, "temporary": {2}, replaced: {3}, restored: {4}})
	mesh.Source.Retire("gone", retired, "temporary")
	to := mesh.Publish(map[string][]byte{restored: []byte(restored)})
	mesh.Publish(map[string][]byte{"after": {5}})
	reader := openReader(t, mesh, client.Options{})
	describe := func(from, to uint64) (lines []string) {
		for _, difference := range collectValues(t, reader.Diff(t.Context(), "", from, to)) {
			lines = append(lines, difference.Kind+" "+difference.Path)
		}
		return lines
	}
	if actual, expected := describe(from, to), []string{"added added", "replaced " + replaced, "retired " + retired}; !slices.Equal(actual, expected) {
		t.Errorf("Diff = %q, expected %q", actual, expected)
	}
	if actual, expected := describe(to, from), []string{"deleted added", "replaced " + replaced, "added " + retired}; !slices.Equal(actual, expected) {
		t.Errorf("reverse Diff = %q, expected %q", actual, expected)
	}
	diffBytes := mesh.QueryBytes.Load()
	if actual := len(describe(0, from)); actual != 4000 {
		t.Errorf("Diff from epoch 0 has %d paths, expected 4000", actual)
	}
	if allBytes := mesh.QueryBytes.Load(); diffBytes*4 > allBytes {
		t.Errorf("the diff read %d of the manifest's %d bytes, expected less than a quarter", diffBytes, allBytes)
	}
}

func TestLongListingHasConcurrentPartsAndSurvivesAServerThatOmitsPages(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 2)
	files := generateFiles("tree", 5000)
	mesh.Publish(files)
	mesh.Servers[0].SetFault(rewriteAnswer(func(answer *protocol.Answer) { answer.Pages = answer.Pages[:max(len(answer.Pages)-1, 0)] }))
	// The honest server answers the parts after the first only once two of them are waiting.
	var partCount atomic.Int64
	areConcurrent := make(chan struct{})
	mesh.Servers[1].SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		encoded, _ := base64.RawURLEncoding.DecodeString(path.Base(request.URL.Path))
		if query, err := protocol.ParseQuery(encoded); err == nil && query.Scan != nil && !query.Scan.IsShort {
			if partCount.Add(1) == 2 {
				close(areConcurrent)
			}
			select {
			case <-areConcurrent:
			case <-request.Context().Done():
			}
		}
		honest.ServeHTTP(writer, request)
	})
	reader := openReader(t, mesh, client.Options{ServerURL: mesh.Servers[0].URL})
	for _, err := range reader.Walk(t.Context(), "tree", 0) {
		require.NoError(t, err)
		break
	}
	if actual := mesh.QueryBytes.Load(); actual > 3*protocol.ShortAnswerPageBytes || partCount.Load() > 0 {
		t.Errorf("the first entry took %d bytes and %d further parts, expected one short answer of each server", actual, partCount.Load())
	}
	if actual := listPaths(collectValues(t, reader.Walk(t.Context(), "tree", 0))); !slices.Equal(actual, slices.Sorted(maps.Keys(files))) {
		t.Errorf("Walk returned %d paths, expected %d in order", len(actual), len(files))
	}
}

func TestSubdirectoryThatSpansSeveralPartsIsListedOnce(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 1)
	files := generateFiles("wide/z", 4000)
	for index := range 1200 { // These fill the first answer.
		files[fmt.Sprintf("wide/%05d-%s", index, strings.Repeat("x", 900))] = nil
	}
	mesh.Publish(files)
	children := collectValues(t, openReader(t, mesh, client.Options{}).List(t.Context(), "wide", client.ListOptions{}))
	if len(children) != 1201 || children[1200].Name != "z/" {
		t.Errorf("List returned %d children, expected 1200 files and z/", len(children))
	}
}
