package mesh

import (
	"fmt"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

// One audit in 8 reads its sample by path, which names other bytes or none once the version is superseded.
func TestOldVersionsFailNoAuditOfAnHonestServer(t *testing.T) {
	const passSeries, minPassCount = `mirrormesh_audits_total{outcome="pass"}`, 120
	mesh := startMesh(t, testnet.Topology{OperatorCount: 5, ShardBits: 2})
	first, second := map[string][]byte{}, map[string][]byte{}
	for index := range 40 {
		name := fmt.Sprint(index)
		first[name], second[name] = []byte("old "+name), []byte("new")
	}
	mesh.publishVersion(first)
	mesh.publishVersion(second, "--replace")

	ctx, servers := mesh.newContext(), mesh.State().Servers
	initial, err := testnet.SumMetrics(ctx, servers, passSeries)
	mesh.require(err)
	mesh.require(testnet.WaitUntil(ctx, func() error {
		if err := mesh.checkHonestServers(); err != nil {
			return testnet.Fatal(err)
		}
		current, err := testnet.SumMetrics(ctx, servers, passSeries)
		if err == nil && current[0]-initial[0] < minPassCount {
			return fmt.Errorf("passCount=%v, expected at least %d", current[0]-initial[0], minPassCount)
		}
		return err
	}))
}
