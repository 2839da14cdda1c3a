package client_test

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
)

func TestVersionsListsOneEpochDuringAnUpdate(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 4)
	files := generateFiles("directory", 16_000) // Their pages exceed one answer.
	mesh.Publish(files)
	reader := openReader(t, mesh, client.Options{})
	var lastPath string
	for path := range files {
		lastPath = max(lastPath, path)
	}
	stateCounts := map[client.VersionState]int{}
	for version, err := range reader.Versions(t.Context(), "directory", true) {
		if err == nil && len(stateCounts) == 0 {
			mesh.Publish(map[string][]byte{version.Path: []byte("new"), lastPath: []byte("new")})
			_, err = reader.Refresh(t.Context())
		}
		if err != nil {
			t.Fatal(err)
		}
		stateCounts[version.State]++
	}
	if len(stateCounts) != 1 || stateCounts[client.StateLive] != len(files) {
		t.Errorf("stateCounts=%v, expected only %d live versions", stateCounts, len(files))
	}
}
