package client_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestUnreadableCheckpointIsNeitherIgnoredNorOverwritten(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 1)
	mesh.Publish(map[string][]byte{"file": {1}})
	options := client.Options{StateDirectory: t.TempDir()}
	running, err := client.Open(mesh.ArchiveFile, options)
	require.NoError(t, err)
	// Opening a socket fails with ENXIO, which stands for an I/O error.
	path := filepath.Join(options.StateDirectory, running.ArchiveID().String()+".checkpoint")
	require.NoError(t, syscall.Mknod(path, syscall.S_IFSOCK|0o600, 0))
	if _, err := client.Open(mesh.ArchiveFile, options); !errors.Is(err, syscall.ENXIO) {
		t.Errorf("Open: err=%v, expected ENXIO", err)
	}
	checkRead(t, running, "file", []byte{1})
	if err := running.Close(); !errors.Is(err, syscall.ENXIO) {
		t.Errorf("Close: err=%v, expected ENXIO", err)
	}
	if info, err := os.Lstat(path); err != nil || info.Mode().IsRegular() {
		t.Errorf("the unreadable checkpoint was replaced: err=%v", err)
	}
}
