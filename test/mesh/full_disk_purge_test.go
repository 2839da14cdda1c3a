package mesh

import (
	"net/http"
	"runtime"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

func TestMirrorWithAFullDiskDeletesPurgedBytes(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("FillDisk needs Linux")
	}
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4})
	files, state := mesh.publishAndWait("purged", 3, dataset.FixedSize(1000)), mesh.State()
	purged, live := files[0], files[1]
	mesh.files = nil
	full := state.Servers[3]
	mesh.require(mesh.FillDisk(full.Name))
	// The ledger's index can show the first epoch that waits for space.
	mesh.run("retire", files[2].Path, "--key", state.PublisherKey, "--reason", "obsolete", "--yes")
	mesh.run("retire", purged.Path, "--key", state.PublisherKey, "--reason", "personal data", "--yes")
	mesh.run("admin", "purge", purged.Path, "--key", state.AdminKey, "--yes")
	mesh.waitForDeletion(purged, func() {})
	if !full.HasObject(live.ID) {
		t.Errorf("%s has deleted the live object", full.Name)
	}
	mesh.requireStatus(http.StatusServiceUnavailable, full.PublicURL+protocol.HoldersRoute+purged.ID.String())
	mesh.requireStatus(http.StatusOK, full.PublicURL+protocol.HoldersRoute+live.ID.String())
}
