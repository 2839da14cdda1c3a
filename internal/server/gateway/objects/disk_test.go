package objects_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// stalledDisk has no page cache. Its reads wait while mutex is locked.
type stalledDisk struct {
	backend.FileSystem
	mutex sync.RWMutex
	// healthyPath, if not empty, is part of the path of the files whose reads never wait.
	healthyPath string
}

type stalledFile struct {
	backend.File
	disk *stalledDisk
}

func (d *stalledDisk) Open(path string) (backend.File, error) {
	file, err := d.FileSystem.Open(path)
	if d.healthyPath != "" && strings.Contains(path, d.healthyPath) {
		return stalledFile{file, &stalledDisk{}}, err
	}
	return stalledFile{file, d}, err
}

func (f stalledFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.disk.mutex.RLock()
	defer f.disk.mutex.RUnlock()
	return f.File.ReadAt(buffer, offset)
}

// startStalledServer returns once the server refuses stalledTarget, of which one read waits for the disk. Reads of healthyTarget do not wait.
func startStalledServer(t *testing.T) (server *gatewaytest.Server, stalledTarget, healthyTarget string) {
	t.Helper()
	catalog, disk, data := gatewaytest.NewCatalog(), &stalledDisk{FileSystem: backend.OS}, gatewaytest.GenerateData(100_000)
	server = gatewaytest.StartServer(t, catalog, func(config *gateway.Config) {
		store, err := objectstore.Open(t.TempDir(), objectstore.Options{FileSystem: disk})
		require.NoError(t, err)
		config.Local.(*gatewaytest.Server).Store = store
	})
	query := download.ObjectQuery{Object: gatewaytest.Publish(catalog, "f", data, server), Span: content.Span{Length: int64(len(data))}}
	target := string(query.AppendTarget(nil))
	query.Object = gatewaytest.Publish(catalog, "g", append(data[1:], 0), server)
	disk.healthyPath = query.Object.ID.String()[8:]
	disk.mutex.Lock()
	t.Cleanup(disk.mutex.Unlock)
	go func() {
		if response, err := http.Get(server.URL + target); err == nil {
			_ = response.Body.Close()
		}
	}()
	require.WaitUntil(t, time.Minute, "a refusal", func() bool {
		response, err := (&http.Client{Timeout: 100 * time.Millisecond}).Get(server.URL + target + "&wait=20")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusServiceUnavailable
	})
	return server, target, string(query.AppendTarget(nil))
}

func TestOneStalledReadRefusesNoOtherFile(t *testing.T) {
	server, _, target := startStalledServer(t)
	response, err := http.Get(server.URL + target + "&wait=20")
	require.NoError(t, err)
	_ = response.Body.Close()
	if response.StatusCode != http.StatusOK {
		t.Errorf("status=%d, expected 200", response.StatusCode)
	}
}

func TestBusyDiskIsReportedAtOnceAndRefusesReadersWithAnAlternative(t *testing.T) {
	server, target, _ := startStalledServer(t)
	header, _ := server.DialFrom("127.0.0.1").RequestHeader(target, http.StatusOK)
	if load := download.ParseLoad(header.Get(download.LoadHeader)); load.Wait < 20*time.Millisecond {
		t.Errorf("load = %+v, expected a wait of at least 20 ms", load)
	}
}
