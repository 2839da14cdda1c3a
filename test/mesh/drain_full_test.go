package mesh

import (
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

// Among 4 operators, a save needs 3 receipts. One server is full, so the draining one must sign.
func TestDrainBesideAFullServerStopsNoSave(t *testing.T) {
	const fileSize = 100_000
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4, ShardBits: 3})
	mesh.publishAndWait("data", 3, dataset.FixedSize(fileSize))
	mesh.restartWithStorage(mesh.State().Servers[2:3], func(_ testnet.Server, storage *config.Storage) { storage.Quota = fileSize })
	mesh.waitForState(mesh.State().Servers, testnet.StateVerified)
	mesh.publish("before", 1, dataset.FixedSize(fileSize))
	configFile := mesh.State().Servers[3].ConfigFile
	startBlockedDrain(t, mesh, configFile)
	_, err := mesh.tryPublish(mesh.newContextWithin(2*mesh.policy.PassLifetime), "during", 1, dataset.FixedSize(fileSize))
	mesh.run("drain", "--cancel", "--config", configFile)
	mesh.publish("after", 1, dataset.FixedSize(fileSize))
	if err != nil {
		t.Errorf("publish during the drain: %v", err)
	}
}

// Among 3 operators, a save needs a receipt from each.
func TestDrainOfAWholeOperatorStopsNoSave(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 3, ServerCount: 6, ShardBits: 3})
	mesh.publishAndWait("data", 3, dataset.FixedSize(2000))
	voter := mesh.State().Servers[2]
	draining := mesh.State().Select(func(server testnet.Server) bool { return server.Operator == voter.Operator })
	mesh.requireExitCode(1, "no quorum without its vote", "drain", "--config", draining[0].ConfigFile)
	startBlockedDrain(t, mesh, draining[1].ConfigFile)
	if _, err := mesh.tryPublish(mesh.newContextWithin(2*mesh.policy.PassLifetime), "during", 1, dataset.FixedSize(2000)); err != nil {
		t.Errorf("publish during the drains: %v", err)
	}
}

// startBlockedDrain returns once the drain waits for other operators' receipts.
func startBlockedDrain(t *testing.T, mesh *testMesh, configFile string) {
	t.Helper()
	mesh.require(testnet.WaitUntil(mesh.newContext(), func() error {
		_, err := mesh.RunProduct(mesh.newContextWithin(2*mesh.policy.PassLifetime), "drain", "--config", configFile)
		if err == nil {
			t.Fatal("the drain finished, although a save needs its receipt")
		}
		if strings.Contains(err.Error(), "not draining and not full") {
			return nil
		}
		return err
	}))
}
