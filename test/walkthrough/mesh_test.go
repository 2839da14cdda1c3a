package walkthrough

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testprogram"
)

// acceleration divides the policy's intervals, so that an audit takes place every 6 s.
const acceleration = 5

// mesh is a test network of one server for each operator. Its machine belongs to the operator of
// the last server, whose files and addresses scripts find in $DATA, $PUBLIC_URL and $ADMIN_URL.
type mesh struct {
	*machine
	network *testnet.Network
	own     testnet.Server
}

// startMesh returns a mesh that accepts a publish. Its processes trust the certificates in ca.pem.
func startMesh(t *testing.T, operatorCount int) *mesh {
	t.Helper()
	m := &mesh{machine: newMachine(t, "Example Institute")}
	trustVariable := "SSL_CERT_FILE=" + m.createAuthority()
	var err error
	m.network, err = testnet.Create(testnet.Options{
		Topology:  testnet.Topology{OperatorCount: operatorCount, ServerCount: operatorCount, Acceleration: acceleration, ShardBits: 6},
		Directory: m.joinPath("mesh"), BinaryDirectory: m.binaryDirectory, Attached: true, Environment: []string{"GOMAXPROCS=2", trustVariable},
	})
	require.NoError(t, err)
	state := m.network.State()
	m.own = state.Servers[operatorCount-1]
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("log of %s:\n%s", m.own.Name, m.own.ReadLogTail())
		}
		require.NoError(t, m.network.Down())
	})
	m.archiveFile, m.configFile = state.ArchiveFile, m.own.ConfigFile
	m.environment = []string{
		trustVariable, "CURL_CA_BUNDLE=" + m.joinPath("ca.pem"), "KEY=" + state.PublisherKey, "OTHER_URL=" + state.Servers[0].PublicURL,
		"DATA=" + m.own.DataDirectory, "PUBLIC_URL=" + m.own.PublicURL, "ADMIN_URL=" + m.own.AdminURL,
	}
	require.NoError(t, m.network.Start(testnet.Names(state.Servers)...))
	require.NoError(t, m.network.WaitUntilWritable(m.newContext()))
	m.runScript(createSources)
	return m
}

func (m *machine) newContext() context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), waitTimeout)
	m.t.Cleanup(cancel)
	return ctx
}

// editConfig rewrites the machine's configuration file, and returns its new values.
func (m *machine) editConfig(edit func(*config.Config)) config.Config {
	m.t.Helper()
	settings, err := config.Load(m.configFile)
	require.NoError(m.t, err)
	edit(&settings)
	require.NoError(m.t, os.WriteFile(m.configFile, settings.Encode(), 0o600))
	return settings
}

// restartWith restarts the operator's server with a changed configuration.
func (m *mesh) restartWith(edit func(*config.Config)) {
	m.t.Helper()
	require.NoError(m.t, m.network.Stop(m.own.Name))
	m.environment = append(m.environment, "PUBLIC_URL="+m.editConfig(edit).Public.URL)
	require.NoError(m.t, m.network.Start(m.own.Name))
	m.waitUntil(`curl -fsS "$ADMIN_URL/readyz"`)
}

// waitForHolders waits until the attestations show operatorCount audited holders of path.
func (m *mesh) waitForHolders(path string, operatorCount int) {
	m.t.Helper()
	m.waitUntil(fmt.Sprintf(`mirrormesh holders %q --json | grep '"operator_count": %d'`, path, operatorCount))
}

// requireFullService checks, in a mesh of 4 operators, that the operator's server takes an upload,
// passes an audit of it, and serves it.
func (m *mesh) requireFullService() {
	m.t.Helper()
	m.waitUntil(`mirrormesh servers --json | grep -F "\"$PUBLIC_URL\""`)
	// While another server is stopped, a save needs this one's receipt and its vote.
	otherName := m.network.State().Servers[2].Name
	require.NoError(m.t, m.network.Stop(otherName))
	m.runScript(`mirrormesh publish survey --as survey --key "$KEY" --server "$PUBLIC_URL"`, "Saved: 3 added")
	require.NoError(m.t, m.network.Start(otherName))
	m.waitForHolders("survey/model #1 é.bin", 4)
	m.runScript(`curl -fsS --globoff "$PUBLIC_URL/files/survey/model%20%231%20%C3%A9.bin" | cmp - survey/model*`)
	m.waitUntil("mirrormesh doctor")
}

// reserveAddress returns an unused address on host, or skips the test if the machine lacks host.
func reserveAddress(t *testing.T, host string) string {
	t.Helper()
	listener, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
	if err != nil {
		t.Skipf("listen on %s: %v", host, err)
	}
	require.NoError(t, listener.Close())
	return listener.Addr().String()
}

// runVerifier checks file with the JavaScript verifier.
func (m *machine) runVerifier(kind, file, expectedText string) {
	m.t.Helper()
	testprogram.Require(m.t, "node")
	directory := resolveRepositoryPath(m.t, "verifier")
	if _, err := os.Stat(filepath.Join(directory, "node_modules")); err != nil {
		testprogram.ReportMissing(m.t, fmt.Errorf("run `make verifier`: %w", err))
	}
	archive, err := trustfile.Load(m.archiveFile)
	require.NoError(m.t, err)
	m.runScript(fmt.Sprintf("node %q %s %s %q", filepath.Join(directory, "verify.js"), kind, archive.ArchiveID, file), expectedText)
}
