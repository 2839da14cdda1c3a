package mesh

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

func TestPurgeNamesTheBytesThatAnAdoptedTreeKeeps(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4, ShardBits: 3})
	purged := mesh.publishAndWait("data", 2, dataset.FixedSize(2000))[0]
	state, tree := mesh.State(), filepath.Join(mesh.Directory(), "source")
	adopter, adoptedPath := state.Servers[3], filepath.Join(tree, purged.Path)
	mesh.restartWithStorage(state.Servers[3:], func(_ testnet.Server, storage *config.Storage) { storage.AdoptDirectories = []string{tree} })
	mesh.run("retire", purged.Path, "--key", state.PublisherKey, "--reason", "personal data", "--yes")
	mesh.require(testnet.WaitUntil(mesh.newContext(), func() error { // A repeated purge names the server too.
		output := string(mesh.run("admin", "purge", purged.Path, "--key", state.AdminKey, "--yes"))
		if !strings.Contains(output, adopter.Name) || strings.Contains(output, state.Servers[0].Name) {
			return fmt.Errorf("report=%q, expected it to name %s alone", output, adopter.Name)
		}
		return nil
	}))
	mesh.require(testnet.WaitUntil(mesh.newContext(), func() error {
		log, err := os.ReadFile(adopter.LogFile)
		if err == nil && !strings.Contains(string(log), adoptedPath) {
			err = fmt.Errorf("the log does not name %s", adoptedPath)
		}
		return err
	}))
	if output, err := mesh.RunProduct(mesh.newContext(), "doctor", "--config", adopter.ConfigFile); err == nil || !strings.Contains(string(output), adoptedPath) {
		t.Errorf("doctor: output=%q err=%v, expected a failure that names %s", output, err, adoptedPath)
	}
	mesh.require(os.Remove(adoptedPath))
	if output, _ := mesh.RunProduct(mesh.newContext(), "doctor", "--config", adopter.ConfigFile); strings.Contains(string(output), adoptedPath) {
		t.Errorf("doctor names a deleted file: %s", output)
	}
}
