package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

// testTimeout bounds a wait that only a defect exhausts.
const testTimeout = 2 * time.Minute

// soleArchive has one server, which certifies an epoch every 2 s.
var soleArchive = func() membershiptest.Archive {
	policy := membership.DefaultPolicy().Accelerate(30)
	policy.ShardBits = 4
	return membershiptest.NewWithPolicy(1, 1, policy)
}()

// savedContent is large enough for a stored tree.
var savedContent = bytes.Repeat([]byte("saved bytes\n"), 12_000)

const savedPath = "data/saved"

// machine is the directory of a server: its configuration, key, anchor and data.
type machine struct {
	t         *testing.T
	directory string

	mutex sync.Mutex
	log   strings.Builder
}

func (m *machine) Write(line []byte) (int, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.log.Write(line)
}

func (m *machine) readLog() string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.log.String()
}

func (m *machine) joinPath(names ...string) string {
	return filepath.Join(append([]string{m.directory}, names...)...)
}

func (m *machine) require(err error) {
	m.t.Helper()
	if err != nil {
		m.t.Fatalf("%v\n%s", err, m.readLog())
	}
}

// createMachine returns the stopped server of soleArchive, whose ledger has savedPath in a table and a blob file.
func createMachine(t *testing.T) *machine {
	m := &machine{t: t, directory: t.TempDir()}
	settings := config.Default()
	settings.ArchiveFile, settings.KeyFile, settings.DataDirectory = "archive.json", "server.key", "data"
	settings.Public.Listen, settings.Peer.Listen = "127.0.0.1:0", "localhost:0"
	settings.Public.URL, settings.Peer.Address = "http://server.invalid", "server.invalid:8471"
	m.require(errors.Join(
		os.WriteFile(m.joinPath("config.toml"), settings.Encode(), 0o644), trustfile.SaveKey(m.joinPath("server.key"), soleArchive.ServerKeys[0]),
		trustfile.File{Genesis: soleArchive.Genesis}.Save(m.joinPath("archive.json")), os.Mkdir(m.joinPath("data"), 0o755),
		os.WriteFile(m.joinPath("data", "volume.lock"), nil, 0o644),
	))
	m.editLedger(func(l *ledgertest.Ledger) {
		files := map[string][]byte{savedPath: savedContent}
		for index := range 20 {
			files[fmt.Sprintf("copies/%d", index)] = savedContent
		}
		m.require(trustfile.Anchor{ArchiveID: soleArchive.ID, Checkpoint: l.Publish(files).Checkpoint()}.Save(m.getAnchorPath()))
	})
	m.storeObject(savedContent)
	return m
}

func (m *machine) getAnchorPath() string { return trustfile.GetAnchorPath(m.joinPath("server.key")) }

func (m *machine) editLedger(edit func(*ledgertest.Ledger)) {
	l := ledgertest.OpenDirectory(m.t, soleArchive, m.joinPath("data", ledgerDirectory), ledger.Options{})
	edit(l)
	m.require(l.Close())
}

func (m *machine) storeObject(data []byte) {
	store, err := objectstore.Open(m.joinPath("data"), objectstore.Options{})
	m.require(err)
	batch := store.NewBatch()
	m.require(errors.Join(batch.Add(content.DescribeBytes(data), bytes.NewReader(data)), batch.Commit(nil)))
}

func (m *machine) copyTo(t *testing.T) *machine {
	copied := &machine{t: t, directory: t.TempDir()}
	copied.require(os.CopyFS(copied.directory, os.DirFS(m.directory)))
	return copied
}

// runningNode is a server in the test's process.
type runningNode struct {
	*node
	machine *machine
	// exited is closed when the process would have ended.
	exited chan struct{}
	stop   func()
}

func (m *machine) start(options Options) *runningNode {
	m.t.Helper()
	options.LogOutput = m
	n, err := newNode(m.joinPath("config.toml"), options)
	m.require(err)
	ctx, cancel := context.WithCancel(m.t.Context())
	running := &runningNode{node: n, machine: m, exited: make(chan struct{})}
	go func() {
		defer close(running.exited)
		if err := n.supervise(ctx); err != nil {
			_, _ = fmt.Fprintln(m, "exited:", err)
		}
	}()
	running.stop = func() { cancel(); <-running.exited }
	m.t.Cleanup(running.stop)
	return running
}

func (m *machine) waitUntil(description string, condition func() bool) {
	m.t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			m.t.Fatalf("timeout=%v expired before %s\n%s", testTimeout, description, m.readLog())
		}
	}
}

// sendRequest returns status 503 while the services are stopped.
func (n *runningNode) sendRequest(method, target string, body io.Reader) (status int, responseBody []byte) {
	s := n.services.Load()
	if s == nil {
		return http.StatusServiceUnavailable, nil
	}
	defer func() {
		if cause := recover(); cause == http.ErrAbortHandler { //nolint:errorlint // net/http compares the value too.
			status = http.StatusServiceUnavailable
		} else if cause != nil {
			panic(cause)
		}
	}()
	response := httptest.NewRecorder()
	s.gateway.ServeHTTP(response, httptest.NewRequest(method, target, body))
	return response.Code, response.Body.Bytes()
}

// isServing reports whether savedPath is served, and fails the test on a wrong answer.
func (n *runningNode) isServing() bool {
	n.machine.t.Helper()
	status, body := n.sendRequest(http.MethodGet, "/files/"+savedPath, nil)
	if status < http.StatusInternalServerError && (status != http.StatusOK || !bytes.Equal(body, savedContent)) {
		n.machine.t.Fatalf("GET %s: status=%d size=%d, expected the saved bytes or a server error\n%s", savedPath, status, len(body), n.machine.readLog())
	}
	return status == http.StatusOK
}

// waitUntilCertified waits for an epoch after afterEpoch that this process has certified, and returns it.
func (n *runningNode) waitUntilCertified(afterEpoch uint64) (epoch uint64) {
	n.machine.t.Helper()
	startedAt := time.Now().Truncate(time.Millisecond)
	n.machine.waitUntil("a further epoch", func() bool {
		s := n.services.Load()
		if s == nil {
			return false
		}
		header := s.Ledger.Current().Header
		epoch = header.Epoch
		return epoch > afterEpoch && !header.Time().Before(startedAt)
	})
	return epoch
}

// createUsedMachine returns a stopped server that has written every kind of file, and its last epoch.
func createUsedMachine(t *testing.T) (m *machine, epoch uint64) {
	m = createMachine(t)
	// A stop during a commit leaves that epoch out of the backup.
	for backupEpoch := uint64(0); backupEpoch == 0 || backupEpoch != epoch; {
		n := m.start(Options{})
		n.waitUntilCertified(n.waitUntilCertified(epoch))
		m.waitUntil("the file is served", n.isServing)
		n.stop()
		restored := ledgertest.Open(t, soleArchive)
		m.require(restored.ImportBackup(t.Context(), n.getBackupPath()))
		stored, err := ledger.OpenReadOnly(n.getLedgerDirectory().Path, soleArchive.Genesis, ledger.Options{})
		m.require(err)
		m.require(stored.Close())
		epoch, backupEpoch = stored.Current().Header.Epoch, restored.Current().Header.Epoch
	}
	return m, epoch
}
