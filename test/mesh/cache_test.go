package mesh

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

func TestRetirementDeletesCachedPiecesFromEveryDisk(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 9})
	file := mesh.publishAndWait("data", 1, dataset.FixedSize(2_500_000))[0]
	servers := mesh.State().Servers
	listPieces := func() (paths []string) {
		for _, server := range servers {
			found, _ := filepath.Glob(filepath.Join(server.DataDirectory, "cache", "*"))
			paths = append(paths, found...)
		}
		return paths
	}
	for _, server := range servers {
		mesh.require(checkContent(file, mesh.runCurl("--fail", server.PublicURL+"/files/"+file.Path)))
	}
	if len(listPieces()) == 0 {
		t.Fatal("no server has cached a piece")
	}
	mesh.run("retire", file.Path, "--reason", "withdrawn", "--key", mesh.State().PublisherKey)
	mesh.require(testnet.WaitUntil(mesh.newContext(), func() error {
		if paths := listPieces(); len(paths) > 0 {
			return fmt.Errorf("pieces=%q remain", paths)
		}
		return nil
	}))
}
