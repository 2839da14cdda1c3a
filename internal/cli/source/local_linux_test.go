package source

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestWriteThroughAMappingIsDetectedAndNeverCached(t *testing.T) {
	path, options := filepath.Join(writeTree(t, map[string]string{"data": "data"}), "data"), Options{CacheDirectory: t.TempDir()}
	writable, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer func() { require.NoError(t, writable.Close()) }()
	mapping, err := unix.Mmap(int(writable.Fd()), 0, len("data"), unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	copy(mapping, "Data")
	time.Sleep(50 * time.Millisecond) // The change time is now old enough for the cache.
	tree, _ := scanPath(t, path, options)
	copy(mapping, "DATA")
	if err := tree.CheckUnchanged(t.Context()); err == nil {
		t.Error("CheckUnchanged missed the write")
	}
	if tree, _ = scanPath(t, path, options); getFirstFile(tree).BLAKE3 != content.DescribeBytes(mapping).ID {
		t.Error("the next scan has the hash from before the write")
	}
}

func TestFinishedWriteThroughAMappingOfAFileInMemoryIsDetected(t *testing.T) {
	directory, err := os.MkdirTemp("/dev/shm", "mirrormesh-test-")
	require.NoError(t, err)
	defer func() { require.NoError(t, os.RemoveAll(directory)) }()
	path, options := filepath.Join(directory, "data"), Options{CacheDirectory: t.TempDir()}
	require.NoError(t, os.WriteFile(path, []byte("data"), 0o600))
	waitUntilStable(t, path)
	tree, _ := scanPath(t, path, options)
	writable, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	mapping, err := unix.Mmap(int(writable.Fd()), 0, len("data"), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	copy(mapping, bytes.ToUpper(mapping)) // A page that is read first is writable without another fault.
	require.NoError(t, unix.Munmap(mapping), writable.Close())
	if err := tree.CheckUnchanged(t.Context()); err == nil {
		t.Error("CheckUnchanged missed the write")
	}
	if tree, _ = scanPath(t, path, options); getFirstFile(tree).SHA256 != content.DescribeBytes([]byte("DATA")).SHA256 {
		t.Error("the next scan has the hash from before the write")
	}
}
