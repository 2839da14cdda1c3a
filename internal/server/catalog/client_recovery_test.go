package catalog_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/catalog"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestDatesOfALostHistoryValidateNothing(t *testing.T) {
	t.Parallel()
	mesh, backup := apitest.Start(t, 1), apitest.Start(t, 1)
	startGateway := func() (*client.Client, *gatewaytest.Server) {
		archive, err := client.Open(mesh.ArchiveFile, client.Options{})
		require.NoError(t, err)
		t.Cleanup(func() { _ = archive.Close() })
		cache, err := client.NewCache(archive, client.CacheOptions{})
		require.NoError(t, err)
		return archive, gatewaytest.StartServer(t, catalog.NewClient(archive, cache))
	}
	backup.Publish(map[string][]byte{"kept": {0}, "replaced": {0}})
	for version := range byte(3) {
		mesh.Publish(map[string][]byte{"kept": {version}, "replaced": {version}})
	}
	archive, gateway := startGateway()
	lostDate := gateway.Fetch(http.MethodHead, "/files/kept").Header.Get("Last-Modified")
	gateway.ExpectBody("/files/replaced", []byte{2})
	mesh.RecoverFrom(t, backup)
	epoch := backup.Publish(map[string][]byte{"replaced": {3}})
	for deadline := time.Now().Add(20 * time.Second); archive.Epoch().Number < epoch && time.Now().Before(deadline); {
		_, _ = archive.FindNewestEpoch(t.Context()) // The checks below fail without that epoch.
	}
	require.Equal(t, "status for the date of a lost version", gateway.Fetch(http.MethodGet, "/files/kept", "If-Modified-Since", lostDate).Status, http.StatusOK)
	keptDate := gateway.Fetch(http.MethodHead, "/files/kept").Header.Get("Last-Modified")
	require.Equal(t, "status for the exact date", gateway.Fetch(http.MethodGet, "/files/kept", "If-Modified-Since", keptDate).Status, http.StatusNotModified)
	_, newGateway := startGateway()
	require.Equal(t, "Last-Modified", gateway.Fetch(http.MethodHead, "/files/replaced").Header.Get("Last-Modified"),
		newGateway.Fetch(http.MethodHead, "/files/replaced").Header.Get("Last-Modified"))
}
