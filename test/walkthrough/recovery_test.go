package walkthrough

import (
	"context"
	"errors"
	"os"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestTheServerOutlivesTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	m := newSoleServer(t)
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	require.NoError(t, reader.Close())
	m.server = m.newCommand(context.Background(), "exec mirrormesh serve")
	m.server.Stderr = writer
	require.NoError(t, errors.Join(m.server.Start(), writer.Close()))
	m.waitForState("verified")
}

func TestASecondInitWithTheSameKeysCreatesAnotherArchive(t *testing.T) {
	t.Parallel()
	newSoleServer(t).runScript(`admin=$(mirrormesh keygen --show etc/admin.key)
for name in first second; do
	mirrormesh init $name --name Test --operator Me --url http://127.0.0.1:8470 --capacity 1GB --keys etc --admin "$admin"
done
test "$(grep archive_id first/archive.json)" != "$(grep archive_id second/archive.json)"`)
}

// Test networks fix the first admin revision, which init draws at random for existing keys.
func TestAnArchiveFromExistingKeysSavesFilesAndAdminChanges(t *testing.T) {
	t.Parallel()
	m := newSoleServer(t)
	m.runScript(`mv etc keys
mirrormesh init etc --name Test --operator Me --url http://127.0.0.1:8470 --capacity 1GB --keys keys --admin "$(mirrormesh keygen --show keys/admin.key)"`)
	m.startServer()
	m.waitForState("verified")
	m.runScript(`echo saved > saved; mirrormesh publish saved --as saved --key keys/publisher.key
mirrormesh admin address https://first.example.edu --key keys/admin.key
mirrormesh admin address https://second.example.edu --key keys/admin.key`)
	m.stopServer()
	m.startServer()
	m.waitUntil("curl --fail http://127.0.0.1:8470/files/saved | grep saved")
	m.runScript("mirrormesh admin settings", "second.example.edu")
}

func TestTheAdminsClientFollowsARecoveryThatLosesARotationOfTheAdmins(t *testing.T) {
	t.Parallel()
	m := newSoleServer(t)
	m.startServer()
	m.waitForState("verified")
	m.runScript(`echo before > before; mirrormesh publish before --as before --key etc/publisher.key`)
	m.stopServer()
	m.runScript("tar -cf backup.tar -C etc/data .")
	m.startServer()
	m.waitUntil("curl --fail http://127.0.0.1:8470/files/before")
	m.runScript(`mirrormesh admin rotate "$(mirrormesh keygen second-admin.key)" --threshold 1 --key etc/admin.key --key second-admin.key
mirrormesh operator invite "$MIRRORMESH_ARCHIVE"`)
	m.stopServer()
	m.runScript("rm -rf etc/data/*; tar -xf backup.tar -C etc/data")
	m.startServer()
	m.waitUntil("curl --fail http://127.0.0.1:8472/healthz")
	m.runScript(`mirrormesh recover --key etc/admin.key`, "Give recovered-archive.json")
	m.waitUntil(`mirrormesh operator invite invitation.json --json | grep '"epoch": 10000000000'`)
	m.waitUntil(`MIRRORMESH_CACHE=other-cache mirrormesh get before --archive recovered-archive.json -o - | grep before`)
}

func TestTheOnlyServerIsRestoredFromABackupThatWasTakenWhileItRan(t *testing.T) {
	t.Parallel()
	m := newSoleServer(t)
	m.startServer()
	m.waitForState("verified")
	// The backup program lists the ledger, and then misses the files that a compaction has replaced.
	m.runScript(`echo before > before; mirrormesh publish before --as before --key etc/publisher.key
echo later > later; mirrormesh publish later --as later --key etc/publisher.key
tar -cf backup.tar -C etc/data --exclude './ledger/*.log' . || test $? = 1
echo after > after; mirrormesh publish after --as after --key etc/publisher.key
mirrormesh operator invite "$MIRRORMESH_ARCHIVE"`)
	m.stopServer()
	m.runScript("rm -rf etc/data/* etc/anchor/*; tar -xf backup.tar -C etc/data")
	m.startServer()
	m.waitUntil("curl --fail http://127.0.0.1:8472/healthz")
	m.runScript(`mirrormesh recover --key etc/admin.key`, "Started at epoch 1000000000000")
	m.waitUntil("curl --fail http://127.0.0.1:8470/files/before | grep before")
	m.waitUntil("mirrormesh publish after --as again --key etc/publisher.key")
}
