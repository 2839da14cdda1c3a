package mesh

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

func TestServerThatOutsourcesItsStorageLosesItsHolderCredit(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 8})
	files := mesh.publishAndWait("data", 300, drawSmallOrLarge)
	mesh.require(mesh.SetByzantine("outsource", mesh.selectNames(7)...))
	cheats := mesh.selectServers(7)
	// Auditors give this cause only to a server that passes their challenges and public reads.
	mesh.requireCause(cheats, "outsourcing")
	mesh.requireNoCreditWithoutCopy(cheats, files)
	mesh.requireLastingDistrust(cheats, files)
}
