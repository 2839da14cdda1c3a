package catalog_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/catalog"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func startGateway(t *testing.T, mesh *apitest.Mesh) (*client.Client, *gatewaytest.Server) {
	archive, err := client.Open(mesh.ArchiveFile, client.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { _ = archive.Close() })
	cache, err := client.NewCache(archive, client.CacheOptions{})
	require.NoError(t, err)
	return archive, gatewaytest.StartServer(t, catalog.NewClient(archive, cache))
}

func waitForEpoch(t *testing.T, archive *client.Client, epoch uint64) {
	for deadline := time.Now().Add(20 * time.Second); archive.Epoch().Number < epoch; {
		if _, err := archive.FindNewestEpoch(t.Context()); time.Now().After(deadline) {
			t.Fatalf("epoch=%d err=%v, expected %d", archive.Epoch().Number, err, epoch)
		}
	}
}

func TestDatesOfALostHistoryValidateNothing(t *testing.T) {
	t.Parallel()
	mesh, backup := apitest.Start(t, 1), apitest.Start(t, 1)
	backup.Publish(map[string][]byte{"kept": {0}, "replaced": {0}})
	for version := range byte(3) {
		mesh.Publish(map[string][]byte{"kept": {version}, "replaced": {version}})
	}
	archive, gateway := startGateway(t, mesh)
	lostDate := gateway.Fetch(http.MethodHead, "/files/kept").Header.Get("Last-Modified")
	gateway.ExpectBody("/files/replaced", []byte{2})
	mesh.RecoverFrom(t, backup)
	epoch := backup.Publish(map[string][]byte{"replaced": {3}})
	waitForEpoch(t, archive, epoch)
	require.Equal(t, "status for the date of a lost version", gateway.Fetch(http.MethodGet, "/files/kept", "If-Modified-Since", lostDate).Status, http.StatusOK)
	keptDate := gateway.Fetch(http.MethodHead, "/files/kept").Header.Get("Last-Modified")
	require.Equal(t, "status for the exact date", gateway.Fetch(http.MethodGet, "/files/kept", "If-Modified-Since", keptDate).Status, http.StatusNotModified)
	_, newGateway := startGateway(t, mesh)
	require.Equal(t, "Last-Modified", gateway.Fetch(http.MethodHead, "/files/replaced").Header.Get("Last-Modified"),
		newGateway.Fetch(http.MethodHead, "/files/replaced").Header.Get("Last-Modified"))
}

func TestKnownIssueRequestsWithoutAnEntityTagContinueALostVersion(t *testing.T) {
	t.Parallel()
	mesh, backup := apitest.Start(t, 1), apitest.Start(t, 1)
	mesh.Publish(map[string][]byte{"file": []byte("lost")})
	archive, gateway := startGateway(t, mesh)
	lostDate := gateway.Fetch(http.MethodHead, "/files/file").Header.Get("Last-Modified")
	mesh.RecoverFrom(t, backup)
	waitForEpoch(t, archive, backup.Publish(map[string][]byte{"file": []byte("other")})) // It has the same modification time.
	updateStatus := gateway.Fetch(http.MethodGet, "/files/file", "If-Modified-Since", lostDate).Status
	resumeStatus := gateway.Fetch(http.MethodGet, "/files/file", "User-Agent", "curl/8", "Range", "bytes=2-").Status
	knownissue.ExpectFailure(t, updateStatus == http.StatusOK && resumeStatus == http.StatusPreconditionFailed,
		"updateStatus=%d resumeStatus=%d for a copy of a lost version", updateStatus, resumeStatus)
}
