package walkthrough

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

// eraseServers stops every server, and empties its data directory and anchor.
func (m *mesh) eraseServers() {
	m.t.Helper()
	servers := m.network.State().Servers
	require.NoError(m.t, m.network.Stop(testnet.Names(servers)...))
	for _, server := range servers {
		m.runScript(fmt.Sprintf("find %q %q -mindepth 1 -delete", server.DataDirectory, filepath.Join(filepath.Dir(server.KeyFile), "anchor")))
	}
}

func TestTheDocumentedBackupRestoresAdoptedFiles(t *testing.T) {
	t.Parallel()
	m := startMesh(t, 5)
	require.NoError(t, m.network.Stop(m.own.Name))
	m.runScript(createFiles + `mirrormesh publish tree --as tree --key "$KEY"; cp -r tree rsync`)
	m.restartWith(func(settings *config.Config) { settings.Storage.AdoptDirectories = []string{m.joinPath("rsync")} })
	m.waitUntil(`test "$(find "$DATA/objects" -type l | wc -l)" -ge 40`)
	page := loadManual(t, "docs/manual/recovering.md")
	m.asOperatorOf(m.own).runSection(page, "Take a backup")

	m.eraseServers()
	m.runScript("rm rsync/*")
	m.asOperatorOf(m.own).runSection(page, "A restored backup")
	m.runScript(`test "$(find -L "$DATA/objects" -type f -size +99999c | wc -l)" -ge 40`)
	require.NoError(t, m.network.Start(testnet.Names(m.network.State().Servers)...))
	m.waitUntil("mirrormesh get -r tree -o copy; diff -r tree copy")
	m.recoverArchive(page, append([]testnet.Server{m.own}, m.network.State().Servers[:3]...))
	m.waitUntil(`echo after > after; mirrormesh publish after --as after --key "$KEY"`)
}

func TestTheDocumentedBackupRestoresFilesThatAreMovingBetweenDisks(t *testing.T) {
	t.Parallel()
	m, page := startMesh(t, 1), loadManual(t, "docs/manual/recovering.md")
	operator := m.asOperatorOf(m.own)
	m.runScript(createFiles + `mirrormesh publish tree --as tree --key "$KEY"`)
	operator.runScript(`mirrormesh disk add --force "further disk"`)
	operator.waitUntil(`test -n "$(find "further disk/objects" -type f)"`)
	operator.runSection(page, "Take a backup")

	require.NoError(t, m.network.Stop(m.own.Name))
	m.runScript(`rm -r "further disk"`)
	operator.runSection(page, "A restored backup")
	require.NoError(t, m.network.Start(m.own.Name))
	m.waitUntil("mirrormesh get -r tree -o copy; diff -r tree copy")
}

func TestTheDocumentedRotationKeepsTheKeyThatAnEarlierBackupNeeds(t *testing.T) {
	t.Parallel()
	m := startMesh(t, 2)
	state, maintaining := m.network.State(), loadManual(t, "docs/manual/maintaining.md")
	names := testnet.Names(state.Servers)
	m.replacements = append([]string{"mirror.example.org", m.own.Name, "/etc/mirrormesh", filepath.Dir(m.own.KeyFile)}, m.replacements...)
	m.writeFile("operator.key", string(state.Topology.DeriveKey("operator/"+m.own.Operator).EncodePEM()))
	require.NoError(t, os.Chmod(m.joinPath("operator.key"), 0o600))
	restartAndSave := func(path string) {
		require.NoError(t, m.network.Stop(m.own.Name))
		require.NoError(t, m.network.Start(m.own.Name))
		m.waitUntil(strings.ReplaceAll(`echo NAME > NAME; mirrormesh publish NAME --as NAME --key "$KEY"`, "NAME", path))
	}
	m.runScript(`echo before > before; mirrormesh publish before --as before --key "$KEY"`)
	m.waitForHolders("before", 2)
	require.NoError(t, m.network.Backup(names...))
	m.runSection(maintaining, "Rotate the server key", "Certified as of")
	restartAndSave("lost")

	m.eraseServers()
	require.NoError(t, m.network.Restore(names...))
	m.runScript("rm -r cache")
	m.waitUntil(`test "$(curl -s "$ADMIN_URL/readyz" | grep -c not_admitted)" -gt 0`)
	m.runScript("cp /etc/mirrormesh/server.key.~1~ /etc/mirrormesh/server.key")
	require.NoError(t, m.network.Stop(m.own.Name))
	require.NoError(t, m.network.Start(m.own.Name))
	m.recoverArchive(loadManual(t, "docs/manual/recovering.md"), state.Servers)
	restartAndSave("recovered")
	m.runScript("rm new-server.key")
	m.runSection(maintaining, "Rotate the server key", "Certified as of")
	restartAndSave("rotated")
	m.runScript("mirrormesh get before -o copy; cmp before copy")
}
