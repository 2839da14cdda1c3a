package mount

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/fstest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return data
}

// startMount mounts directory of the newest epoch until the test ends or stop is called.
func startMount(t *testing.T, mesh *apitest.Mesh, directory string, outageTimeout time.Duration, edits ...func(*Config)) (mountPoint string, stop func() error) {
	t.Helper()
	if err := CheckSupport(); err != nil {
		t.Skip(err)
	}
	archive, err := client.Open(mesh.ArchiveFile, client.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, archive.Close()) })
	ctx, cancel := context.WithCancel(t.Context())
	cache, err := client.NewCache(archive, client.CacheOptions{})
	require.NoError(t, err)
	snapshot, err := cache.OpenSnapshot(ctx, client.SnapshotOptions{Directory: directory})
	require.NoError(t, err)
	mountPoint = filepath.Join(t.TempDir(), "a, b")
	require.NoError(t, os.Mkdir(mountPoint, 0o755))
	mounted, ended := make(chan struct{}), make(chan struct{})
	var serveErr error
	go func() {
		defer close(ended)
		config := Config{
			Archive: archive, Cache: cache, Snapshot: snapshot, Directory: directory, MountPoint: mountPoint, OutageTimeout: outageTimeout,
			PollInterval: 20 * time.Millisecond, Logger: slog.New(slog.DiscardHandler), OnMounted: func() error { close(mounted); return nil },
		}
		for _, edit := range edits {
			edit(&config)
		}
		serveErr = Serve(ctx, config)
	}()
	stop = func() error {
		cancel()
		<-ended
		return serveErr
	}
	t.Cleanup(func() { require.NoError(t, stop()) })
	select {
	case <-mounted:
	case <-ended:
		t.FailNow() // The cleanup reports serveErr.
	}
	return mountPoint, stop
}

func checkReadError(t *testing.T, mountPoint, name string, expected syscall.Errno) {
	t.Helper()
	if data, err := os.ReadFile(filepath.Join(mountPoint, name)); !errors.Is(err, expected) {
		t.Errorf("read %.40q: data=%.20q err=%v, expected %v", name, data, err, expected)
	}
}

func checkContent(t *testing.T, mountPoint, name string, expected []byte) {
	t.Helper()
	if actual, err := os.ReadFile(filepath.Join(mountPoint, name)); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("read %.40q: size=%d err=%v, expected the %d published bytes", name, len(actual), err, len(expected))
	}
}

func TestMountShowsOneEpochOfOneDirectory(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 2)
	files := map[string][]byte{
		"empty": {}, "a.b": {1}, "a/b/c": generateBytes(4097), "large": generateBytes(3<<20 + 1), "é \n%": {2}, "blake3:00": {3}, strings.Repeat("n", 1024): {4},
	}
	published := map[string][]byte{"set2/other": {5}}
	for name, data := range files {
		published["set/"+name] = data
	}
	mesh.Publish(published)
	mountPoint, _ := startMount(t, mesh, "set", 0)
	mesh.Publish(map[string][]byte{"set/later": {6}, "set/a.b": {7, 7}})
	mesh.Source.Apply(changesettest.Delete(mesh.Source.Tree(), "set/a/b/c"))
	for name, data := range files {
		checkContent(t, mountPoint, name, data)
	}
	require.NoError(t, fstest.TestFS(os.DirFS(filepath.Join(mountPoint, "a")), "b/c"))
	if entries, err := os.ReadDir(mountPoint); len(entries) != len(files) {
		t.Errorf("entries=%v err=%v, expected %d", entries, err, len(files))
	}
	for _, name := range []string{"later", "other", "a/absent", "lar", "\xff"} {
		checkReadError(t, mountPoint, name, syscall.ENOENT)
	}
	for _, err := range []error{
		os.WriteFile(mountPoint+"/new", nil, 0o644), os.WriteFile(mountPoint+"/a.b", nil, 0o644), os.Remove(mountPoint + "/a.b"), os.Chmod(mountPoint+"/a.b", 0o644),
	} {
		if !errors.Is(err, syscall.EROFS) {
			t.Errorf("err=%v, expected EROFS", err)
		}
	}
}

func TestLargeListingIsCompleteAfterASeek(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 1)
	files, expected := map[string][]byte{}, []string{}
	for index := range 2000 {
		expected = append(expected, fmt.Sprintf("%04d", index))
		files[expected[index]] = []byte{1}
	}
	mesh.Publish(files)
	mountPoint, _ := startMount(t, mesh, "", 0)
	directory, err := os.Open(mountPoint)
	require.NoError(t, err)
	defer func() { require.NoError(t, directory.Close()) }()
	for _, count := range []int{700, len(expected), len(expected)} {
		_, err = directory.Seek(0, io.SeekStart)
		require.NoError(t, err)
		if actual, err := directory.Readdirnames(count); !slices.Equal(actual, expected[:count]) {
			t.Fatalf("nameCount=%d err=%v, expected the first %d", len(actual), err, count)
		}
	}
	var lastInode uint64 // cp reads in the order of these numbers.
	for _, name := range expected {
		var status syscall.Stat_t
		if err := syscall.Stat(filepath.Join(mountPoint, name), &status); err != nil || status.Size != 1 || status.Ino <= lastInode {
			t.Fatalf("name=%s: size=%d inode=%d err=%v, expected size 1 and an inode above %d", name, status.Size, status.Ino, err, lastInode)
		}
		lastInode = status.Ino
	}
}

func TestRetiredFileIsAnIOErrorEvenFromTheKernelCache(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 1)
	large := generateBytes(1 << 20)
	epoch := mesh.Publish(map[string][]byte{
		"set/before": {1}, "set/empty": {}, "set/chunks/0/0": {2}, "set/deleted/file": {3}, "set/cached": large, "set/replaced": {4}, "set/unread": {5}, "set/kept": {6},
	})
	mesh.Source.Retire("consent", "set/before", "set/empty", "set/chunks/0/0")
	mesh.Source.Apply(changesettest.Delete(mesh.Source.Tree(), "set/deleted/file"))
	mountPoint, _ := startMount(t, mesh, "set", 0)
	for _, name := range []string{"before", "empty", "chunks/0/0"} {
		if _, err := os.Stat(filepath.Join(mountPoint, name)); err != nil {
			t.Errorf("stat %q: %v, which programs take for absence", name, err)
		}
		checkReadError(t, mountPoint, name, syscall.EIO)
	}
	if _, err := os.ReadDir(mountPoint + "/chunks"); !errors.Is(err, syscall.EIO) {
		t.Errorf("list a retired directory: err=%v, expected EIO", err)
	}
	checkReadError(t, mountPoint, "chunks/0/1", syscall.ENOENT)
	checkReadError(t, mountPoint, "deleted", syscall.ENOENT)

	checkContent(t, mountPoint, "cached", large)
	checkContent(t, mountPoint, "replaced", []byte{4})
	open, err := os.Open(mountPoint + "/cached")
	require.NoError(t, err)
	defer func() { require.NoError(t, open.Close()) }()
	mesh.Publish(map[string][]byte{"set/replaced": {7}})
	mesh.Source.RetireVersion("consent", "set/replaced", epoch)
	mesh.Source.Retire("consent", "set/cached", "set/unread")
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	require.NoError(t, testnet.WaitUntil(ctx, func() error {
		_, openErr := open.ReadAt(make([]byte, 1), 500_000)
		if _, err := os.ReadFile(mountPoint + "/replaced"); !errors.Is(err, syscall.EIO) || !errors.Is(openErr, syscall.EIO) {
			return errors.Join(errors.New("expected EIO twice"), err, openErr)
		}
		return nil
	}))
	checkReadError(t, mountPoint, "cached", syscall.EIO)
	checkReadError(t, mountPoint, "unread", syscall.EIO)
	checkContent(t, mountPoint, "kept", []byte{6})
}

func TestWrongBytesAreAnIOErrorUntilAMirrorIsHonest(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 1)
	data := generateBytes(600_000)
	mesh.Publish(map[string][]byte{"file": data})
	mountPoint, _ := startMount(t, mesh, "", 0)
	mesh.Servers[0].SetFault(apitest.RewriteBody(func(request *http.Request, body []byte) []byte {
		if apitest.IsObjectRequest(request) && len(body) > 0 {
			body[len(body)-1] ^= 1
		}
		return body
	}))
	if actual, err := os.ReadFile(mountPoint + "/file"); !errors.Is(err, syscall.EIO) || !bytes.HasPrefix(data, actual) {
		t.Errorf("size=%d err=%v, expected only published bytes and EIO", len(actual), err)
	}
	mesh.Servers[0].SetFault(nil)
	checkContent(t, mountPoint, "file", data)
}

func TestOutageDelaysARequestAndHidesNoFile(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 1)
	files := map[string][]byte{}
	for index := range 2000 { // The mount starts with only the first pages of this manifest.
		files[fmt.Sprintf("directory/%04d", index)] = []byte{1}
	}
	mesh.Publish(files)
	failingMount, _ := startMount(t, mesh, "", 0)
	waitingMount, _ := startMount(t, mesh, "", time.Minute)
	defaultMount, _ := startMount(t, mesh, "", 0, func(config *Config) { config.WaitsForNames = true })
	var isDown atomic.Bool
	isDown.Store(true)
	mesh.Servers[0].SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if isDown.Load() {
			panic(http.ErrAbortHandler)
		}
		honest.ServeHTTP(writer, request)
	})
	var delayed sync.WaitGroup
	delayed.Go(func() { checkContent(t, waitingMount, "directory/1500", []byte{1}) })
	delayed.Go(func() {
		if _, err := os.Stat(defaultMount + "/directory/1500"); err != nil {
			t.Errorf("stat: err=%v, expected it to outlast the outage", err)
		}
	})
	checkReadError(t, failingMount, "directory/1500", syscall.EIO)
	if _, err := os.ReadDir(failingMount + "/directory"); !errors.Is(err, syscall.EIO) {
		t.Errorf("list: err=%v, expected EIO", err)
	}
	isDown.Store(false)
	delayed.Wait()
	checkContent(t, failingMount, "directory/1500", []byte{1})
}

func TestUnconfirmedEpochReportsNoPathAsAbsent(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 1)
	mesh.Publish(map[string][]byte{"file": {1}})
	mesh.Servers[0].IsIsolated.Store(true)
	mountPoint, _ := startMount(t, mesh, "", time.Hour)
	checkContent(t, mountPoint, "file", []byte{1})
	checkReadError(t, mountPoint, "absent", syscall.EIO)
}

func TestMissIsAbsentOnceAConfirmedEpochLacksThePathToo(t *testing.T) {
	t.Parallel()
	for _, hasLaterEpoch := range []bool{false, true} {
		mesh := apitest.Start(t, 1)
		mesh.Publish(map[string][]byte{"file": {1}, "retired": {2}})
		mesh.Source.Retire("consent", "retired")
		mesh.Servers[0].IsIsolated.Store(true)
		mountPoint, _ := startMount(t, mesh, "", time.Hour)
		checkReadError(t, mountPoint, "absent", syscall.EIO)
		expected := syscall.ENOENT
		if hasLaterEpoch { // The mount cannot tell whether that publish had returned before its start.
			expected = syscall.EIO
			mesh.Publish(map[string][]byte{"file": {3}, "later": {4}, "directory/later": {5}})
		}
		mesh.Servers[0].IsIsolated.Store(false)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		require.NoError(t, testnet.WaitUntil(ctx, func() error {
			if _, err := os.Stat(mountPoint + "/absent"); !errors.Is(err, fs.ErrNotExist) {
				return errors.Join(errors.New("expected ENOENT"), err)
			}
			return nil
		}))
		cancel()
		checkReadError(t, mountPoint, "later", expected)
		checkReadError(t, mountPoint, "directory/later", expected)
		checkContent(t, mountPoint, "file", []byte{1})
		_, err := os.Stat(mountPoint + "/retired")
		require.NoError(t, err)
		checkReadError(t, mountPoint, "retired", syscall.EIO)
	}
}

func TestStopUnmountsDespiteAnOpenFile(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 1)
	mesh.Publish(map[string][]byte{"file": {1}})
	mountPoint, stop := startMount(t, mesh, "", 0)
	if _, err := prepareMountPoint(mountPoint); !errors.Is(err, client.ErrInvalidArgument) {
		t.Errorf("a second mount: err=%v, expected ErrInvalidArgument", err)
	}
	open, err := os.Open(mountPoint + "/file")
	require.NoError(t, err)
	defer func() { _ = open.Close() }()
	require.NoError(t, stop())
	if _, err := os.Stat(mountPoint + "/file"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("stat after the unmount: err=%v, expected ErrNotExist", err)
	}
}

func TestMissingHelperNamesItsPackage(t *testing.T) {
	t.Setenv("PATH", t.TempDir())
	if err := CheckSupport(); !errors.Is(err, ErrUnsupported) || !strings.Contains(err.Error(), "apt install fuse3") {
		t.Errorf("err=%v, expected ErrUnsupported and the package", err)
	}
}

func TestNodeLastsUntilEveryLookupIsForgotten(t *testing.T) {
	nodes := newNodeTable()
	nodeID := nodes.add(&node{name: "name"})
	nodes.add(&node{name: "name"})
	for _, expected := range []uint64{nodeID, 0} {
		nodes.forget(nodeID, 1)
		if actual := nodes.findID("name"); actual != expected {
			t.Errorf("nodeID=%d after forget, expected %d", actual, expected)
		}
	}
	if len(nodes.byID) != 1 || nodes.add(&node{name: "other"}) == nodeID {
		t.Errorf("nodes=%v, expected only the root and then a new ID", nodes.byID)
	}
}
