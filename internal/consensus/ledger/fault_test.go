package ledger_test

import (
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

const directory = "/ledger"

// injectOnWrite calls inject before each operation that modifies fileSystem.
func injectOnWrite(fileSystem vfs.FS, inject func(errorfs.Op) error) vfs.FS {
	return errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() != errorfs.OpIsWrite || operation.Kind == errorfs.OpLock || operation.Kind == errorfs.OpFileClose {
			return nil
		}
		return inject(operation)
	}))
}

// workload exercises every write path: creation, commits, a flush, and both kinds of import.
type workload struct {
	source *ledgertest.Ledger
	chains map[uint64]certificate.Chain
}

func newWorkload(t *testing.T) workload {
	w, random := workload{ledgertest.Open(t, archive), map[uint64]certificate.Chain{}}, rand.New(rand.NewPCG(3, 0))
	for epoch := uint64(1); epoch <= 8; epoch++ {
		applyRandomEpoch(w.source, random)
		w.chains[epoch] = certificate.Chain{Latest: w.source.Current().Certificate}
	}
	return w
}

// run continues from the stored epoch, and records each epoch that the ledger acknowledges.
func (w workload) run(t *testing.T, fileSystem vfs.FS, acknowledged *atomic.Uint64) error {
	l, err := ledger.Open(directory, archive.Genesis, ledger.Options{FileSystem: fileSystem})
	if err != nil {
		return err
	}
	defer func() { _ = l.Close() }()
	for _, epoch := range []uint64{1, 2, 4, 5, 7, 8} {
		if epoch == 4 || epoch == 7 {
			l.SetMaxIncrementalEntryCount(map[uint64]int{4: 1000, 7: 0}[epoch])
			err = errors.Join(l.Flush(), l.Import(t.Context(), w.chains[epoch], archive.Genesis.Members, fetchFrom(w.source.Ledger), w.source.Current().History.ListHeaderHashes))
		} else {
			var set changeset.Set
			set, err = w.source.ChangeSet(epoch)
			if err == nil {
				err = l.Commit(w.chains[epoch].Latest, set)
			}
		}
		if err != nil {
			return err
		}
		acknowledged.Store(epoch)
	}
	return verifyIndex(t, l)
}

// The tests in crash_test.go repeat the workload too often for the race detector, so it runs once here.
func TestWorkloadKeepsTheIndexConsistent(t *testing.T) {
	require.NoError(t, newWorkload(t).run(t, vfs.NewMem(), new(atomic.Uint64)))
}

// fullDisk refuses new files and new data while isFull is set, and signals each refusal.
type fullDisk struct {
	vfs.FS
	isFull  atomic.Bool
	refused chan struct{}
}

func newFullDisk() *fullDisk {
	disk := &fullDisk{refused: make(chan struct{}, 1)}
	disk.FS = injectOnWrite(vfs.NewMem(), func(operation errorfs.Op) error {
		if !disk.isFull.Load() || (operation.Kind != errorfs.OpFileWrite && operation.Kind != errorfs.OpCreate) {
			return nil
		}
		select {
		case disk.refused <- struct{}{}:
		default:
		}
		return syscall.ENOSPC
	})
	return disk
}

func TestFullDiskDelaysCommitsButNotReads(t *testing.T) {
	t.Parallel()
	disk := newFullDisk()
	l := ledgertest.OpenDirectory(t, archive, directory, ledger.Options{FileSystem: disk})
	l.Publish(makeFiles("a", 50))
	startBlockedCommit := func(path string) <-chan error {
		next, set := l.Certify(changesettest.Sign(archive, changesettest.Add(path, []byte(path))))
		result := make(chan error, 1)
		disk.refused = make(chan struct{}, 1)
		disk.isFull.Store(true)
		go func() { result <- l.Commit(next, set) }()
		<-disk.refused
		return result
	}
	result := startBlockedCommit("b")
	if record, ok, err := l.LookupID(changesettest.Add("", []byte("a/00007")).Object.ID); !ok || l.Current().Header.Epoch != 1 {
		t.Errorf("LookupID on a full disk = %+v, %v at epoch=%d, expected the record at epoch 1", record, err, l.Current().Header.Epoch)
	}
	disk.isFull.Store(false)
	require.NoError(t, <-result)

	result = startBlockedCommit("c")
	require.NoError(t, l.Close())
	if err := <-result; !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("Commit during Close: err=%v, expected ENOSPC", err)
	}

	l = ledgertest.OpenDirectory(t, archive, directory, ledger.Options{FileSystem: disk})
	require.NoError(t, verifyIndex(t, l.Ledger))
	next, set := l.Certify()
	if err := l.Commit(next, set); !errors.Is(err, syscall.ENOSPC) || l.Current().Header.Epoch != 2 || len(l.Failed()) > 0 {
		t.Errorf("Commit after opening on a full disk: err=%v at epoch=%d, expected ENOSPC at epoch 2 and no failure", err, l.Current().Header.Epoch)
	}
	disk.isFull.Store(false)
	if err := l.Commit(next, set); err == nil || errors.Is(<-l.Failed(), ledger.ErrCorrupt) {
		t.Errorf("Commit once there is space: err=%v, expected a failure that asks for reopening", err)
	}
	require.NoError(t, l.Close())
	require.NoError(t, ledgertest.OpenDirectory(t, archive, directory, ledger.Options{FileSystem: disk}).Commit(next, set))
}
