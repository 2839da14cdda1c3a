package hashcache

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestEntryIsNoProofOnAFUSEMount(t *testing.T) {
	backingDirectory, mountPoint := t.TempDir(), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(backingDirectory, "file"), []byte("first"), 0o600))
	root, err := fs.NewLoopbackRoot(backingDirectory)
	require.NoError(t, err)
	server, err := fs.Mount(mountPoint, root, &fs.Options{MountOptions: fuse.MountOptions{DirectMount: true}})
	if err != nil {
		t.Skipf("this machine allows no FUSE mount: %v", err)
	}
	defer func() { require.NoError(t, server.Unmount()) }()
	cache, path := Open(t.TempDir(), mountPoint), filepath.Join(mountPoint, "file")
	defer cache.Close()
	cache.getTime = func() time.Time { return time.Now().Add(time.Hour) }
	computeFacts(t, cache, path, testFacts, func() {})
	if facts, isProven := cache.Lookup("file", statFile(t, path)); isProven || facts != testFacts {
		t.Errorf("Lookup = %v, %t; expected the facts without proof", facts, isProven)
	}
}

func TestEntryOfAnotherVolumeIsAMiss(t *testing.T) {
	cache, path := openFixture(t)
	computeFacts(t, cache, path, testFacts, func() {})
	current, _ := convertInfo(statFile(t, path))
	traits := findDeviceTraits(current.device, path)
	defer traitsByDevice.Delete(current.device)
	traits.volumeID++
	traitsByDevice.Store(current.device, traits)
	if _, isHit := cache.Lookup("file", statFile(t, path)); isHit {
		t.Error("the entry applies to another volume at the same mount point")
	}
}

func TestFileThatIsOpenForWritingIsNotStored(t *testing.T) {
	cache, path := openFixture(t)
	writable, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	computeFacts(t, cache, path, testFacts, func() {})
	require.NoError(t, writable.Close())
	if _, isHit := cache.Lookup("file", statFile(t, path)); isHit {
		t.Error("the hash was stored although a mapping could change the file without changing its times")
	}
}

func TestCacheOfAnotherUserIsNotUsed(t *testing.T) {
	path := filepath.Join(t.TempDir(), tableName)
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	if err := os.Chown(path, os.Geteuid()+1, -1); err != nil {
		t.Skipf("only root can change the owner: %v", err)
	}
	if cache := Open(filepath.Dir(path), t.TempDir()); cache != nil {
		t.Error("Open has returned the cache of another user")
	}
}
