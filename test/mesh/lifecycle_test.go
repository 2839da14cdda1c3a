package mesh

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

// expirePins certifies epochs until every earlier upload has passed its last valid epoch.
func (m *testMesh) expirePins(prefix string) {
	m.t.Helper()
	for index := range m.policy.ValidEpochCount + 1 {
		m.publish(fmt.Sprintf("%s/%d", prefix, index), 1, dataset.FixedSize(100))
	}
}

// waitForDeletion waits until no server stores file, and returns when the first one was seen without it.
func (m *testMesh) waitForDeletion(file dataset.File, beforePoll func()) (firstDeletionTime time.Time) {
	m.t.Helper()
	m.require(testnet.WaitUntil(m.newContext(), func() error {
		beforePoll()
		holders := m.selectHolders(file)
		if firstDeletionTime.IsZero() && len(holders) < len(m.State().Servers) {
			firstDeletionTime = time.Now()
		}
		if len(holders) > 0 {
			return fmt.Errorf("%v still store %s", testnet.Names(holders), file.Path)
		}
		return nil
	}))
	return firstDeletionTime
}

func TestRetiredBytesAreDeletedAfterRetentionAndNeverWhileAPathIsLive(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4, ValidEpochCount: 10, RetentionPeriod: 20 * time.Second})
	files := mesh.publishAndWait("retired", 2, dataset.FixedSize(200_000))
	expiring, shared := files[0], files[1]
	_, err := mesh.Publish(mesh.newContext(), filepath.Join(mesh.Directory(), "source", shared.Path), "second-path")
	mesh.require(err)
	mesh.files = nil
	mesh.expirePins("later")

	// The offline server applies the retirement late, and must delete too.
	mesh.require(mesh.Kill("server-003"))
	retirementTime := time.Now().Truncate(time.Second) // The manifest records whole seconds.
	mesh.run("retire", "-r", "retired", "--key", mesh.State().PublisherKey, "--reason", "obsolete", "--yes")
	mesh.require(errors.Join(mesh.Start("server-003"), testnet.WaitUntilReady(mesh.newContext(), mesh.State().Servers)))
	deletionTime := mesh.waitForDeletion(expiring, func() {
		for _, server := range mesh.State().Servers {
			mesh.run("scrub", "--config", server.ConfigFile)
		}
	})
	if elapsed := deletionTime.Sub(retirementTime); elapsed < mesh.policy.RetentionPeriod {
		t.Errorf("a copy was deleted after %v, expected at least retentionPeriod=%v", elapsed, mesh.policy.RetentionPeriod)
	}
	if holders := mesh.selectHolders(shared); len(holders) != len(mesh.State().Servers) {
		t.Errorf("only %v store the content of a live path", testnet.Names(holders))
	}
	mesh.require(checkContent(shared, mesh.run("get", "second-path", "-o", "-")))
	mesh.requireExitCode(4, "obsolete", "get", expiring.Path, "-o", "-")
	mesh.requireNoDamage()
}

func TestAPurgeDeletesOnlyItsFileOnEveryServer(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4, ValidEpochCount: 10})
	files, state := mesh.publishAndWait("retired", 2, dataset.FixedSize(200_000)), mesh.State()
	purged, retained := files[0], files[1]
	mesh.files = nil
	mesh.requireExitCode(1, "retire", "admin", "purge", purged.Path, "--key", state.AdminKey, "--yes")
	mesh.run("retire", "-r", "retired", "--key", state.PublisherKey, "--reason", "personal data", "--yes")
	mesh.requireExitCode(1, "admin", "admin", "purge", purged.Path, "--key", state.PublisherKey, "--yes")

	mesh.require(mesh.Kill("server-003"))
	mesh.run("admin", "purge", purged.Path, "--key", state.AdminKey, "--yes")
	mesh.expirePins("later")
	mesh.require(errors.Join(mesh.Start("server-003"), testnet.WaitUntilReady(mesh.newContext(), mesh.State().Servers)))
	mesh.waitForDeletion(purged, func() {})
	for _, server := range state.Servers {
		mesh.run("scrub", "--config", server.ConfigFile)
		mesh.requireStatus(http.StatusGone, server.PublicURL+"/blake3/"+purged.ID.String())
		if paths, err := filepath.Glob(filepath.Join(server.DataDirectory, "*", "*", purged.ID.String())); err != nil || len(paths) > 0 || !server.HasObject(retained.ID) {
			t.Errorf("%s has %q, %v and hasRetained=%t, expected only the retained file", server.Name, paths, err, server.HasObject(retained.ID))
		}
	}

	// The purge does not apply to the same bytes once they are published again.
	mesh.run("publish", filepath.Join(mesh.Directory(), "source", "retired"), "--as", "retired", "--key", state.PublisherKey, "--allow-purged")
	mesh.publishAndWait("retired", 2, dataset.FixedSize(200_000))
	mesh.expirePins("after")
	mesh.requireNoDamage()
}

func TestARotatedKeyLosesItsPowerAndTheNewOneHasIt(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4})
	mesh.publishAndWait("before", 10, dataset.MixedSizes)
	state := mesh.State()
	voter := state.Servers[3]
	directory := mesh.writeTree(map[string][]byte{"old-operator": state.Topology.DeriveKey("operator/" + voter.Operator).EncodePEM()})
	generateKey := func(name string) (path, publicKey string) {
		path = filepath.Join(directory, name)
		return path, string(bytes.TrimSpace(mesh.run("keygen", path)))
	}

	adminFile, adminKey := generateKey("admin")
	_, publisherKey := generateKey("publisher")
	mesh.run("admin", "rotate", adminKey, "--threshold", "1", "--key", state.AdminKey, "--key", adminFile, "--yes")
	mesh.requireExitCode(1, "admin", "publisher", "add", publisherKey, "--key", state.AdminKey, "--yes")
	mesh.run("publisher", "add", publisherKey, "--key", adminFile, "--yes")

	oldOperatorFile := filepath.Join(directory, "old-operator")
	operatorFile, operatorKey := generateKey("operator")
	serverFile, serverKey := generateKey("server")
	mesh.run("operator", "rotate-key", voter.Operator, operatorKey, "--key", oldOperatorFile, "--key", operatorFile, "--yes")
	mesh.requireExitCode(1, "operator", "server", "rotate-key", voter.Name, serverKey, "--key", oldOperatorFile, "--yes")
	removalFile := filepath.Join(directory, "removal.json")
	mesh.run("server", "remove", voter.Name, "--key", operatorFile, "--output", removalFile)
	mesh.run("server", "rotate-key", voter.Name, serverKey, "--key", operatorFile, "--yes")
	// Both are harmless to repeat.
	mesh.run("operator", "rotate-key", voter.Operator, operatorKey, "--key", oldOperatorFile, "--key", operatorFile, "--yes")
	mesh.run("server", "rotate-key", voter.Name, serverKey, "--key", operatorFile, "--yes")
	// The former ID repeats that rotation, and neither removes the server nor adds a second one.
	formerID := string(bytes.TrimSpace(mesh.run("keygen", "--show", voter.KeyFile)))
	_, otherKey := generateKey("other-server")
	mesh.run("server", "rotate-key", formerID, serverKey, "--key", operatorFile, "--yes")
	mesh.requireExitCode(1, "is active with ID", "change", "submit", removalFile, "--yes")
	mesh.requireExitCode(1, "is active with ID", "server", "rotate-key", formerID, otherKey, "--key", operatorFile, "--yes")

	// The process with the old key still runs, and counts for nothing.
	mesh.require(testnet.WaitForState(mesh.newContext(), mesh.selectServers(0, 1, 2), []testnet.Server{voter}, "removed"))
	if report, err := state.Servers[0].FetchHolders(t.Context(), mesh.files[0].ID); err != nil || report.Includes(voter) {
		t.Errorf("FetchHolders = %+v, %v, expected no credit for the old key", report, err)
	}
	encodedKey, err := os.ReadFile(serverFile)
	mesh.require(errors.Join(err, mesh.Stop(voter.Name), os.WriteFile(voter.KeyFile, encodedKey, 0o600), mesh.Start(voter.Name)))
	mesh.waitForHolders(mesh.files, 4)
	mesh.require(testnet.WaitUntil(mesh.newContext(), func() error {
		if output := string(mesh.run("operator", "list", "--json")); strings.Count(output, `"vote": "votes"`) != 4 {
			return fmt.Errorf("operator list printed %s, expected 4 voters", output)
		}
		return nil
	}))

	// With another voter down, a save needs the new key's receipt and its vote.
	mesh.require(mesh.Kill("server-002"))
	mesh.publish("after", 10, dataset.MixedSizes)
	mesh.requireSavedFiles()
}

// The new voters have no quorum until the server restarts, which the manual does only after the command has succeeded.
func TestKeyRotationOfAVoterSucceedsWhileAnotherIsDown(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4})
	state := mesh.State()
	voter := state.Servers[1]
	directory := mesh.writeTree(map[string][]byte{"operator": state.Topology.DeriveKey("operator/" + voter.Operator).EncodePEM()})
	serverFile := filepath.Join(directory, "server")
	serverKey := string(bytes.TrimSpace(mesh.run("keygen", serverFile)))
	mesh.require(mesh.Kill("server-003"))
	mesh.run("server", "rotate-key", voter.Name, serverKey, "--key", filepath.Join(directory, "operator"), "--yes")
	encodedKey, err := os.ReadFile(serverFile)
	mesh.require(errors.Join(err, mesh.Stop(voter.Name), os.WriteFile(voter.KeyFile, encodedKey, 0o600), mesh.Start(voter.Name)))
	mesh.publish("after", 1, dataset.FixedSize(100))
}

func TestGetPassesAServerThatIsCutOff(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4})
	file, state := mesh.publishAndWait("retired", 1, dataset.FixedSize(100))[0], mesh.State()
	mesh.files = nil
	mesh.require(mesh.Partition("server-003"))
	mesh.run("retire", file.Path, "--key", state.PublisherKey, "--reason", "obsolete", "--yes")
	mesh.require(os.RemoveAll(filepath.Join(mesh.Directory(), "client-cache"))) // A new reader does not know the later epoch.
	mesh.requireExitCode(4, "obsolete", "get", file.Path, "-o", "-", "--server", state.Servers[3].PublicURL)
}
