package walkthrough

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

// asOperatorOf returns the machine of m with the configuration and the data directory of server.
func (m *mesh) asOperatorOf(server testnet.Server) *machine {
	result := *m.machine
	result.configFile = server.ConfigFile
	result.replacements = append([]string{"/var/lib/mirrormesh/data", server.DataDirectory, "backup.tar", server.Name + ".tar"}, m.replacements...)
	return &result
}

func (m *mesh) writeAdminKey() {
	m.writeFile("admin.key", string(m.network.State().Topology.DeriveKey("admin").EncodePEM()))
	require.NoError(m.t, os.Chmod(m.joinPath("admin.key"), 0o600))
}

// recoverArchive runs the manual's commands beside each of voters, which run.
func (m *mesh) recoverArchive(page *manual, voters []testnet.Server) {
	m.t.Helper()
	m.writeAdminKey()
	for _, voter := range voters {
		m.waitUntil(fmt.Sprintf("curl -fs %q/healthz", voter.AdminURL))
	}
	m.asOperatorOf(voters[0]).runSection(page, "A lost archive", "Continue from epoch")
	for _, voter := range voters[1:] {
		m.asOperatorOf(voter).runSection(page, "Further signatures")
	}
}

func TestThePageOnRecoveringRestoresADiskABackupAndAnArchive(t *testing.T) {
	t.Parallel()
	m, page := startMesh(t, 4), loadWholeManual(t, "docs/manual/recovering.md")
	servers := m.network.State().Servers
	restored, returning := servers[:3], servers[3]
	save := func(path string) {
		m.waitUntil(strings.ReplaceAll(`echo NAME > NAME; mirrormesh publish NAME --as NAME --key "$KEY"`, "NAME", path))
	}
	requireServed := func(server testnet.Server, path string) {
		m.waitUntil(fmt.Sprintf("curl -fs %s/files/%s | cmp - %[2]s", server.PublicURL, path))
	}
	save("before")
	m.waitForHolders("before", 4)
	for _, server := range restored {
		m.asOperatorOf(server).runSection(page, "Take a backup")
	}

	require.NoError(t, m.network.Wipe(returning.Name))
	requireServed(returning, "before")
	save("lost")
	require.NoError(t, m.network.Stop(restored[0].Name))
	m.asOperatorOf(restored[0]).runSection(page, "A restored backup")
	require.NoError(t, m.network.Start(restored[0].Name))
	requireServed(restored[0], "lost")
	m.waitForHolders("lost", 4)
	lostEpoch := strings.TrimSpace(m.runScript(`curl -fs "$PUBLIC_URL/v1/epoch" | grep -o '"epoch": *[0-9]*' | tr -dc 0-9`))

	require.NoError(t, m.network.Stop(testnet.Names(servers)...))
	for _, server := range restored {
		m.asOperatorOf(server).runSection(page, "A restored backup")
	}
	require.NoError(t, m.network.Start(testnet.Names(restored)...))
	m.recoverArchive(page, restored)
	save("recovered") // The publisher's cache has an epoch of the lost history.
	m.runScript(fmt.Sprintf(`mirrormesh get lost -o copy || test $? = 3
mirrormesh get before --epoch %s -o copy || test $? = 4
test ! -e copy
test "$(curl -s -o /dev/null -w '%%{http_code}' "$OTHER_URL/v1/epochs/%[1]s")" = 410
test "$(curl -s -o /dev/null -w '%%{http_code}' "$OTHER_URL/epochs/%[1]s/files/before")" = 410
test "$(curl -s -o /dev/null -w '%%{http_code}' "$OTHER_URL/epochs/%[1]s/files/")" = 410
test "$(curl -s -o /dev/null -w '%%{http_code}' "$OTHER_URL/dashboard/files?path=before&epoch=%[1]s")" = 410`, lostEpoch))

	require.NoError(t, m.network.Start(returning.Name))
	operator := m.asOperatorOf(returning)
	operator.waitUntil(`(mirrormesh doctor || true) | grep 'recover accept'`)
	operator.waitUntil(`curl -fs "$PUBLIC_URL/v1/status" | grep 'recover accept'`)
	operator.runSection(page, "A returning server", "Accepted")
	requireServed(returning, "recovered")
	operator.runScript(`cp "$KEY" publisher.key`)
	operator.runSection(page, "Republish the lost saves")
	require.NoError(t, m.network.Stop(restored[2].Name)) // The quorum now needs the returning voter.
	save("after")
	m.runScript(`for name in before lost recovered after; do mirrormesh get $name -o - | cmp - $name; done`)
}
