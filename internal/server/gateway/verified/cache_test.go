package verified_test

import (
	"bytes"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/blocklist"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/cache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestPlainReadSurvivesAnyFaultOfTheCache(t *testing.T) {
	catalog, data := gatewaytest.NewCatalog(), gatewaytest.GenerateData(3*cache.PieceSize+1)
	holder, server := gatewaytest.StartServer(t, catalog), gatewaytest.StartServer(t, catalog)
	catalog.SetMirrors(holder)
	gatewaytest.Publish(catalog, "f", data, holder)
	server.ExpectBody("/files/f", data)
	paths := server.ListCacheFiles()
	if len(paths) == 0 {
		t.Fatal("no piece was cached")
	}
	for _, path := range paths {
		rotted, _ := os.ReadFile(path)
		rotted[len(rotted)*2/3] ^= 1
		require.NoError(t, os.WriteFile(path, rotted, 0o600))
	}
	server.ExpectBody("/files/f", data)
	for _, unusable := range []cache.Config{{}, {Directory: filepath.Join(t.TempDir(), "absent", "cache"), CapacityBytes: 32 << 20}} {
		gatewaytest.StartServer(t, catalog, func(config *gateway.Config) { config.Cache = unusable }).ExpectBody("/files/f", data)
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
	for status, withdrawFile := range map[int]func(*gatewaytest.Catalog, *gatewaytest.Server){
		http.StatusGone:                       func(catalog *gatewaytest.Catalog, _ *gatewaytest.Server) { catalog.Commit("f", nil) },
		http.StatusUnavailableForLegalReasons: func(_ *gatewaytest.Catalog, server *gatewaytest.Server) { server.Gateway.Reader.SetBlocked(blocked) },
	} {
		catalog, data := gatewaytest.NewCatalog(), gatewaytest.GenerateData(2*cache.PieceSize)
		holder, server := gatewaytest.StartServer(t, catalog), gatewaytest.StartServer(t, catalog)
		catalog.SetMirrors(holder)
		file := lookup.File{Path: "f", Object: gatewaytest.Publish(catalog, "f", data, holder)}
		gatewaytest.Publish(catalog, "kept", data[:10], holder)
		server.ExpectBody("/files/f", data)
		server.ExpectBody("/files/kept", data[:10])
		for _, current := range []*gatewaytest.Server{server, holder} {
			output := callbackWriter(func(int) { withdrawFile(catalog, current) })
			if current.Gateway.Reader.CopyRange(t.Context(), file, content.Span{Length: file.Object.Size}, output) == nil {
				t.Errorf("status=%d: a read that had begun was completed", status)
			}
			current.ExpectStatus("/files/f", status)
			current.ExpectStatus(gatewaytest.FormatSpanTarget(file.Object, cache.FindPiece(file.Object.Size, 0), 1), status)
		}
		server.Gateway.Reader.MaintainCache(t.Context())
		if actual := server.ListCacheFiles(); len(actual) != 1 {
			t.Errorf("status=%d: cacheFiles=%q, expected only that of the other file", status, actual)
		}
	}
}

func TestShortRangesFetchAPieceOnlyOnceItIsPopular(t *testing.T) {
	catalog, data := gatewaytest.NewCatalog(), gatewaytest.GenerateData(cache.PieceSize)
	holder, server := gatewaytest.StartServer(t, catalog), gatewaytest.StartServer(t, catalog)
	catalog.SetMirrors(holder)
	object := gatewaytest.Publish(catalog, "f", data, holder)
	for readCount := range 7 {
		if server.Gateway.Reader.Cache().Contains(object, 0) {
			t.Fatalf("the piece was fetched for readCount=%d of a fifth of it", readCount)
		}
		if actual := server.Fetch("GET", "/files/f", "Range", "bytes=-200000"); !bytes.Equal(actual.Body, data[len(data)-200_000:]) {
			t.Fatalf("status=%d with %d bytes, expected the range", actual.Status, len(actual.Body))
		}
	}
	if !server.Gateway.Reader.Cache().Contains(object, 0) {
		t.Error("the piece is not cached after reads of more than its length")
	}
}

// newerPathCatalog reads paths from a later epoch than hashes, as a mirror does while its ledger is behind.
type newerPathCatalog struct {
	*gatewaytest.Catalog
	newest *gatewaytest.Catalog
}

func (c newerPathCatalog) ResolveLocally(reference lookup.Reference) (lookup.File, uint64, error) {
	if reference.Kind == lookup.ByPath {
		return c.newest.ResolveLocally(reference)
	}
	return c.Catalog.ResolveLocally(reference)
}

func TestEarlierRetirementWithdrawsNoRepublishedFile(t *testing.T) {
	behind := gatewaytest.NewCatalog()
	object := behind.Commit("table.csv", []byte("table"))
	behind.Commit("table.csv", nil)
	newest := gatewaytest.NewCatalog()
	for _, data := range [][]byte{[]byte("table"), nil, []byte("table")} {
		newest.Commit("table.csv", data)
	}
	server := gatewaytest.StartServer(t, newerPathCatalog{behind, newest})
	for addedEpoch, expected := range map[uint64]error{0: lookup.ErrRetired, 1: lookup.ErrRetired, 2: lookup.ErrRetired, 3: nil} {
		if err := server.Gateway.Reader.CheckWithdrawn(lookup.File{Path: "table.csv", Object: object, AddedEpoch: addedEpoch}); !errors.Is(err, expected) {
			t.Errorf("addedEpoch=%d: checkWithdrawn = %v, expected %v", addedEpoch, err, expected)
		}
	}
}
