package mesh

import (
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

// Among 4 operators, a save needs 3 receipts. A draining server refuses its own, although another server is full.
func TestKnownIssueDrainBesideAFullServerStopsSaves(t *testing.T) {
	const fileSize = 100_000
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4, ShardBits: 3})
	mesh.publishAndWait("data", 3, dataset.FixedSize(fileSize))
	mesh.restartWithStorage(mesh.State().Servers[2:3], func(_ testnet.Server, storage *config.Storage) { storage.Quota = fileSize })
	mesh.waitForState(mesh.State().Servers, testnet.StateVerified)
	mesh.publish("before", 1, dataset.FixedSize(fileSize))
	configFile := mesh.State().Servers[3].ConfigFile
	mesh.require(testnet.WaitUntil(mesh.newContext(), func() error {
		_, err := mesh.RunProduct(mesh.newContextWithin(2*mesh.policy.PassLifetime), "drain", "--config", configFile)
		if err == nil {
			t.Fatal("the drain finished, although a save needs the receipt of the full server")
		}
		if strings.Contains(err.Error(), "not draining and not full") {
			return nil
		}
		return err
	}))
	_, err := mesh.tryPublish(mesh.newContextWithin(2*mesh.policy.PassLifetime), "during", 1, dataset.FixedSize(fileSize))
	mesh.run("drain", "--cancel", "--config", configFile)
	mesh.publish("after", 1, dataset.FixedSize(fileSize))
	knownissue.ExpectFailure(t, err == nil, "publish during the drain: %v", err)
}
