package mesh

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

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

func TestVoterThatMissedARestoreOfTheOthersReturnsToTheArchive(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4, Format: 3})
	mesh.hasFormerCheats = true // On the lost history, a server takes the challenges for other files as invalid.
	restored, returning := mesh.selectServers(0, 1, 2), mesh.selectServers(3)[0]
	shared := mesh.publishAndWait("shared", 1, dataset.FixedSize(3000))
	mesh.require(mesh.Backup(testnet.Names(restored)...))
	lost := mesh.publish("lost", 1, dataset.FixedSize(3000))[0]
	mesh.requireOneRootPerEpoch()
	lostEpoch := mesh.fetchNewestEpoch()
	mesh.files = shared
	mesh.restoreWithoutAnchors(restored)
	// The gap is too small for an import, which would also show the lost history.
	mesh.require(testnet.WaitUntil(mesh.newContext(), func() error {
		epoch, err := mesh.addPublisher(restored[0])
		if err == nil && epoch < lostEpoch+2 {
			err = fmt.Errorf("epoch=%d, expected at least %d", epoch, lostEpoch+2)
		}
		return err
	}))
	mesh.require(mesh.Start(returning.Name))
	var report []byte
	mesh.require(testnet.WaitUntil(mesh.newContext(), func() (err error) {
		report, err = os.ReadFile(filepath.Join(returning.DataDirectory, "ledger.abandoned-1", "lost-changes.json"))
		return err
	}))
	log, err := os.ReadFile(returning.LogFile)
	mesh.require(err)
	if hasOtherParent := strings.Contains(string(log), "with another parent"); !hasOtherParent || !strings.Contains(string(report), lost.Path) {
		t.Errorf("hasOtherParent=%t report=%s, expected true and path=%s", hasOtherParent, report, lost.Path)
	}
	mesh.require(mesh.Kill(restored[2].Name)) // The quorum now needs the returning voter.
	mesh.publish("after", 1, dataset.FixedSize(3000))
	mesh.requireOneRootPerEpoch()
	mesh.requireSavedFiles()
}

func TestArchiveOfEightOperatorsIsRestoredFromBackupsWithInconsistentLedgers(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 8, Format: 3})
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
	mesh.require(mesh.WaitUntilWritable(mesh.newContext()))
	mesh.requireOneRootPerEpoch()
	for _, file := range files {
		mesh.require(testnet.WaitUntil(mesh.newContext(), func() error {
			actual, err := testnet.Fetch(t.Context(), servers[7].PublicURL+"/files/"+file.Path)
			return errors.Join(err, checkContent(file, actual))
		}))
	}
}
