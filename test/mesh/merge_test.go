package mesh

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

func (m *testMesh) waitForAbandonedLedgers(servers []testnet.Server, expectedCount int) {
	m.t.Helper()
	for _, server := range servers {
		m.require(testnet.WaitUntil(m.newContext(), func() error {
			if paths, err := filepath.Glob(filepath.Join(server.DataDirectory, "ledger.abandoned-*")); err != nil || len(paths) != expectedCount {
				return fmt.Errorf("%s has paths=%q, expected %d: %w", server.Name, paths, expectedCount, err)
			}
			_, err := testnet.Fetch(m.t.Context(), server.PublicURL+"/v1/epoch")
			return err
		}))
	}
}

func TestMergeReturnsTheLostSavesFromEveryHolder(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4})
	mesh.hasFormerCheats = true // On the lost history, a server takes the challenges for other files as invalid.
	servers, key := mesh.State().Servers, mesh.State().PublisherKey
	large := strings.Repeat("large", 1<<20)
	mesh.publishVersion(map[string][]byte{"replaced": []byte("1"), "deleted": []byte("2"), "retired": []byte("3"), "contested": []byte("4"), "confirmed": []byte("5")})
	mesh.require(mesh.Backup(testnet.Names(servers[:2])...))
	mesh.publishVersion(map[string][]byte{"replaced": []byte("interim")}, "--replace", "--keep-extra")
	for _, path := range []string{"store/retired", "store/confirmed"} {
		mesh.run("retire", path, "--key", key, "--reason", "withdrawn", "--yes")
	}
	mesh.publishVersion(map[string][]byte{
		"replaced": []byte("final"), "contested": []byte("lost"), "large": []byte(large), "empty": nil, "destroyed": []byte("destroyed"),
	}, "--replace", "--delete")
	laboratoryKey := mesh.createPublisher("--name", "Lost laboratory")
	mesh.requireOneRootPerEpoch()

	mesh.restoreWithoutAnchors(servers[:2])
	returning := servers[2:]
	removeObject := func(server testnet.Server, data string) {
		mesh.require(os.Remove(objectstore.FormatObjectPath(server.DataDirectory, content.DescribeBytes([]byte(data)).ID)))
	}
	removeObject(returning[0], large)
	removeObject(returning[0], "destroyed")
	removeObject(returning[1], "destroyed")
	operatorKey := filepath.Join(t.TempDir(), "operator.key")
	mesh.require(os.WriteFile(operatorKey, mesh.State().Topology.DeriveKey("operator/"+returning[0].Operator).EncodePEM(), 0o600))
	mesh.recoverArchive(servers[:2], "--key", operatorKey)
	mesh.require(mesh.Start(testnet.Names(returning)...))
	for _, server := range returning {
		mesh.waitUntilHalted(server, "recover accept")
		mesh.run("recover", "accept", "--config", server.ConfigFile)
	}
	mesh.waitForAbandonedLedgers(returning, 1)
	mesh.publishVersion(map[string][]byte{"contested": []byte("later")}, "--replace", "--keep-extra")
	mesh.publishVersion(map[string][]byte{"confirmed": []byte("5")}, "--keep-extra") // It finds the file unchanged.

	merge := []string{"recover", "merge", "--config", returning[0].ConfigFile, "--key"}
	listing := string(mesh.run("ls", "-r"))
	mesh.requireExitCode(1, "not a publisher", append(merge, laboratoryKey)...)
	mesh.requireExitCode(1, `"store/confirmed"`, append(merge, key, "--skip-missing")...)
	mesh.requireText(mesh.run(append(merge, key, "--skip-missing", "--dry-run")...), "undecided store/confirmed", "undecided store/deleted", "undecided store/replaced")
	mesh.requireExitCode(1, `"store/misspelled"`, append(merge, key, "--skip-missing", "--overwrite", "/", "--keep", "store/misspelled")...)
	merge = slices.Insert(merge, 2, "--overwrite", "store/", "--keep", "store/confirmed")
	mesh.requireExitCode(5, `"store/destroyed"`, append(merge, key)...)
	mesh.requireText(mesh.run(append(merge, key, "--skip-missing", "--dry-run")...), "saved store/large", "missing store/destroyed", "Nothing was changed")
	if actual := string(mesh.run("ls", "-r")); actual != listing {
		t.Fatalf("listing=%q, expected the unchanged %q", actual, listing)
	}
	var result client.MergeResult
	mesh.require(json.Unmarshal(mesh.run(append(merge, key, "--skip-missing", "--json")...), &result))
	if len(result.Conflicts) != 2 || !slices.Equal(result.Missing, []string{"store/destroyed"}) || !strings.Contains(strings.Join(result.OtherChanges, ""), "Lost laboratory") {
		t.Fatalf("result=%+v, expected two conflicts, one missing file and the lost publisher", result)
	}
	for reference, expected := range map[string]string{
		"store/replaced": "final", "store/contested": "later", "store/confirmed": "5", result.Conflicts[1].SavedAs: "lost", "store/large": large, "store/empty": "",
		"blake3:" + content.DescribeBytes([]byte("interim")).ID.String(): "interim",
	} {
		if actual := string(mesh.run("get", reference, "-o", "-")); actual != expected {
			t.Errorf("reference=%s has content=%.20q, expected %.20q", reference, actual, expected)
		}
	}
	mesh.requireExitCode(3, "not found", "get", "store/deleted", "-o", "-")
	mesh.requireExitCode(4, "withdrawn", "get", "store/retired", "-o", "-")
	mesh.waitForAbandonedLedgers(returning, 0)
	mesh.requireText(mesh.run(append(merge, key)...), "no lost changes")
}

// One server has the only copy of a file that the archive has as retired. The lost history has also moved a file, and corrected another.
func TestMergeChangesNothingBeforeItHasEveryFile(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4})
	mesh.hasFormerCheats = true // On the lost history, a server takes the challenges for other files as invalid.
	servers, key := mesh.State().Servers, mesh.State().PublisherKey
	retire := func(path string) []string {
		return []string{"retire", path, "--key", key, "--reason", "withdrawn", "--yes"}
	}
	mesh.publishVersion(map[string][]byte{"draft": []byte("moved"), "republished": []byte("republished"), "corrected": []byte("wrong")})
	mesh.run(retire("store/republished")...)
	mesh.require(mesh.Backup(testnet.Names(servers[:2])...))
	mesh.run(retire("store/corrected")...)
	saved := map[string][]byte{"final": []byte("moved"), "republished": []byte("republished"), "corrected": []byte("right")}
	lostEpoch, _ := mesh.publishVersion(saved, "--keep-extra", "--allow-retired", "--restore")
	mesh.run(retire("store/draft")...)
	mesh.run("tag", "store", "lost", "--key", key)
	mesh.requireOneRootPerEpoch()
	local, holder := servers[2], servers[3]
	formatPath := func(server testnet.Server) string {
		return objectstore.FormatObjectPath(server.DataDirectory, content.DescribeBytes(saved["republished"]).ID)
	}

	mesh.restoreWithoutAnchors(servers[:2])
	operatorKey := filepath.Join(t.TempDir(), "operator.key")
	mesh.require(os.WriteFile(operatorKey, mesh.State().Topology.DeriveKey("operator/"+local.Operator).EncodePEM(), 0o600))
	mesh.recoverArchive(servers[:2], "--key", operatorKey)
	returnServer := func(server testnet.Server) {
		mesh.require(mesh.Start(server.Name))
		mesh.waitUntilHalted(server, "recover accept")
		mesh.run("recover", "accept", "--config", server.ConfigFile)
		mesh.waitForAbandonedLedgers([]testnet.Server{server}, 1)
	}
	returnServer(local)
	for _, server := range servers[:3] {
		mesh.require(os.RemoveAll(formatPath(server)))
	}
	listing := string(mesh.run("ls", "-r"))
	merge := []string{"recover", "merge", "--config", local.ConfigFile, "--key", key, "--overwrite", "/"}
	mesh.requireExitCode(5, "may be on one of 1 servers that did not answer", append(merge, "--skip-missing", "--ignore-later-histories")...)
	output, _ := mesh.RunProduct(t.Context(), append(merge, "--ignore-later-histories")...) // It fails in the same way.
	mesh.requireText(output, `had the tag "lost"`)
	mesh.requireExitCode(4, "skipped", append(retire("store/corrected"), "--epoch", lostEpoch)...)
	if actual := string(mesh.run("ls", "-r")); actual != listing {
		t.Fatalf("listing=%q, expected the unchanged %q", actual, listing)
	}

	returnServer(holder)
	mesh.require(testnet.WaitUntil(mesh.newContext(), func() error {
		_, err := mesh.RunProduct(t.Context(), append(merge, "--dry-run")...) // The holder's address takes a moment to spread.
		return err
	}))
	mesh.requireText(mesh.run(merge...), "3 saved, 0 deleted, 2 retired")
	for name, expected := range saved {
		if actual := mesh.run("get", "store/"+name, "-o", "-"); string(actual) != string(expected) {
			t.Errorf("name=%s has content=%q, expected %q", name, actual, expected)
		}
	}
	mesh.requireExitCode(4, "withdrawn", "get", "store/draft", "-o", "-")
	mesh.requireExitCode(4, "withdrawn", "get", "blake3:"+content.DescribeBytes([]byte("wrong")).ID.String(), "-o", "-")
	mesh.waitForAbandonedLedgers(servers[2:], 0)
}

func TestMergeOfAShorterHistoryWaitsForTheLongerOne(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4})
	mesh.hasFormerCheats = true // On the lost history, a server takes the challenges for other files as invalid.
	servers, key := mesh.State().Servers, mesh.State().PublisherKey
	shorter, longer := servers[2], servers[3]
	mesh.publishVersion(map[string][]byte{"base": []byte("base")})
	mesh.require(mesh.Backup(testnet.Names(servers[:2])...))
	mesh.publishVersion(map[string][]byte{"secret": []byte("secret")}, "--keep-extra")
	mesh.waitForStatus("200", "/files/store/secret")
	mesh.require(mesh.Stop(shorter.Name))
	mesh.run("retire", "store/secret", "--key", key, "--reason", "withdrawn", "--yes")

	mesh.restoreWithoutAnchors(servers[:2])
	operatorKey := filepath.Join(t.TempDir(), "operator.key")
	mesh.require(os.WriteFile(operatorKey, mesh.State().Topology.DeriveKey("operator/"+shorter.Operator).EncodePEM(), 0o600))
	mesh.recoverArchive(servers[:2], "--key", operatorKey)
	for _, server := range servers[2:] { // Together, shorter would import the epochs of longer.
		mesh.require(mesh.Start(server.Name))
		mesh.waitUntilHalted(server, "recover accept")
		mesh.run("recover", "accept", "--config", server.ConfigFile)
		mesh.waitForAbandonedLedgers([]testnet.Server{server}, 1)
	}
	merge := []string{"recover", "merge", "--key", key, "--config"}
	mesh.require(testnet.WaitUntil(mesh.newContext(), func() error { // The address of longer takes a moment to spread.
		if _, err := mesh.RunProduct(t.Context(), append(merge, shorter.ConfigFile, "--dry-run")...); err == nil || !strings.Contains(err.Error(), "has a lost history") {
			return errors.Join(errors.New("the dry run does not name the longer history"), err)
		}
		return nil
	}))
	mesh.requireExitCode(1, "has a lost history", append(merge, shorter.ConfigFile)...)
	mesh.requireText(mesh.run(append(merge, shorter.ConfigFile, "--dry-run", "--ignore-later-histories")...), "saved store/secret")
	mesh.run(append(merge, longer.ConfigFile)...)
	mesh.waitForAbandonedLedgers(servers[2:], 0)
	mesh.requireText(mesh.run(append(merge, shorter.ConfigFile)...), "no lost changes")
	if listing := string(mesh.run("ls", "-r")); strings.Contains(listing, "secret") {
		t.Errorf("listing=%q has the retired file", listing)
	}
}
