package mesh

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testprogram"
)

func TestS3ClientsListAndReadTheArchive(t *testing.T) {
	python := testprogram.FindInEnvironment(t, "python")
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4})
	source := mesh.writeTree(buildAwkwardTree(t))
	runClient(t, "testdata", python, "s3_clients.py", "write", source)
	mesh.run("publish", source, "--as", "tree", "--key", mesh.State().PublisherKey)
	mesh.run("publish", mesh.writeTree(map[string][]byte{"kept": {1}, "retired": {2}}), "--as", "chunks", "--key", mesh.State().PublisherKey)
	mesh.run("retire", "chunks/retired", "--reason", "test", "--yes", "--key", mesh.State().PublisherKey)
	server := mesh.State().Servers[0]
	gatewayURL := mesh.startGateway(server)
	mesh.runCurl("--fail", server.PublicURL+"/files/tree/empty")
	var published struct{ Epoch uint64 }
	mesh.require(json.Unmarshal(mesh.runCurl(server.PublicURL+"/v1/epoch"), &published))

	endpoints := map[string]string{
		"server":                server.PublicURL,
		"gateway":               gatewayURL,
		"pinned stable address": fmt.Sprint(mesh.startGateway(server, "--redirect"), "/epochs/", published.Epoch),
	}
	for name, endpoint := range endpoints {
		t.Run("Python from the "+name, func(t *testing.T) {
			runClient(t, "testdata", python, "s3_clients.py", "check", source, endpoint)
		})
		t.Run("rclone from the "+name, func(t *testing.T) {
			directory := runClient(t, t.TempDir(), findManualCommand(t, "Copy or update a tree with rclone", endpoint)...)
			if err := dataset.CompareTrees(source, filepath.Join(directory, "tree")); err != nil {
				t.Error(err)
			}
		})
	}
}
