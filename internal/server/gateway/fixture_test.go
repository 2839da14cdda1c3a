package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/cache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	testModifiedUnix = 1_700_000_000
	testAddress      = "https://archive.example"
)

// fakeCatalog keeps a copy of the file list for each epoch.
type fakeCatalog struct {
	mutex      sync.Mutex
	epochs     []map[string]File
	mirrors    []download.Mirror
	isIsolated atomic.Bool
	isStaged   atomic.Bool
	// onConfirm, if not nil, runs in ConfirmEpoch.
	onConfirm func()
}

func newFakeCatalog() *fakeCatalog { return &fakeCatalog{epochs: []map[string]File{{}}} }

// commit starts an epoch in which path has data, or is retired if data is nil.
func (c *fakeCatalog) commit(path string, data []byte) content.Object {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	files, object := maps.Clone(c.epochs[len(c.epochs)-1]), content.DescribeBytes(data)
	files[path] = File{Path: path, Object: object, AddedEpoch: uint64(len(c.epochs)), ModifiedUnix: testModifiedUnix, AddedUnix: time.Now().Unix()}
	if data == nil {
		delete(files, path)
	}
	c.epochs = append(c.epochs, files)
	return object
}

func (c *fakeCatalog) setMirrors(servers ...*testServer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.mirrors = nil
	for _, server := range servers {
		c.mirrors = append(c.mirrors, server.Mirror)
	}
}

func (c *fakeCatalog) IsStaged(content.ID) bool { return c.isStaged.Load() }

func (c *fakeCatalog) ResolveLocally(reference Reference) (File, uint64, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	newest := uint64(len(c.epochs) - 1)
	epoch := newest
	if reference.Kind == ByPath && reference.Epoch != LatestEpoch {
		epoch = reference.Epoch
		if epoch > newest {
			return File{}, newest, ErrNotFound
		}
	}
	for index, files := range slices.Backward(c.epochs[:epoch+1]) {
		for path, file := range files {
			if reference.Kind == ByPath && strings.HasPrefix(path, reference.Path+"/") {
				return File{}, newest, ErrIsDirectory
			}
			if ![]bool{path == reference.Path, file.Object.ID == reference.Hash, file.Object.SHA256 == reference.Hash}[reference.Kind] {
				continue
			}
			if uint64(index) < epoch {
				return File{}, newest, ErrRetired
			}
			return file, newest, nil
		}
	}
	return File{}, newest, ErrNotFound
}

func (c *fakeCatalog) Resolve(_ context.Context, reference Reference) (File, error) {
	file, _, err := c.ResolveLocally(reference)
	file.IsUnconfirmed = err == nil && c.isIsolated.Load()
	return file, err
}

func (c *fakeCatalog) RefreshEpoch(context.Context) (uint64, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return uint64(len(c.epochs) - 1), nil
}

func (c *fakeCatalog) ConfirmEpoch(ctx context.Context) (uint64, bool, error) {
	if c.onConfirm != nil {
		c.onConfirm()
	}
	epoch, err := c.RefreshEpoch(ctx)
	return epoch, !c.isIsolated.Load(), err
}

func (c *fakeCatalog) List(_ context.Context, query ListQuery, visit func(ListEntry) error) error {
	c.mutex.Lock()
	files := c.epochs[query.Epoch]
	c.mutex.Unlock()
	for _, path := range slices.Sorted(maps.Keys(files)) {
		name, isBelow := strings.CutPrefix("/"+path, strings.TrimSuffix("/"+query.Directory, "/")+"/")
		if !query.IsRecursive {
			name = strings.SplitAfter(name, "/")[0]
		}
		if !isBelow || name <= query.AfterName {
			continue
		}
		query.AfterName = name
		name, isDirectory := strings.CutSuffix(name, "/")
		if err := visit(ListEntry{Name: name, IsDirectory: isDirectory, File: files[path]}); err != nil {
			return err
		}
	}
	return nil
}

func (c *fakeCatalog) Mirrors(context.Context, File) ([]download.Mirror, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.mirrors), nil
}

// testServer is a Gateway on a loopback socket with a real object store.
type testServer struct {
	download.Mirror
	*objectstore.Store
	t         testing.TB
	gateway   *Gateway
	directory string
	damagedID sync.Map
	stop      func()
	transport *http.Transport
}

func (s *testServer) ReportDamage(id content.ID) { s.damagedID.Store(id, true) }

func startServer(t testing.TB, catalog Catalog, configure ...func(*Config)) *testServer {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return startServerOn(t, listener, catalog, configure...)
}

func startServerOn(t testing.TB, listener net.Listener, catalog Catalog, configure ...func(*Config)) *testServer {
	t.Helper()
	server := &testServer{t: t, directory: t.TempDir(), transport: new(http.Transport)}
	server.Mirror = download.Mirror{ID: signing.GenerateKey().Public(), URL: "http://" + listener.Addr().String(), Verified: true}
	server.Store = openStore(t, server.directory)
	config := Config{Catalog: catalog, Local: server, ServerID: server.ID, Downloader: download.New(download.Options{})}
	config.Cache = cache.Config{Directory: filepath.Join(server.directory, "cache"), CapacityBytes: 32 << 20}
	for _, apply := range configure {
		apply(&config)
	}
	var err error
	server.gateway, err = New(config)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan error)
	go func() { stopped <- server.gateway.Serve(ctx, listener) }()
	server.stop = sync.OnceFunc(func() {
		config.Downloader.Close()
		server.transport.CloseIdleConnections()
		cancel()
		if err := <-stopped; err != nil {
			t.Errorf("Serve: %v", err)
		}
	})
	t.Cleanup(server.stop)
	return server
}

// corrupt flips one bit of a stored object in place.
func (s *testServer) corrupt(data []byte, offset int) {
	s.t.Helper()
	name := content.DescribeBytes(data).ID.String()
	path := filepath.Join(s.directory, "objects", name[:2], name)
	if err := os.Chmod(path, 0o600); err != nil {
		s.t.Fatal(err)
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err == nil {
		_, err = file.WriteAt([]byte{data[offset] ^ 1}, int64(offset))
		_ = file.Close()
	}
	if err != nil {
		s.t.Fatal(err)
	}
}

type testResponse struct {
	status        int
	header        http.Header
	contentLength int64
	body          []byte
	readError     error
}

// fetch sends one request. headers alternates names and values.
func (s *testServer) fetch(method, target string, headers ...string) testResponse {
	s.t.Helper()
	request, err := http.NewRequest(method, s.URL+target, nil)
	if err != nil {
		s.t.Fatal(err)
	}
	for index := 0; index < len(headers); index += 2 {
		request.Header.Add(headers[index], headers[index+1])
	}
	response, err := s.transport.RoundTrip(request)
	if err != nil {
		s.t.Fatal(err)
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	return testResponse{response.StatusCode, response.Header, response.ContentLength, body, err}
}

func (s *testServer) expectBody(target string, expected []byte) {
	s.t.Helper()
	actual := s.fetch("GET", target)
	if actual.status != http.StatusOK || actual.readError != nil || actual.contentLength != int64(len(expected)) || !bytes.Equal(actual.body, expected) {
		s.t.Fatalf("GET %s = %d with %d bytes (%.80q), %v; expected the file's %d", target, actual.status, len(actual.body), actual.body, actual.readError, len(expected))
	}
}

func (s *testServer) expectStatus(target string, expected int) {
	s.t.Helper()
	if actual := s.fetch("GET", target); actual.status != expected {
		s.t.Errorf("GET %s = %d %.80q, expected %d", target, actual.status, actual.body, expected)
	}
}

func generateData(size int) []byte {
	var seed [32]byte
	copy(seed[:], fmt.Sprint(size))
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(seed).Read(data)
	return data
}

// publish stores data on the holders and commits it under path.
func publish(catalog *fakeCatalog, path string, data []byte, holders ...*testServer) content.Object {
	for _, holder := range holders {
		storeData(holder.t, holder.Store, data)
	}
	return catalog.commit(path, data)
}

func openStore(t testing.TB, directory string) *objectstore.Store {
	store, err := objectstore.Open(directory, objectstore.Options{})
	if err != nil {
		t.Fatal(err)
	}
	return store
}

func storeData(t testing.TB, store *objectstore.Store, data []byte) {
	batch := store.NewBatch()
	if err := errors.Join(batch.Add(content.DescribeBytes(data), bytes.NewReader(data)), batch.Commit(nil)); err != nil {
		t.Fatal(err)
	}
}

func (*fakeCatalog) FindAddress(context.Context) (string, error) { return testAddress, nil }

func (*fakeCatalog) DescribeLink() protocol.Link { return protocol.Link{} }

func waitUntil(t *testing.T, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !isDone(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}
