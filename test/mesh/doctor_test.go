package mesh

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

// Another server answers at the peer address, as if a router forwarded that port to it. Audits use the links that the server opens.
func TestDoctorFailsAPeerAddressThatNoOtherOperatorReaches(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4, ShardBits: 3})
	servers := mesh.State().Servers
	mesh.require(mesh.Stop(servers[3].Name))
	mesh.editServerConfig(servers[3], func(settings *config.Config) { settings.Peer.Address = servers[2].Listeners.Peer })
	mesh.require(mesh.Start(servers[3].Name))
	for index, expected := range map[int]string{0: `ok\s+reachability`, 3: `failed\s+reachability.*peer port`} {
		mesh.require(testnet.WaitUntil(mesh.newContext(), func() error {
			output, _ := mesh.RunProduct(mesh.newContext(), "doctor", "--config", servers[index].ConfigFile)
			if !regexp.MustCompile(expected).Match(output) {
				return fmt.Errorf("doctor of server %d: output=%q, expected a match of %q", index, output, expected)
			}
			return nil
		}))
	}
}
