package mesh

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

func TestReaderSeesStatesAndHoldersAndExcludesCheat(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 7})
	files := mesh.publishAndWait("data", 20, dataset.MixedSizes)
	servers := mesh.State().Servers
	honest, cheat := servers[1], servers[6]
	mesh.require(testnet.WaitUntil(mesh.newContext(), func() error {
		var holders protocol.HoldersReport
		var verified protocol.ServersReport
		err := errors.Join(json.Unmarshal(mesh.run("holders", files[0].Path, "--json"), &holders),
			json.Unmarshal(mesh.run("servers", "--state", "verified", "--json"), &verified))
		if err == nil && (holders.OperatorCount != 7 || len(verified.Servers) != 7) {
			return fmt.Errorf("operatorCount=%d verifiedCount=%d, expected 7 and 7", holders.OperatorCount, len(verified.Servers))
		}
		return err
	}))
	for _, name := range []string{honest.Name, honest.ID.String()[:16], honest.PublicURL} {
		if output := mesh.run("audit", name, "--directory", "data"); !bytes.Contains(output, []byte("passed: 64 of 64")) {
			t.Errorf("audit %s printed %q, expected a pass of 64 samples", name, output)
		}
	}
	mesh.requireExitCode(3, "give an ID", "audit", "unknown-server")
	mesh.requireExitCode(3, "absent", "holders", "data/absent")
	mesh.requireExitCode(2, "sampleCount=10001", "audit", honest.Name, "--samples", "10001")

	// The partition hides the cheat from its auditors, so only the reader can obtain evidence.
	mesh.require(mesh.Partition(cheat.Name))
	mesh.waitForStateOn(servers[:6], cheat, testnet.StateUnverified)
	mesh.require(mesh.SetByzantine("wrong-bytes", cheat.Name))
	evidencePath := filepath.Join(t.TempDir(), "evidence.json")
	mesh.require(testnet.WaitUntil(mesh.newContext(), func() error {
		_, auditErr := mesh.RunProduct(mesh.newContext(), "audit", cheat.Name, "-o", evidencePath)
		if _, err := os.Stat(evidencePath); err != nil {
			return errors.Join(err, auditErr)
		}
		return nil
	}))
	mesh.waitForStateOn(servers[:6], cheat, testnet.StateExcluded)
	if output := mesh.run("evidence", "verify", evidencePath); !bytes.Contains(output, []byte("(invalid-proof) against server "+cheat.ID.String())) {
		t.Errorf("evidence verify printed %q, expected an invalid proof of %s", output, cheat.Name)
	}
	mesh.run("evidence", "submit", evidencePath)
	mesh.requireExitCode(6, "excluded", "audit", cheat.Name)
	if output := mesh.run("servers"); !bytes.Contains(output, []byte("evidence: It signed")) {
		t.Errorf("servers printed %q, expected the reason for the exclusion", output)
	}
	mesh.requireExitCode(6, "it is for archive", "evidence", "verify", "../../testdata/vectors/evidence/valid-root.json")
	mesh.require(mesh.Kill(honest.Name))
	mesh.requireExitCode(5, "did not pass", "audit", honest.Name)
}

func (m *testMesh) waitForStateOn(observers []testnet.Server, subject testnet.Server, expectedState string) {
	m.t.Helper()
	m.require(testnet.WaitForState(m.newContext(), observers, []testnet.Server{subject}, expectedState))
}
