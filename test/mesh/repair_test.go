package mesh

import (
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

// One holder of a shard misses its newer files. It returns when all the others have stopped answering.
func TestOlderFilesOfALaggingSoleHolderAreRepaired(t *testing.T) {
	const shardBits = 4
	mesh := startMesh(t, testnet.Topology{OperatorCount: 20, ShardBits: shardBits})
	older := mesh.publishAndWait("older", 64, dataset.FixedSize(3000))
	shard, lagging := content.Shard(older[0].ID, shardBits), mesh.selectHolders(older[0])[:1]
	selectShard := func(files []dataset.File) []dataset.File {
		return slices.DeleteFunc(slices.Clone(files), func(file dataset.File) bool { return content.Shard(file.ID, shardBits) != shard })
	}
	mesh.require(mesh.Kill(testnet.Names(lagging)...))
	newer := selectShard(mesh.publish("newer", 200, dataset.FixedSize(3000)))
	silent := mesh.State().Select(func(server testnet.Server) bool {
		return slices.ContainsFunc(newer, func(file dataset.File) bool { return server.HasObject(file.ID) })
	})
	mesh.require(mesh.Pause(testnet.Names(silent)...))
	mesh.require(mesh.Start(testnet.Names(lagging)...))
	mesh.waitForState(silent, testnet.StateUnverified)
	mesh.require(testnet.WaitForHolders(mesh.newContextWithin(repairDeadline), mesh.selectResponsive()[:1], collectIDs(selectShard(older)), mesh.policy.RepairThreshold))

	mesh.require(mesh.Resume(testnet.Names(silent)...))
	mesh.waitForHolders(newer, mesh.policy.HolderCount)
	mesh.requireSavedFiles()
}
