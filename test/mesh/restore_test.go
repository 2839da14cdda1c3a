package mesh

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

// restoreWithoutAnchors follows the manual for an archive of which only the backups of servers remain.
func (m *testMesh) restoreWithoutAnchors(servers []testnet.Server) {
	m.t.Helper()
	m.require(m.Kill(testnet.Names(m.State().Servers)...))
	for _, server := range servers {
		m.require(os.RemoveAll(getAnchorDirectory(server)))
	}
	m.require(m.Restore(testnet.Names(servers)...))
}

// recoverArchive has the admin and each of voters sign a recovery, which the first of them drafts.
func (m *testMesh) recoverArchive(voters []testnet.Server, draftArguments ...string) {
	m.t.Helper()
	directory := m.t.TempDir()
	keyFile, recoveryFile := filepath.Join(directory, "admin.key"), filepath.Join(directory, "recovery.json")
	m.require(trustfile.SaveKey(keyFile, m.State().Topology.DeriveKey("admin")))
	for _, voter := range voters {
		m.require(testnet.WaitUntil(m.newContext(), func() error { _, err := testnet.Fetch(m.t.Context(), voter.AdminURL+"/healthz"); return err }))
	}
	m.run(append([]string{"recover", "--config", voters[0].ConfigFile, "--key", keyFile, "--output", recoveryFile}, draftArguments...)...)
	for _, voter := range voters[1:] {
		m.run("recover", "sign", recoveryFile, "--config", voter.ConfigFile)
	}
	file, err := trustfile.LoadRecoveryFile(recoveryFile)
	if m.require(err); !file.HasAdminSignatures() {
		m.run("recover", "sign", recoveryFile, "--config", voters[0].ConfigFile, "--key", keyFile)
	}
}

// waitUntilHalted waits until the log of server reports a halt with expectedText.
func (m *testMesh) waitUntilHalted(server testnet.Server, expectedText string) {
	m.t.Helper()
	m.require(testnet.WaitUntil(m.newContext(), func() error {
		log, err := os.ReadFile(server.LogFile)
		if err == nil && !regexp.MustCompile("halting.*"+expectedText).Match(log) {
			err = fmt.Errorf("%s has not halted with text=%q", server.Name, expectedText)
		}
		return err
	}))
}

func TestServersThatMissedARecoveryReturnToTheArchiveAndUndoNoSave(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4, ServerCount: 5})
	voters := mesh.State().Select(func(server testnet.Server) bool { return server.Voter })
	restored, returning := voters[:3], voters[3]
	mirror := mesh.State().Select(func(server testnet.Server) bool { return !server.Voter })[0]
	shared := mesh.publishAndWait("shared", 1, dataset.FixedSize(3000))
	mesh.require(mesh.Backup(testnet.Names(restored)...))
	mesh.publish("lost", 1, dataset.FixedSize(3000))
	mesh.requireOneRootPerEpoch()
	mesh.files = shared
	mesh.restoreWithoutAnchors(restored)
	mesh.recoverArchive(restored)
	mesh.publish("recovered", 1, dataset.FixedSize(3000))
	mesh.require(mesh.Start(returning.Name, mirror.Name))
	mesh.waitUntilHalted(returning, "recover accept")
	if paths, _ := filepath.Glob(filepath.Join(returning.DataDirectory, "ledger.abandoned-*")); len(paths) > 0 {
		t.Errorf("the voter has abandoned paths=%v without its operator", paths)
	}
	mesh.run("recover", "accept", "--config", returning.ConfigFile)
	mesh.requireOneRootPerEpoch()
	for _, server := range []testnet.Server{returning, mirror} {
		_, err := os.Stat(filepath.Join(server.DataDirectory, "ledger.abandoned-1"))
		mesh.require(err)
	}
	mesh.waitForState(mesh.selectResponsive(), testnet.StateVerified)
	mesh.require(mesh.Kill(restored[2].Name)) // The quorum now needs the returning voter.
	mesh.publish("after", 1, dataset.FixedSize(3000))
	mesh.requireOneRootPerEpoch()
	mesh.requireSavedFiles()
}

func TestRecoveryRemovesLostVotersWhoseOperatorsSignInTheirPlace(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4})
	servers := mesh.State().Servers
	mesh.publishAndWait("saved", 2, dataset.FixedSize(3000))
	mesh.require(mesh.Kill(testnet.Names(servers[2:])...))
	keyFile := filepath.Join(t.TempDir(), "operator.key")
	mesh.require(trustfile.SaveKey(keyFile, mesh.State().Topology.DeriveKey("operator/"+servers[2].Operator)))
	mesh.recoverArchive(servers[:2], "--key", keyFile, "--remove", servers[2].Name, "--remove", servers[3].Name)
	mesh.publish("after", 1, dataset.FixedSize(3000))
	mesh.requireOneRootPerEpoch()
	mesh.requireSavedFiles()
}

func TestOperatorsKeysRecoverOnlyAnArchiveThatHasStopped(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4})
	servers, directory := mesh.State().Servers, t.TempDir()
	saveKey := func(name string) string {
		path := filepath.Join(directory, filepath.Base(name)+".key")
		mesh.require(trustfile.SaveKey(path, mesh.State().Topology.DeriveKey(name)))
		return path
	}
	adminKey, operatorKeys := saveKey("admin"), []string{saveKey("operator/" + servers[2].Operator), saveKey("operator/" + servers[3].Operator)}
	recoveryFile := filepath.Join(directory, "recovery.json")
	draft := []string{"recover", "--config", servers[0].ConfigFile, "--output", recoveryFile, "--key", adminKey, "--key", operatorKeys[0]}
	mesh.publishAndWait("before", 1, dataset.FixedSize(3000))
	mesh.requireExitCode(2, "--operator-keys", draft...)
	mesh.requireExitCode(1, "are running", append(draft, "--key", operatorKeys[1], "--operator-keys")...)
	mesh.publish("running", 1, dataset.FixedSize(3000))

	// The recovery is given up, and the three other voters go on.
	mesh.require(mesh.Kill(testnet.Names(servers[2:])...))
	mesh.requireText(mesh.run(draft...), "Not started", "admins last")
	mesh.require(mesh.Start(testnet.Names(servers[2:])...))
	mesh.publishAndWait("later", 1, dataset.FixedSize(3000))
	mesh.requireText(mesh.run("recover", "sign", recoveryFile, "--offline", "--key", operatorKeys[1]), "0 of 1 required admin")
	mesh.requireExitCode(1, "would lose", "recover", "sign", recoveryFile, "--config", servers[1].ConfigFile, "--key", adminKey)
	if file, err := trustfile.LoadRecoveryFile(recoveryFile); err != nil || file.HasAdminSignatures() {
		t.Fatalf("LoadRecoveryFile = %v, or the refused admin's signature was saved", err)
	}

	mesh.require(mesh.Kill(testnet.Names(servers[2:])...))
	mesh.requireText(mesh.run(append(draft, "--key", operatorKeys[1])...), "Started")
	mesh.require(mesh.Start(testnet.Names(servers[2:])...))
	mesh.publish("after", 1, dataset.FixedSize(3000))
	mesh.requireOneRootPerEpoch()
	mesh.requireSavedFiles()
}

func TestArchiveOfEightOperatorsIsRestoredFromBackupsWithInconsistentLedgers(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 8})
	servers := mesh.State().Servers
	files := mesh.publishAndWait("saved", 5, dataset.FixedSize(3000))
	mesh.require(mesh.Backup(testnet.Names(servers)...))
	for _, server := range servers {
		// A copy of a running database can lack any file that the database has replaced.
		paths, err := filepath.Glob(filepath.Join(server.DataDirectory+".backup", "ledger", "MANIFEST-*"))
		if err != nil || len(paths) == 0 {
			t.Fatalf("%s: manifestPaths=%v err=%v, expected at least one path", server.Name, paths, err)
		}
		for _, path := range paths {
			mesh.require(os.Remove(path))
		}
	}
	mesh.restoreWithoutAnchors(servers)
	mesh.recoverArchive(servers[:6])
	mesh.require(mesh.WaitUntilWritable(mesh.newContext()))
	mesh.requireOneRootPerEpoch()
	for _, file := range files {
		mesh.require(testnet.WaitUntil(mesh.newContext(), func() error {
			actual, err := testnet.Fetch(t.Context(), servers[7].PublicURL+"/files/"+file.Path)
			return errors.Join(err, checkContent(file, actual))
		}))
	}
}
