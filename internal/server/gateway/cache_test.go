package gateway

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/blocklist"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/cache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// startGatedMirror returns another address of holder, which calls beforeResponse for each request.
func startGatedMirror(holder *testServer, beforeResponse func(*http.Request)) download.Mirror {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		beforeResponse(request)
		holder.gateway.ServeHTTP(writer, request)
	}))
	holder.t.Cleanup(server.Close)
	return download.Mirror{ID: signing.GenerateKey().Public(), URL: server.URL, Verified: true}
}

func formatSpanTarget(object content.Object, span content.Span, spreadWidth int) string {
	query := download.ObjectQuery{Object: object, Span: span, SpreadWidth: spreadWidth}
	return string(query.AppendTarget(nil))
}

func encodeSpan(data []byte, span content.Span) []byte {
	tree, _ := content.ComputeTree(data)
	proof, _ := content.AppendProof(nil, bytes.NewReader(tree), int64(len(data)), span)
	return append(proof, data[span.Offset:span.End()]...)
}

func (s *testServer) listCacheFiles() []string {
	paths, _ := filepath.Glob(filepath.Join(s.gateway.config.Cache.Directory, "*"))
	return paths
}

func TestServerWithoutTheObjectFetchesOnlyForASpreadRead(t *testing.T) {
	catalog, data := newFakeCatalog(), generateData(2*cache.PieceSize+12345)
	holder, server := startServer(t, catalog), startServer(t, catalog)
	object := publish(catalog, "f", data, holder)
	released := make(chan struct{})
	catalog.mirrors = []download.Mirror{startGatedMirror(holder, func(request *http.Request) {
		if request.URL.Query().Has("spread") {
			t.Errorf("the fetch %s may loop", request.URL)
		}
		select {
		case <-released:
		case <-request.Context().Done():
		}
	})}
	span := content.AlignSpan(object.Size, cache.PieceSize+100_000, 50_000)
	server.expectStatus(formatSpanTarget(object, span, 0), http.StatusNotFound)

	response, err := (&http.Client{Transport: server.transport, Timeout: time.Minute}).Get(server.URL + formatSpanTarget(object, span, 1))
	close(released)
	if err != nil {
		t.Fatalf("no header before the holder answered: %v", err)
	}
	defer func() { _ = response.Body.Close() }()
	actual, err := io.ReadAll(response.Body)
	if err != nil || !bytes.Equal(actual, encodeSpan(data, span)) || response.Header.Get(download.FetchingHeader) != "1" {
		t.Fatalf("header=%v with %d bytes, %v; expected a fetched span", response.Header, len(actual), err)
	}
	for offset := int64(0); offset < object.Size; offset += cache.PieceSize {
		piece := cache.FindPiece(object.Size, offset)
		server.expectBody(formatSpanTarget(object, piece, 1), encodeSpan(data, piece))
	}

	catalog.setMirrors()
	cached := server.fetch("GET", formatSpanTarget(object, span, 0))
	if !bytes.Equal(cached.body, encodeSpan(data, span)) || cached.header.Get(download.FetchingHeader) != "" || !server.gateway.hasSpan(object, span) {
		t.Errorf("status=%d header=%v, expected the span from the cache", cached.status, cached.header)
	}
	server.expectBody("/files/f", data)
	server.expectStatus(formatSpanTarget(object, content.AlignSpan(object.Size, cache.PieceSize-1, 2), 1), http.StatusNotFound)
}

func TestPlainReadSurvivesAnyFaultOfTheCache(t *testing.T) {
	catalog, data := newFakeCatalog(), generateData(3*cache.PieceSize+1)
	holder, server := startServer(t, catalog), startServer(t, catalog)
	catalog.setMirrors(holder)
	publish(catalog, "f", data, holder)
	server.expectBody("/files/f", data)
	paths := server.listCacheFiles()
	if len(paths) == 0 {
		t.Fatal("no piece was cached")
	}
	for _, path := range paths {
		rotted, _ := os.ReadFile(path)
		rotted[len(rotted)*2/3] ^= 1
		if err := os.WriteFile(path, rotted, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	server.expectBody("/files/f", data)
	for _, unusable := range []cache.Config{{}, {Directory: filepath.Join(t.TempDir(), "absent", "cache"), CapacityBytes: 32 << 20}} {
		startServer(t, catalog, func(config *Config) { config.Cache = unusable }).expectBody("/files/f", data)
	}
}

// callbackWriter discards what is written, after a call with its length.
type callbackWriter func(length int)

func (w callbackWriter) Write(data []byte) (int, error) {
	w(len(data))
	return len(data), nil
}

func TestRetirementAndBlocksEndReadsAndEmptyTheCache(t *testing.T) {
	blocked, _ := blocklist.Parse([]string{"f"})
	for status, withdrawFile := range map[int]func(*fakeCatalog, *testServer){
		http.StatusGone:                       func(catalog *fakeCatalog, _ *testServer) { catalog.commit("f", nil) },
		http.StatusUnavailableForLegalReasons: func(_ *fakeCatalog, server *testServer) { server.gateway.SetBlocked(blocked) },
	} {
		catalog, data := newFakeCatalog(), generateData(2*cache.PieceSize)
		holder, server := startServer(t, catalog), startServer(t, catalog)
		catalog.setMirrors(holder)
		file := File{Path: "f", Object: publish(catalog, "f", data, holder)}
		publish(catalog, "kept", data[:10], holder)
		server.expectBody("/files/f", data)
		server.expectBody("/files/kept", data[:10])
		for _, current := range []*testServer{server, holder} {
			output := callbackWriter(func(int) { withdrawFile(catalog, current) })
			if current.gateway.copyVerified(t.Context(), file, byteRange{0, file.Object.Size}, output) == nil {
				t.Errorf("status=%d: a read that had begun was completed", status)
			}
			current.expectStatus("/files/f", status)
			current.expectStatus(formatSpanTarget(file.Object, cache.FindPiece(file.Object.Size, 0), 1), status)
		}
		server.gateway.maintainCache(t.Context())
		if actual := server.listCacheFiles(); len(actual) != 1 {
			t.Errorf("status=%d: cacheFiles=%q, expected only that of the other file", status, actual)
		}
	}
}

func TestShortRangesFetchAPieceOnlyOnceItIsPopular(t *testing.T) {
	catalog, data := newFakeCatalog(), generateData(cache.PieceSize)
	holder, server := startServer(t, catalog), startServer(t, catalog)
	catalog.setMirrors(holder)
	object := publish(catalog, "f", data, holder)
	for readCount := range 7 {
		if server.gateway.cache.Contains(object, 0) {
			t.Fatalf("the piece was fetched for readCount=%d of a fifth of it", readCount)
		}
		if actual := server.fetch("GET", "/files/f", "Range", "bytes=-200000"); !bytes.Equal(actual.body, data[len(data)-200_000:]) {
			t.Fatalf("status=%d with %d bytes, expected the range", actual.status, len(actual.body))
		}
	}
	if !server.gateway.cache.Contains(object, 0) {
		t.Error("the piece is not cached after reads of more than its length")
	}
}

func TestEarlierRetirementWithdrawsNoRepublishedFile(t *testing.T) {
	behind := newFakeCatalog()
	object := behind.commit("table.csv", []byte("table"))
	behind.commit("table.csv", nil)
	server := startServer(t, behind)
	for addedEpoch, expected := range map[uint64]error{0: ErrRetired, 1: ErrRetired, 2: ErrRetired, 3: nil} {
		if err := server.gateway.checkWithdrawn(File{Path: "table.csv", Object: object, AddedEpoch: addedEpoch}); !errors.Is(err, expected) {
			t.Errorf("addedEpoch=%d: checkWithdrawn = %v, expected %v", addedEpoch, err, expected)
		}
	}
}
