package catalog

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// The servers of apitest report each other as verified, and sign no attestation.
func TestClientListsNoMirrorOnUnsignedHints(t *testing.T) {
	mesh := apitest.Start(t, 4)
	mesh.Publish(map[string][]byte{"file": []byte("data")})
	archive, err := client.Open(mesh.ArchiveFile, client.Options{})
	require.NoError(t, err)
	defer func() { _ = archive.Close() }()
	catalog := newTestClient(t, archive)
	file, err := catalog.Resolve(t.Context(), lookup.Reference{Path: "file", Epoch: lookup.LatestEpoch})
	require.NoError(t, err)
	if actual, err := catalog.Mirrors(t.Context(), file); err != nil || len(actual) != 0 {
		t.Errorf("Mirrors = %v, %v; expected none", actual, err)
	}
}
