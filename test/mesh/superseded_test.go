package mesh

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

func TestASupersededServerReturnsOnceTheOtherProcessStops(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4, ServerCount: 5})
	original, spare := mesh.selectServers(2)[0], mesh.selectServers(1)[0]
	mesh.require(errors.Join(os.WriteFile(spare.KeyFile, mesh.State().Topology.DeriveKey(original.Name).EncodePEM(), 0o600), mesh.Wipe(spare.Name)))
	mesh.require(testnet.WaitUntil(mesh.newContext(), func() error {
		_, err := testnet.Fetch(t.Context(), original.AdminURL+"/readyz")
		if err == nil || !strings.Contains(err.Error(), "newer process") {
			return errors.Join(fmt.Errorf("%s has not noticed the newer process", original.Name), err)
		}
		return nil
	}))
	mesh.require(mesh.Kill(spare.Name))
	mesh.require(testnet.WaitUntilReady(mesh.newContext(), []testnet.Server{original}))
	mesh.waitForState([]testnet.Server{original}, testnet.StateVerified)
}
