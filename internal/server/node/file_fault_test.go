package node

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
)

// concurrentServerCount bounds the servers of one test. They mostly wait for timers.
const concurrentServerCount = 32

var readErrors = []syscall.Errno{syscall.EIO, syscall.EACCES, syscall.ENOENT, syscall.EMFILE}

// runForEachFile runs test on a copy of template, for each of faults and each file of the data directory that isSelected accepts.
func runForEachFile[Fault any](template *machine, faults map[string]Fault, isSelected func(name string) bool, test func(m *machine, name string, fault Fault)) {
	var subtests sync.WaitGroup
	slots, fileCount := make(chan struct{}, concurrentServerCount), 0
	err := fs.WalkDir(os.DirFS(template.joinPath("data")), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || !isSelected(name) {
			return err
		}
		fileCount++
		for faultName, fault := range faults {
			slots <- struct{}{}
			subtests.Go(func() {
				defer func() { <-slots }()
				template.t.Run(name+" "+faultName, func(t *testing.T) { test(template.copyTo(t), name, fault) })
			})
		}
		return nil
	})
	subtests.Wait()
	if err != nil || fileCount == 0 {
		template.t.Fatalf("fileCount=%d err=%v, expected some files", fileCount, err)
	}
}

func isLedgerFile(name string) bool { return strings.HasPrefix(name, ledgerDirectory+"/") }

func isObjectFile(name string) bool { return strings.HasPrefix(name, "objects/") }

// requireRecovery requires the saved file, and a further epoch after every earlier one.
func (n *runningNode) requireRecovery(epoch uint64) {
	n.machine.t.Helper()
	n.machine.waitUntil("the file is served", func() bool {
		if s := n.services.Load(); s != nil && wakeup.IsClosed(s.Catchup.Ready()) {
			_ = s.Holdings.Scrub(n.machine.t.Context()) // It restores an object that was unreadable.
		}
		return n.isServing()
	})
	n.waitUntilCertified(epoch)
}

func rewriteFile(path string, modify func([]byte) []byte) error {
	data, err := os.ReadFile(path)
	return errors.Join(err, os.WriteFile(path, modify(data), 0o644))
}

func flipBit(path string, findOffset func(size int) int) error {
	return rewriteFile(path, func(data []byte) []byte {
		if len(data) > 0 {
			data[findOffset(len(data))] ^= 1
		}
		return data
	})
}

func TestSoleServerSurvivesDamageToAnyOneFile(t *testing.T) {
	t.Parallel()
	template, epoch := createUsedMachine(t)
	// No server can replace the only copy of an object.
	runForEachFile(template, map[string]func(path string) error{
		"deleted": os.Remove,
		"truncated": func(path string) error {
			return rewriteFile(path, func(data []byte) []byte { return data[:len(data)/2] })
		},
		"first bit":  func(path string) error { return flipBit(path, func(int) int { return 0 }) },
		"middle bit": func(path string) error { return flipBit(path, func(size int) int { return size / 2 }) },
		"last bit":   func(path string) error { return flipBit(path, func(size int) int { return size - 1 }) },
	}, func(name string) bool { return !isObjectFile(name) }, func(m *machine, name string, damage func(string) error) {
		m.require(damage(m.joinPath("data", name)))
		m.start(Options{}).requireRecovery(epoch)
	})
}

// failingObjectFiles is the real disk, except that inject may fail the opening of a file.
type failingObjectFiles struct {
	backend.FileSystem
	inject func(path string) error
}

func (f failingObjectFiles) Open(path string) (backend.File, error) {
	if err := f.inject(path); err != nil {
		return nil, err
	}
	return f.FileSystem.Open(path)
}

func TestSoleServerSurvivesReadErrorsOfAnyOneFile(t *testing.T) {
	t.Parallel()
	template, epoch := createUsedMachine(t)
	template.require(os.Remove(template.joinPath("data", backupName))) // The ledger is then the only copy.
	faults := map[string]syscall.Errno{}
	for _, errno := range readErrors {
		faults[errno.Error()] = errno
	}
	isInjectable := func(name string) bool {
		return isLedgerFile(name) || isObjectFile(name) || strings.HasPrefix(name, "trees/") || name == "holdings.state"
	}
	runForEachFile(template, faults, isInjectable, func(m *machine, name string, errno syscall.Errno) {
		var isHealed atomic.Bool
		var failureCount atomic.Int64
		inject := func(path string) error {
			if isHealed.Load() || filepath.Base(path) != filepath.Base(name) {
				return nil
			}
			failureCount.Add(1)
			return &fs.PathError{Op: "read", Path: path, Err: errno}
		}
		n := m.start(Options{
			ObjectFileSystem: failingObjectFiles{backend.OS, inject},
			LedgerFileSystem: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
					return nil
				}
				return inject(operation.Path)
			})),
		})
		// The fault lasts until the server has set the ledger aside, or has shown that it does not.
		m.waitUntil("the fault has had its effect", func() bool {
			return n.isServing() || strings.Contains(m.readLog(), "keeping the old one") || failureCount.Load() > 2*maxLedgerFailureCount ||
				(errno == syscall.EMFILE && failureCount.Load() > maxLedgerFailureCount)
		})
		isHealed.Store(true)
		n.requireRecovery(epoch)
	})
}

func TestSoleServerImportsABackupThatBecomesReadable(t *testing.T) {
	t.Parallel()
	m, epoch := createUsedMachine(t)
	path, intactPath := m.joinPath("data", backupName), m.joinPath("intact")
	m.require(errors.Join(os.RemoveAll(m.joinPath("data", ledgerDirectory)), os.Rename(path, intactPath), os.Symlink(path, path)))
	n := m.start(Options{})
	m.waitUntil("the services have started", func() bool { return n.services.Load() != nil })
	m.require(os.Rename(intactPath, path))
	n.requireRecovery(epoch)
}

// A link to itself fails every opening with ELOOP, also in code that has no file system to replace.
func TestSoleServerReplacesNoUnreadableState(t *testing.T) {
	t.Parallel()
	template, epoch := createUsedMachine(t)
	runForEachFile(template, map[string]bool{"ELOOP": true}, func(name string) bool { return !isLedgerFile(name) }, func(m *machine, name string, _ bool) {
		path, intactPath := m.joinPath("data", name), m.joinPath("intact")
		m.require(errors.Join(os.Rename(path, intactPath), os.Symlink(path, path)))
		n := m.start(Options{})
		m.waitUntil("the start has had an outcome", func() bool {
			return n.services.Load() != nil || strings.Contains(m.readLog(), "level=ERROR") || strings.Contains(m.readLog(), "exited:")
		})
		n.stop()
		if (strings.HasPrefix(name, "voter/") || name == "volume.json") && strings.Contains(m.readLog(), "msg=started") {
			m.t.Fatalf("the services started without %s\n%s", name, m.readLog())
		}
		m.require(errors.Join(os.RemoveAll(path), os.Rename(intactPath, path)))
		m.start(Options{}).requireRecovery(epoch)
	})
}
