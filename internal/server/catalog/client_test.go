package catalog

import (
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestGatewayNamesTheEpochReasonAndHashOfARetiredFile(t *testing.T) {
	file := client.File{Path: "file", BLAKE3: client.Hash{1}, RetiredEpoch: 7, Reason: "two\nlines"}
	actual, expected := translateError(&client.RetiredError{File: file}), `epoch=7: reason="two\nlines", blake3:`+file.BLAKE3.String()
	if !errors.Is(actual, lookup.ErrRetired) || !strings.HasSuffix(actual.Error(), expected) {
		t.Errorf("translateError = %v, expected ErrRetired with the suffix %q", actual, expected)
	}
}

func openClientCatalog(t *testing.T, mesh *apitest.Mesh) *Client {
	archive, err := client.Open(mesh.ArchiveFile, client.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { _ = archive.Close() })
	return newTestClient(t, archive)
}

func TestConfirmationDuringALookupUnmarksNoReplacedVersion(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 1)
	oldEpoch := mesh.Publish(map[string][]byte{"file": []byte("old")})
	catalog, server := openClientCatalog(t, mesh), mesh.Servers[0]
	server.IsIsolated.Store(true)
	if _, isConfirmed, err := catalog.ConfirmEpoch(t.Context(), lookup.LatestEpoch); isConfirmed || err != nil {
		t.Fatalf("isConfirmed=%t error=%v on an isolated server", isConfirmed, err)
	}
	var isReplaced atomic.Bool
	server.SetFault(apitest.RewriteBody(func(_ *http.Request, body []byte) []byte {
		if !isReplaced.Swap(true) {
			mesh.Publish(map[string][]byte{"file": []byte("new")})
			server.IsIsolated.Store(false)
			_, _, _ = catalog.ConfirmEpoch(t.Context(), lookup.LatestEpoch)
		}
		return body
	}))
	file, err := catalog.Resolve(t.Context(), byPath("file", lookup.LatestEpoch))
	if err != nil || (file.AddedEpoch == oldEpoch && !file.IsUnconfirmed && !catalog.client.Epoch().IsUnconfirmed) {
		t.Errorf("addedEpoch=%d error=%v, expected the new version or a mark", file.AddedEpoch, err)
	}
}

func TestGatewayThatReadsNoBytesLearnsFurtherServers(t *testing.T) {
	t.Parallel()
	for _, isListing := range []bool{true, false} {
		mesh := apitest.Start(t, 2)
		epoch := mesh.Publish(map[string][]byte{"file": []byte("data")})
		archive, err := trustfile.Load(mesh.ArchiveFile)
		archive.ServerURLs, archive.ServerRegions = []string{mesh.Servers[0].URL}, nil
		require.NoError(t, errors.Join(err, archive.Save(mesh.ArchiveFile)))
		var isAsked, hasSentMap atomic.Bool
		mesh.Servers[1].SetFault(apitest.RewriteBody(func(_ *http.Request, body []byte) []byte { isAsked.Store(true); return body }))
		// A query needs one answer, so only a slow seed makes the gateway ask a second server.
		mesh.Servers[0].SetFault(apitest.RewriteBody(func(_ *http.Request, body []byte) []byte {
			if answer, err := protocol.ParseAnswer(body); err == nil && len(answer.HolderMap) > 0 {
				hasSentMap.Store(true)
			} else if hasSentMap.Load() {
				time.Sleep(time.Second)
			}
			return body
		}))
		catalog := openClientCatalog(t, mesh)
		for deadline := time.Now().Add(time.Minute); !isAsked.Load(); time.Sleep(10 * time.Millisecond) {
			if isListing {
				err = catalog.List(t.Context(), lookup.ListQuery{Epoch: epoch}, func(lookup.ListEntry) error { return nil })
			} else {
				_, err = catalog.Resolve(t.Context(), byPath("file", lookup.LatestEpoch))
			}
			if _, refreshErr := catalog.RefreshEpoch(t.Context()); time.Now().After(deadline) {
				t.Fatalf("isListing=%t: the gateway asks only its seed; error=%v", isListing, errors.Join(err, refreshErr))
			}
		}
	}
}

func newTestClient(t *testing.T, archive *client.Client) *Client {
	cache, err := client.NewCache(archive, client.CacheOptions{})
	require.NoError(t, err)
	return NewClient(archive, cache)
}
