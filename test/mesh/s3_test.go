package mesh

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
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
	mesh.run("publish", mesh.writeTree(map[string][]byte{"part/a": {3}}), "--as", "withdrawn", "--key", mesh.State().PublisherKey)
	mesh.run("retire", "-r", "withdrawn", "--reason", "personal data", "--yes", "--key", mesh.State().PublisherKey)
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
		t.Run("retired directory on the "+name, func(t *testing.T) {
			for _, target := range []string{"withdrawn", "withdrawn/", "withdrawn/part/", "?list-type=2&prefix=withdrawn/"} {
				mesh.requireStatus(http.StatusGone, endpoint+"/files/"+target)
			}
			mesh.requireStatus(http.StatusNotFound, endpoint+"/files/withdraw/")
			for _, task := range []string{"Copy or update a tree with rclone", "Copy or update a tree with wget"} {
				arguments := findManualCommand(t, task, endpoint)
				for index := range arguments {
					arguments[index] = strings.Replace(arguments[index], "files/tree", "files/withdrawn", 1)
				}
				command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
				command.Dir, command.Env = t.TempDir(), testprogram.BuildClientVariables(t)
				if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), "Gone") {
					t.Errorf("%q: error=%v output=%q, expected a failure with Gone", arguments, err, output)
				}
			}
		})
		t.Run("rclone from the "+name, func(t *testing.T) {
			directory := runClient(t, t.TempDir(), findManualCommand(t, "Copy or update a tree with rclone", endpoint)...)
			if err := dataset.CompareTrees(source, filepath.Join(directory, "tree")); err != nil {
				t.Error(err)
			}
		})
	}
}
