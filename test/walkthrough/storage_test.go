package walkthrough

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

const createFiles = "mkdir tree; for index in {1..40}; do head -c 100000 /dev/urandom > tree/$index; done\n"

func TestAFullServerKeepsItsQuotaAndStillServes(t *testing.T) {
	t.Parallel()
	m := startMesh(t, 5)
	const quotaKiB = 1024
	m.restartWith(func(settings *config.Config) { settings.Storage.Quota = quotaKiB << 10 })
	m.runScript(createFiles + `mirrormesh publish tree --as tree --key "$KEY"`)
	m.waitUntil(`curl -fsS "$ADMIN_URL/metrics" | grep '^mirrormesh_storage_full 1'`)
	m.waitUntil("mirrormesh doctor | grep 'The server is full'")
	m.runScript(`for index in {1..40}; do curl -fsS "$PUBLIC_URL/files/tree/$index" | cmp - tree/$index; done`)
	m.runScript(fmt.Sprintf(`test "$(find "$DATA/objects" -type f -exec cat {} + | wc -c)" -le %d`, quotaKiB<<10))
}

func TestAdoptMakesNoSecondCopyAndNeverChangesTheTree(t *testing.T) {
	t.Parallel()
	m := startMesh(t, 5)
	require.NoError(t, m.network.Stop(m.own.Name))
	m.runScript(createFiles + `mirrormesh publish tree --as tree --key "$KEY"; cp -r tree rsync; echo unrelated > rsync/extra`)
	// The change time covers contents, modes, link counts and directory entries.
	const describeTree = "ls -lciRa --time-style=full-iso rsync/* && stat rsync | grep Change"
	expected := m.runScript(describeTree)
	m.restartWith(func(settings *config.Config) { settings.Storage.AdoptDirectories = []string{m.joinPath("rsync")} })
	m.waitUntil(`test "$(find "$DATA/objects" -type l | wc -l)" -ge 40`)
	m.waitForHolders("tree/1", 5)
	m.runScript(`mirrormesh scrub; curl -fsS "$PUBLIC_URL/files/tree/1" | cmp - tree/1`)
	const countCopies = `test "$(find "$DATA/objects" -type f | wc -l)" -eq `
	m.runScript(countCopies + "0")
	if actual := m.runScript(describeTree); actual != expected {
		t.Fatalf("the tree changed to:\n%s\nexpected:\n%s", actual, expected)
	}

	expected = m.runScript("head -c 100000 /dev/urandom > rsync/2; " + describeTree)
	m.runScript(`curl -fsS "$PUBLIC_URL/files/tree/2" | cmp - tree/2`)
	m.waitUntil(countCopies + "1")
	m.waitForHolders("tree/2", 5)
	if actual := m.runScript(describeTree); actual != expected {
		t.Fatalf("the repair changed the tree to:\n%s\nexpected:\n%s", actual, expected)
	}
}

func TestDrainWaitsForTheNewCopies(t *testing.T) {
	t.Parallel()
	m := startMesh(t, 9)
	files := dataset.Plan(1, "tree", 40, dataset.FixedSize(100_000))
	require.NoError(t, dataset.Write(m.directory, files))
	m.runScript(`mirrormesh publish tree --as tree --key "$KEY"`)
	var ids []signing.Hash
	for _, file := range files {
		ids = append(ids, file.ID)
	}
	others := m.network.State().Servers[:8]
	require.NoError(t, testnet.WaitForHolders(m.newContext(), others, ids, 7))
	countScarceFiles := func() (fileCount int) {
		for _, id := range ids {
			if len(slices.DeleteFunc(slices.Clone(others), func(server testnet.Server) bool { return !server.HasObject(id) })) < 7 {
				fileCount++
			}
		}
		return fileCount
	}
	if countScarceFiles() == 0 {
		t.Fatal("no file depends on the server, so the drain would prove nothing")
	}
	m.runScript("mirrormesh drain", "still need other holders", "safe to switch off")
	if fileCount := countScarceFiles(); fileCount != 0 {
		t.Errorf("after the drain, %d files have fewer than 7 copies elsewhere", fileCount)
	}
}

func TestPublishResumesAfterSIGKILL(t *testing.T) {
	t.Parallel()
	m := startMesh(t, 4)
	m.runScript(createFiles)
	// With two receipts of three, the publisher cannot finish before it is killed.
	pausedNames := testnet.Names(m.network.State().Servers[2:])
	require.NoError(t, m.network.Pause(pausedNames...))
	publisher := m.newCommand(m.newContext(), `exec mirrormesh publish tree --as tree --key "$KEY"`)
	require.NoError(t, publisher.Start())
	holder := m.network.State().Servers[0]
	m.waitUntil(fmt.Sprintf(`test "$(find %q/objects -type f | wc -l)" -eq 40`, holder.DataDirectory))
	require.NoError(t, publisher.Process.Kill())
	if err := publisher.Wait(); err == nil || !strings.Contains(err.Error(), "killed") {
		t.Fatalf("the publisher ended with %v, expected SIGKILL", err)
	}
	require.NoError(t, m.network.Resume(pausedNames...))
	m.runScript(`mirrormesh ls tree || echo "code $?"`, "code 3")

	paths, err := holder.ListObjects()
	require.NoError(t, err)
	before, err := os.Stat(paths[0])
	require.NoError(t, err)
	m.runScript(`mirrormesh publish tree --as tree --key "$KEY"; mirrormesh get -r tree -o copy; diff -r tree copy`, "Saved: 40 added")
	if after, err := os.Stat(paths[0]); err != nil || !after.ModTime().Equal(before.ModTime()) {
		t.Errorf("%s was uploaded again: %v", paths[0], err)
	}
}

func TestDrainIsNotSafeBeforeTheServerHasTheManifest(t *testing.T) {
	t.Parallel()
	m := startMesh(t, 4)
	m.runScript(`echo data > file && mirrormesh publish file --as file --key "$KEY"`)
	m.waitForHolders("file", 4)
	require.NoError(t, m.network.Stop(m.own.Name))
	m.editConfig(func(settings *config.Config) {
		for _, server := range m.network.State().Servers[:3] {
			settings.Peer.BlockedServers = append(settings.Peer.BlockedServers, server.ID)
		}
		for _, name := range []string{"ledger", "ledger.backup"} {
			require.NoError(t, os.RemoveAll(filepath.Join(settings.DataDirectory, name)))
		}
	})
	require.NoError(t, m.network.Start(m.own.Name))
	m.waitUntil(`curl -s "$ADMIN_URL/readyz" | grep catching_up`)
	m.startProgram("exec mirrormesh drain > drain.log 2>&1")
	m.waitUntil("grep 'newest epoch' drain.log")
	m.runScript("! grep 'safe to switch off' drain.log")

	m.editConfig(func(settings *config.Config) { settings.Peer.BlockedServers = nil })
	m.runScript("mkdir tree && mirrormesh adopt tree && mirrormesh drain", "all 1 objects")
}

func TestDrainIsNotSafeWithAnOldLedgerAndNoPeer(t *testing.T) {
	t.Parallel()
	m := startMesh(t, 4)
	m.waitUntil(`curl -fsS "$ADMIN_URL/metrics" | grep '^mirrormesh_epoch [1-9]'`)
	require.NoError(t, m.network.Stop(m.own.Name))
	m.runScript(`cp -R "$DATA/ledger" old-ledger && cp -R "$DATA/../anchor" old-anchor`)
	require.NoError(t, m.network.Start(m.own.Name))
	m.runScript(`echo data > file && mirrormesh publish file --as file --key "$KEY"`)
	m.waitForHolders("file", 4)
	require.NoError(t, m.network.Stop(testnet.Names(m.network.State().Servers)...))
	m.runScript(`rm -r "$DATA/ledger" "$DATA/ledger.backup" "$DATA/../anchor" && mv old-ledger "$DATA/ledger" && mv old-anchor "$DATA/../anchor"`)
	require.NoError(t, m.network.Start(m.own.Name))
	m.waitUntil(`curl -fsS "$ADMIN_URL/readyz"`)
	m.startProgram("exec mirrormesh drain > drain.log 2>&1")
	m.waitUntil("grep . drain.log")
	m.runScript("cat drain.log", "newest epoch")
}
