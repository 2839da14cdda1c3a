package promises

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

// The requests wait in the kernel during the pause, so the server sees them before any peer's message is handled.
func TestResumedServerServesNoRetiredBytes(t *testing.T) {
	topology := testnet.Topology{Seed: *seed, OperatorCount: 5, ServerCount: 5, Acceleration: 10}
	network := startNetwork(t, topology, "")
	ctx, server, source := t.Context(), network.State().Servers[3], filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(source, []byte("retired content"), 0o644))
	_, err := network.Publish(ctx, source, "file")
	require.NoError(t, err)
	_, err = testnet.Fetch(ctx, server.PublicURL+"/files/file")
	require.NoError(t, err)

	require.NoError(t, network.Pause(server.Name))
	_, err = network.RunProduct(ctx, "retire", "file", "--key", network.State().PublisherKey, "--reason", "test")
	require.NoError(t, err)
	require.NoError(t, testnet.Sleep(ctx, 3*topology.Policy().EpochInterval))
	var connections []net.Conn
	for range 8 {
		connection, err := net.Dial("tcp", strings.TrimPrefix(server.PublicURL, "http://"))
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, connection.Close()) })
		_, err = io.WriteString(connection, "GET /files/file HTTP/1.1\r\nHost: test\r\nConnection: close\r\n\r\n")
		require.NoError(t, err)
		connections = append(connections, connection)
	}
	require.NoError(t, network.Resume(server.Name))
	for _, connection := range connections {
		response, err := io.ReadAll(connection)
		require.NoError(t, err)
		if actual, _, _ := strings.Cut(string(response), "\r\n"); !strings.Contains(actual, " 410 ") && !strings.Contains(actual, " 503 ") {
			t.Errorf("status line = %q, expected 410 or 503 three epoch intervals after the retirement", actual)
		}
	}
}
