// Package gatewaytest runs a whole gateway on a loopback socket, for the tests of its packages.
package gatewaytest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/bandwidth"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/verified"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/cache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// Every file has the time ModifiedUnix, and the archive has Address.
const (
	ModifiedUnix = 1_700_000_000
	Address      = "https://archive.example"
)

// Server is a Gateway on a loopback socket with a real object store.
type Server struct {
	download.Mirror
	*objectstore.Store
	T         testing.TB
	Gateway   *gateway.Gateway
	Config    gateway.Config
	Directory string
	DamagedID sync.Map
	Stop      func()
	Transport *http.Transport
}

// ReportDamage records id in DamagedID.
func (s *Server) ReportDamage(id content.ID) { s.DamagedID.Store(id, true) }

// StartServer starts a Server that ends with the test.
func StartServer(t testing.TB, catalog lookup.Catalog, configure ...func(*gateway.Config)) *Server {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return StartServerOn(t, listener, catalog, configure...)
}

// StartServerOn is StartServer with its own listener.
func StartServerOn(t testing.TB, listener net.Listener, catalog lookup.Catalog, configure ...func(*gateway.Config)) *Server {
	t.Helper()
	server := &Server{T: t, Directory: t.TempDir(), Transport: new(http.Transport)}
	server.Mirror = download.Mirror{ID: signing.GenerateKey().Public(), URL: "http://" + listener.Addr().String(), Verified: true}
	server.Store = OpenStore(t, server.Directory)
	config := gateway.Config{Config: verified.Config{Catalog: catalog, Local: server, ServerID: server.ID, Downloader: download.New(download.Options{})}}
	config.Cache = cache.Config{Directory: filepath.Join(server.Directory, "cache"), CapacityBytes: 32 << 20}
	for _, apply := range configure {
		apply(&config)
	}
	if config.Bandwidth == nil {
		config.Bandwidth = bandwidth.New(bandwidth.Config{})
	}
	var err error
	server.Config = config
	server.Gateway, err = gateway.New(config)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan error)
	go func() { stopped <- server.Gateway.Serve(ctx, listener) }()
	server.Stop = sync.OnceFunc(func() {
		config.Downloader.(*download.Downloader).Close()
		server.Transport.CloseIdleConnections()
		cancel()
		if err := <-stopped; err != nil {
			t.Errorf("Serve: %v", err)
		}
	})
	t.Cleanup(server.Stop)
	return server
}

// Corrupt flips one bit of a stored object in place.
func (s *Server) Corrupt(data []byte, offset int) {
	s.T.Helper()
	name := content.DescribeBytes(data).ID.String()
	path := filepath.Join(s.Directory, "objects", name[:2], name)
	if err := os.Chmod(path, 0o600); err != nil {
		s.T.Fatal(err)
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err == nil {
		_, err = file.WriteAt([]byte{data[offset] ^ 1}, int64(offset))
		_ = file.Close()
	}
	if err != nil {
		s.T.Fatal(err)
	}
}

// Response is a response whose body has been read.
type Response struct {
	Status        int
	Header        http.Header
	ContentLength int64
	Body          []byte
	ReadError     error
}

// Fetch sends one request. headers alternates names and values.
func (s *Server) Fetch(method, target string, headers ...string) Response {
	s.T.Helper()
	request, err := http.NewRequest(method, s.URL+target, nil)
	if err != nil {
		s.T.Fatal(err)
	}
	for index := 0; index < len(headers); index += 2 {
		request.Header.Add(headers[index], headers[index+1])
	}
	response, err := s.Transport.RoundTrip(request)
	if err != nil {
		s.T.Fatal(err)
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	return Response{response.StatusCode, response.Header, response.ContentLength, body, err}
}

// ExpectBody fails the test unless target has status 200 and that body.
func (s *Server) ExpectBody(target string, expected []byte) {
	s.T.Helper()
	actual := s.Fetch("GET", target)
	if actual.Status != http.StatusOK || actual.ReadError != nil || actual.ContentLength != int64(len(expected)) || !bytes.Equal(actual.Body, expected) {
		s.T.Fatalf("GET %s = %d with %d bytes (%.80q), %v; expected the file's %d", target, actual.Status, len(actual.Body), actual.Body, actual.ReadError, len(expected))
	}
}

// ExpectStatus fails the test unless target has that status.
func (s *Server) ExpectStatus(target string, expected int) {
	s.T.Helper()
	if actual := s.Fetch("GET", target); actual.Status != expected {
		s.T.Errorf("GET %s = %d %.80q, expected %d", target, actual.Status, actual.Body, expected)
	}
}

// GenerateData returns random bytes that depend only on size.
func GenerateData(size int) []byte {
	var seed [32]byte
	copy(seed[:], fmt.Sprint(size))
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(seed).Read(data)
	return data
}

// Publish stores data on the holders and commits it under path.
func Publish(catalog *Catalog, path string, data []byte, holders ...*Server) content.Object {
	for _, holder := range holders {
		StoreData(holder.T, holder.Store, data)
	}
	return catalog.Commit(path, data)
}

// OpenStore opens an object store.
func OpenStore(t testing.TB, directory string) *objectstore.Store {
	store, err := objectstore.Open(directory, objectstore.Options{})
	require.NoError(t, err)
	return store
}

// StoreData commits data to store.
func StoreData(t testing.TB, store *objectstore.Store, data []byte) {
	batch := store.NewBatch()
	require.NoError(t, errors.Join(batch.Add(content.DescribeBytes(data), bytes.NewReader(data)), batch.Commit(nil)))
}

// ListCacheFiles returns the files of the cached pieces.
func (s *Server) ListCacheFiles() []string {
	paths, _ := filepath.Glob(filepath.Join(s.Config.Cache.Directory, "*"))
	return paths
}
