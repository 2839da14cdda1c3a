package mesh

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

// loseEpochs restores the first two of four voters, recovers the archive, and returns the third with ledgerCount abandoned ledgers.
func (m *testMesh) loseEpochs(ledgerCount int) {
	m.t.Helper()
	servers, operatorKey := m.State().Servers, filepath.Join(m.t.TempDir(), "operator.key")
	m.require(m.Kill(testnet.Names(servers)...))
	m.require(m.Restore(testnet.Names(servers[:2])...))
	m.require(os.WriteFile(operatorKey, m.State().Topology.DeriveKey("operator/"+servers[2].Operator).EncodePEM(), 0o600))
	m.recoverArchive(servers[:2], "--key", operatorKey)
	m.returnVoter(servers[2], ledgerCount)
}

func (m *testMesh) returnVoter(server testnet.Server, ledgerCount int) {
	m.t.Helper()
	m.require(m.Start(server.Name))
	m.require(testnet.WaitUntil(m.newContext(), func() error {
		_, err := m.RunProduct(m.t.Context(), "recover", "accept", "--config", server.ConfigFile)
		if paths, _ := filepath.Glob(filepath.Join(server.DataDirectory, "ledger.abandoned-*")); len(paths) < ledgerCount {
			return fmt.Errorf("%s has paths=%q, expected %d: %w", server.Name, paths, ledgerCount, err)
		}
		return nil
	}))
	m.waitForAbandonedLedgers([]testnet.Server{server}, ledgerCount)
}

// waitForMessage repeats a command that changes nothing until its output or its error has expectedText.
func (m *testMesh) waitForMessage(expectedText string, arguments ...string) {
	m.t.Helper()
	m.require(testnet.WaitUntil(m.newContext(), func() error {
		output, err := m.RunProduct(m.t.Context(), arguments...)
		if message := fmt.Sprint(string(output), err); !strings.Contains(message, expectedText) {
			return fmt.Errorf("message=%q, expected it to contain %q", message, expectedText)
		}
		return nil
	}))
}

// Each of two servers has a lost save, and a retirement that the other lacks. One of them is offline at first.
func TestMergesOfTwoRecoveriesReviveNothingAndBothFinish(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4})
	mesh.hasFormerCheats = true // On the lost history, a server takes the challenges for other files as invalid.
	servers, key := mesh.State().Servers, mesh.State().PublisherKey
	shorter, longer := servers[2], servers[3]
	mesh.require(mesh.Backup(testnet.Names(servers[:2])...))
	mesh.publishVersion(map[string][]byte{"secret": []byte("secret"), "first": []byte("first")})
	mesh.waitForStatus("200", "/files/store/secret")
	mesh.require(testnet.WaitUntil(mesh.newContext(), func() error {
		for _, data := range []string{"secret", "first"} {
			if !shorter.HasObject(content.DescribeBytes([]byte(data)).ID) {
				return fmt.Errorf("%s lacks data=%q", shorter.Name, data)
			}
		}
		return nil
	}))
	mesh.require(mesh.Stop(shorter.Name))
	mesh.run("retire", "store/secret", "--key", key, "--reason", "withdrawn", "--yes")
	mesh.loseEpochs(1)
	merge := func(server testnet.Server, flags ...string) []string {
		return append([]string{"recover", "merge", "--key", key, "--overwrite", "/", "--config", server.ConfigFile}, flags...)
	}
	mesh.requireExitCode(5, fmt.Sprintf("%q", longer.Name), merge(shorter)...)

	mesh.publishVersion(map[string][]byte{"other": []byte("other"), "second": []byte("second")}, "--keep-extra")
	mesh.run("retire", "store/other", "--key", key, "--reason", "withdrawn", "--yes")
	mesh.loseEpochs(2)
	mesh.returnVoter(longer, 1)
	for _, server := range servers[2:] {
		mesh.waitForMessage("has a lost history", merge(server, "--dry-run")...)
	}
	mesh.requireExitCode(1, "has a lost history", merge(longer)...)
	mesh.waitForMessage("Nothing was changed", merge(shorter, "--dry-run")...)
	mesh.requireText(mesh.run(merge(shorter)...), "not saved store/secret")
	mesh.run(merge(longer)...)
	mesh.waitForAbandonedLedgers(servers[2:], 0)
	mesh.requireExitCode(3, "not found", "get", "store/secret", "-o", "-")
	for _, name := range []string{"first", "second"} {
		mesh.requireText(mesh.run("get", "store/"+name, "-o", "-"), name)
	}
}

func TestMergeCallsNoFileMissingWhileADiskIsOffline(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4})
	mesh.hasFormerCheats = true // On the lost history, a server takes the challenges for other files as invalid.
	servers, disk := mesh.State().Servers, filepath.Join(t.TempDir(), "disk")
	holder := servers[2]
	mesh.run("disk", "add", disk, "--force", "--config", holder.ConfigFile)
	mesh.run("disk", "drain", holder.DataDirectory, "--config", holder.ConfigFile)
	mesh.require(mesh.Stop(servers[3].Name))
	// The backups must contain the last epoch of the stopped server, or it halts on a lost history. Three voters certify this save.
	mesh.run("publish", mesh.writeTree(map[string][]byte{"file": {1}}), "--as", "kept", "--key", mesh.State().PublisherKey)
	mesh.require(mesh.Backup(testnet.Names(servers[:2])...))
	mesh.publishVersion(map[string][]byte{"lost": []byte("lost")})
	mesh.loseEpochs(1)
	mesh.require(mesh.Start(servers[3].Name))
	mesh.require(os.Rename(disk, disk+".unmounted"))
	merge := []string{"recover", "merge", "--key", mesh.State().PublisherKey, "--config", holder.ConfigFile, "--skip-missing"}
	mesh.waitForMessage("may be on an offline disk", append(merge, "--dry-run")...)
	mesh.requireExitCode(5, "may be on an offline disk", merge...)

	mesh.require(os.Rename(disk+".unmounted", disk))
	mesh.waitForMessage("store/lost\nNothing was changed", append(merge, "--dry-run")...)
	mesh.requireText(mesh.run(merge...), "1 saved")
}
