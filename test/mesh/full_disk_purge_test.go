package mesh

import (
	"runtime"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

func TestKnownIssueFullDiskKeepsPurgedBytes(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("FillDisk needs Linux")
	}
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4})
	purged, state := mesh.publishAndWait("purged", 1, dataset.FixedSize(1000))[0], mesh.State()
	mesh.files = nil
	full := state.Servers[3]
	mesh.require(mesh.FillDisk(full.Name))
	mesh.run("retire", purged.Path, "--key", state.PublisherKey, "--reason", "personal data", "--yes")
	mesh.run("admin", "purge", purged.Path, "--key", state.AdminKey, "--yes")
	time.Sleep(2 * mesh.policy.AttestationInterval) // A minute under the default policy.
	knownissue.ExpectFailure(t, !full.HasObject(purged.ID), "%s stores the purged object", full.Name)
}
