package bridge

import (
	"io"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/caselessfs"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestSaveRefusesNamesThatTheFileSystemEquates(t *testing.T) {
	mesh := apitest.Start(t, 1)
	epoch := mesh.Publish(map[string][]byte{"survey/README": {1}, "survey/readme": {2}})
	archive, err := client.Open(mesh.ArchiveFile, client.Options{})
	require.NoError(t, err)
	defer func() { require.NoError(t, archive.Close()) }()
	for directory, isRefused := range map[string]bool{t.TempDir(): false, caselessfs.Mount(t): true} {
		for _, r := range []request{
			{Epoch: epoch, Path: "survey", Destinations: []string{directory + "/tree"}},
			{Epoch: epoch, Paths: []string{"survey/README", "survey/readme"}, Destinations: []string{directory + "/list/README", directory + "/list/readme"}},
		} {
			err := Server{Archive: archive}.saveFiles(t.Context(), r, io.Discard)
			if (err != nil) != isRefused || (isRefused && !strings.Contains(err.Error(), "does not distinguish")) {
				t.Errorf("destinations=%q: saveFiles = %v, expected isRefused=%t", r.Destinations, err, isRefused)
			}
		}
	}
}
