package mesh

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

func TestFullServersStoreARelayedUploadThatFits(t *testing.T) {
	const storedBytes, fileCount = 12_000_000, 40
	mesh := startMesh(t, testnet.Topology{OperatorCount: 7, ShardBits: 3})
	large := mesh.publishAndWait("data", 1, dataset.FixedSize(storedBytes))[0]
	// With under a twentieth available, each server is full, and has space for all files below.
	mesh.restartWithStorage(mesh.State().Servers, func(_ testnet.Server, storage *config.Storage) { storage.Quota = storedBytes * 1.05 })
	servers := mesh.State().Servers
	mesh.waitForState(servers, testnet.StateVerified)
	mesh.waitForCopies(servers, mesh.publish("pushed", 1, dataset.FixedSize(2000)))

	// A second path of the large file makes the batch a relayed one, and needs no space.
	sourceDirectory := filepath.Join(mesh.Directory(), "source")
	mesh.require(os.Mkdir(filepath.Join(sourceDirectory, "relayed"), 0o700))
	mesh.require(os.Link(filepath.Join(sourceDirectory, large.Path), filepath.Join(sourceDirectory, "relayed", "large")))
	mesh.waitForCopies(servers, mesh.publish("relayed", fileCount, dataset.FixedSize(2000)))
}
