package mesh

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

// isolationDuration outlasts the 5 s after which a server that reaches no peer may start by itself.
const isolationDuration = 7 * time.Second

// startWithEarlyBackups grows a mesh of 7 operators and publishes files. It returns the first
// groupSize servers, with backups of their data and anchors from when they were the only voters.
func startWithEarlyBackups(t *testing.T, groupSize int) (mesh *testMesh, group []string) {
	mesh = createMesh(t, testnet.Topology{OperatorCount: 7})
	group = testnet.Names(mesh.State().Servers[:groupSize])
	ctx := mesh.newContext()
	grow := sync.OnceValue(func() error { return mesh.Grow(ctx) })
	mesh.require(errors.Join(mesh.Partition(group...), mesh.Start(testnet.FounderName)))
	if groupSize > 1 {
		go func() { _ = grow() }() // The partition halts it. The call below returns its error.
	}
	mesh.require(testnet.WaitUntil(ctx, func() error {
		for _, server := range mesh.State().Servers[:groupSize] {
			if latest, err := server.FetchLatestEpoch(ctx); err != nil || latest.Epoch == 0 || latest.SignerCount < groupSize {
				return errors.Join(err, fmt.Errorf("%s has %+v, expected an epoch with %d signers", server.Name, latest, groupSize))
			}
		}
		return nil
	}))
	for _, server := range mesh.State().Servers[:groupSize] {
		mesh.require(os.MkdirAll(getAnchorDirectory(server), 0o755))
		mesh.require(os.CopyFS(getAnchorDirectory(server)+".backup", os.DirFS(getAnchorDirectory(server))))
	}
	mesh.require(errors.Join(mesh.Backup(group...), mesh.Heal()))
	mesh.require(grow())
	mesh.startServers()
	mesh.publishAndWait("saved", 5, dataset.FixedSize(3000))
	return mesh, group
}

func getAnchorDirectory(server testnet.Server) string {
	return filepath.Dir(trustfile.GetAnchorPath(server.KeyFile))
}

// restoreMachines restarts the group with the backups of both its data and its anchors.
func (m *testMesh) restoreMachines(group ...string) error {
	err := m.Kill(group...)
	for _, server := range m.State().Servers[:len(group)] {
		directory := getAnchorDirectory(server)
		err = errors.Join(err, os.RemoveAll(directory), os.Rename(directory+".backup", directory))
	}
	return errors.Join(err, m.Restore(group...))
}

// requireNoFalseAbsence reads a saved file from the founder until it is served or timeout ends.
func (m *testMesh) requireNoFalseAbsence(timeout time.Duration) (isServed bool) {
	m.t.Helper()
	url := m.State().Servers[0].PublicURL + "/files/" + m.files[0].Path
	client := http.Client{Timeout: timeout, Transport: &http.Transport{DisableKeepAlives: true}}
	err := testnet.WaitUntil(m.newContextWithin(timeout), func() error {
		response, err := client.Head(url)
		if err != nil {
			return err
		}
		m.require(response.Body.Close())
		if response.StatusCode == http.StatusNotFound {
			m.t.Fatalf("HEAD %s: status=404 for a saved file", url)
		}
		if response.StatusCode != http.StatusOK {
			return errors.New(response.Status)
		}
		return nil
	})
	return err == nil
}

// requireRecovery requires the founder to hold every saved file, and to vote on the real archive.
func (m *testMesh) requireRecovery() {
	m.t.Helper()
	ctx, founder := m.newContext(), m.State().Servers[0]
	for _, file := range m.files {
		m.require(testnet.WaitUntil(ctx, func() error {
			actual, err := testnet.Fetch(ctx, founder.PublicURL+"/blake3/"+file.ID.String())
			if err != nil || !founder.HasObject(file.ID) {
				return errors.Join(err, fmt.Errorf("%s does not serve and store %s", founder.Name, file.Path))
			}
			return checkContent(file, actual)
		}))
	}
	m.waitForState(m.selectResponsive(), testnet.StateVerified)
	m.require(m.Kill(m.selectNames(5, 6)...)) // The quorum now needs every other voter.
	m.publish("after", 1, dataset.FixedSize(3000))
	m.requireOneRootPerEpoch()
	m.requireSavedFiles()
}

func TestFormerQuorumWithOldDataNeitherAnswersNorCertifies(t *testing.T) {
	t.Parallel()
	deleteAnchorAndWipe := func(mesh *testMesh, group ...string) error {
		return errors.Join(mesh.Kill(group...), os.RemoveAll(getAnchorDirectory(mesh.State().Servers[0])), mesh.Wipe(group...))
	}
	for name, testCase := range map[string]struct {
		groupSize  int
		applyFault func(*testMesh, ...string) error
	}{
		"empty disk":           {1, (*testMesh).Wipe},
		"only the key is left": {1, deleteAnchorAndWipe},
		"two early backups":    {2, (*testMesh).Restore},
	} {
		t.Run(name, func(t *testing.T) {
			mesh, group := startWithEarlyBackups(t, testCase.groupSize)
			mesh.require(errors.Join(mesh.Partition(group...), testCase.applyFault(mesh, group...)))
			if mesh.requireNoFalseAbsence(isolationDuration) {
				t.Fatal("the founder serves a file that its ledger cannot have")
			}
			founder := mesh.State().Servers[0]
			mesh.requireStatus(http.StatusServiceUnavailable, founder.PublicURL+"/files/")
			if epoch, err := mesh.addPublisher(founder); err == nil {
				t.Fatalf("the founder certified a change in epoch=%d", epoch)
			}
			saveCounts, err := testnet.SumMetrics(t.Context(), mesh.selectServers(0), "mirrormesh_voter_state_save_seconds_count")
			mesh.require(err)
			if saveCounts[0] != 0 {
				t.Fatalf("the founder has saved its voting state %v times, expected no vote", saveCounts[0])
			}
			mesh.require(mesh.Heal())
			mesh.requireRecovery()
		})
	}
}

func TestRestoredMachineLearnsOfTheArchiveFromServersThatItDoesNotKnow(t *testing.T) {
	mesh, group := startWithEarlyBackups(t, 1)
	stopPublishing := mesh.keepPublishing("background")
	mesh.require(mesh.restoreMachines(group...))
	if !mesh.requireNoFalseAbsence(2 * time.Minute) {
		t.Fatal("the founder does not serve a saved file")
	}
	stopPublishing()
	mesh.requireRecovery()
}

func TestForkedServersHaltAndReturnToTheArchiveByTheirOperatorsCommand(t *testing.T) {
	t.Parallel()
	for name, groupSize := range map[string]int{"founder": 1, "two voters": 2} {
		t.Run(name, func(t *testing.T) {
			mesh, group := startWithEarlyBackups(t, groupSize)
			mesh.hasFormerCheats = true // On its fork, a server takes the challenges for later files as invalid.
			archiveEpoch := mesh.fetchNewestEpoch()
			mesh.require(errors.Join(mesh.Partition(group...), mesh.restoreMachines(group...)))
			founder := mesh.State().Servers[0]
			mesh.require(testnet.WaitUntilReady(mesh.newContext(), []testnet.Server{founder}))
			// The fork passes the epoch numbers of the real changes of voters.
			for forkEpoch := uint64(0); forkEpoch <= archiveEpoch; {
				var err error
				forkEpoch, err = mesh.addPublisher(founder)
				mesh.require(err)
			}
			mesh.require(mesh.Heal())
			archiveFile := filepath.Join(t.TempDir(), "archive.json")
			data, err := testnet.Fetch(t.Context(), mesh.State().Servers[6].PublicURL+"/archive.json")
			mesh.require(errors.Join(err, os.WriteFile(archiveFile, data, 0o600)))
			for _, server := range mesh.State().Servers[:groupSize] {
				mesh.waitUntilHalted(server, "two histories")
			}
			if epoch, err := mesh.addPublisher(founder); err == nil {
				t.Fatalf("the fork certified a change in epoch=%d after contact", epoch)
			}
			for _, server := range mesh.State().Servers[:groupSize] {
				mesh.run("recover", "accept", archiveFile, "--config", server.ConfigFile)
			}
			mesh.requireRecovery()
		})
	}
}

// addPublisher certifies a new publisher key through server, and returns the epoch.
func (m *testMesh) addPublisher(server testnet.Server) (uint64, error) {
	m.t.Helper()
	archive, err := trustfile.Load(m.State().ArchiveFile)
	m.require(err)
	change := membership.Change{Kind: membership.AddPublisher, LastValidEpoch: m.policy.ValidEpochCount, Keys: []signing.PublicKey{signing.GenerateKey().Public()}}
	signed := membership.SignedChange{Change: change}.Endorse(archive.ArchiveID, m.State().Topology.DeriveKey("admin"))
	return server.SubmitChange(m.newContext(), changeset.Change{Membership: &signed})
}
