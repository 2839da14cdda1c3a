package mesh

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testnet/dataset"
)

func TestSaveUsesAnOperatorsOtherServerWhenNoOperatorIsLeft(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4, ServerCount: 8})
	// Half of the shards now lack two or more of their four ranked servers, and a save needs three.
	mesh.require(mesh.Kill(mesh.selectNames(1, 3, 5)...))
	tree := map[string][]byte{}
	for index := range 64 {
		tree[fmt.Sprint(index)] = fmt.Append(nil, "file ", index)
	}
	source, outputDirectory := mesh.writeTree(tree), filepath.Join(t.TempDir(), "output")
	mesh.run("publish", source, "--as", "tree", "--key", mesh.State().PublisherKey)
	mesh.run("get", "-r", "tree", "-o", outputDirectory)
	mesh.require(dataset.CompareTrees(source, outputDirectory))
}

func TestPublishRestoresFilesThatEveryHolderHasLost(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4, ServerCount: 4})
	source := mesh.writeTree(map[string][]byte{"small": []byte("small"), "large": bytes.Repeat([]byte("large"), 1<<18)})
	arguments := []string{"publish", source, "--as", "tree", "--key", mesh.State().PublisherKey}
	mesh.run(arguments...)
	names := mesh.selectNames(0, 1, 2, 3)
	mesh.require(mesh.Kill(names...))
	for _, server := range mesh.State().Servers {
		mesh.require(os.RemoveAll(filepath.Join(server.DataDirectory, "objects")))
	}
	mesh.require(mesh.Start(names...))
	outputDirectory := filepath.Join(t.TempDir(), "output")
	mesh.run(arguments...)
	mesh.requireExitCode(5, "unavailable", "get", "-r", "tree", "-o", outputDirectory)
	mesh.run(append(arguments, "--restore")...)
	mesh.run("get", "-r", "tree", "-o", outputDirectory)
	mesh.require(dataset.CompareTrees(source, outputDirectory))
}
