package download

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// The descriptor budget is fixed at its first use, so the test runs in a process of its own.
func TestIdleConnectionsFollowTheOpenFileLimit(t *testing.T) {
	const childVariable, descriptorLimit = "MIRRORMESH_TEST_POOL_CHILD", 1024
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1")
		if output, err := child.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, output)
		}
		return
	}
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: descriptorLimit, Max: descriptorLimit}))
	pool := newConnectionPool(Options{})
	defer pool.closeIdle(0)
	for index := range descriptorLimit {
		target, err := pool.findEndpoint(fmt.Sprint("http://mirror-", index%64, ".invalid"))
		require.NoError(t, err)
		socket, _ := net.Pipe()
		pool.putIdle(&connection{socket: newReaderSocket(socket, func() {}), stream: socket, endpoint: target})
	}
	if pool.idleCount == 0 || pool.idleCount > descriptorLimit/8 {
		t.Errorf("idleCount=%d, expected 1 to %d", pool.idleCount, descriptorLimit/8)
	}
}
