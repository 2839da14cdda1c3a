package client_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestArchiveFileListsVerifiedServersFirst(t *testing.T) {
	const lastIndex = trustfile.SuggestedURLCount + 1
	mesh := apitest.Start(t, lastIndex+1)
	mesh.SetStatuses(func(status *audit.ServerStatus) {
		if status.Index != lastIndex {
			status.State = audit.Unverified
		}
	})
	data, err := openReader(t, mesh, client.Options{}).FetchArchiveFile(t.Context())
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "archive.json")
	require.NoError(t, os.WriteFile(path, data, 0o600))
	actual, err := trustfile.Load(path)
	if err != nil || slices.Index(actual.ServerURLs, mesh.Servers[lastIndex].URL) != 0 || len(actual.ServerURLs) != trustfile.SuggestedURLCount {
		t.Errorf("ServerURLs = %q, %v, expected a full list that starts with %s", actual.ServerURLs, err, mesh.Servers[lastIndex].URL)
	}
}
