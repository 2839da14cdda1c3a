//go:build !race

package ledger_test

import (
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// verifyRecovery checks that fileSystem holds a consistent epoch of at least minEpoch, from which the workload finishes.
func (w workload) verifyRecovery(t *testing.T, fileSystem vfs.FS, minEpoch uint64) {
	t.Helper()
	l, err := ledger.Open(directory, archive.Genesis, ledger.Options{FileSystem: fileSystem})
	require.NoError(t, err)
	if epoch := l.Current().Header.Epoch; epoch < minEpoch {
		t.Errorf("recovered epoch=%d, expected at least %d", epoch, minEpoch)
	}
	require.NoError(t, errors.Join(verifyIndex(t, l), l.Close(), w.run(t, fileSystem, new(atomic.Uint64))))
}

func TestPowerLossAtEveryWriteKeepsAcknowledgedEpochs(t *testing.T) {
	t.Parallel()
	type crash struct {
		fileSystem *vfs.MemFS
		epoch      uint64
	}
	var crashes []crash
	var mutex sync.Mutex
	var acknowledged atomic.Uint64
	w, memory, random := newWorkload(t), vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	require.NoError(t, w.run(t, injectOnWrite(memory, func(errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		epoch := acknowledged.Load()
		crashes = append(crashes, crash{memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (len(crashes) % 3), RNG: random}), epoch})
		return nil
	}), &acknowledged))
	for _, crash := range crashes {
		w.verifyRecovery(t, crash.fileSystem, crash.epoch)
	}
	t.Logf("crashCount=%d", len(crashes))
}

func TestWriteErrorAtEveryOperationLosesNothing(t *testing.T) {
	t.Parallel()
	w := newWorkload(t)
	for failingIndex, isInjected := int64(1), true; isInjected; failingIndex++ {
		var acknowledged atomic.Uint64
		var operationCount atomic.Int64
		memory := vfs.NewCrashableMem()
		err := w.run(t, injectOnWrite(memory, func(errorfs.Op) error {
			if operationCount.Add(1) == failingIndex {
				return syscall.EROFS
			}
			return nil
		}), &acknowledged)
		isInjected = operationCount.Load() >= failingIndex
		if err != nil && (!errors.Is(err, syscall.EROFS) || errors.Is(err, ledger.ErrCorrupt)) {
			t.Fatalf("failingIndex=%d: err=%v, expected the injected error", failingIndex, err)
		}
		w.verifyRecovery(t, memory.CrashClone(vfs.CrashCloneCfg{}), acknowledged.Load())
	}
}

func rewriteFile(t *testing.T, fileSystem vfs.FS, path string, modify func([]byte) []byte) {
	t.Helper()
	file, err := fileSystem.Open(path)
	require.NoError(t, err)
	data, err := io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close(), fileSystem.Remove(path)))
	data = modify(data)
	if data != nil {
		file, err = fileSystem.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(data)
		require.NoError(t, errors.Join(err, file.Close()))
	}
}

func TestDamagedFileGivesErrCorruptOrAConsistentEpoch(t *testing.T) {
	t.Parallel()
	memory, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(5, 0))
	l := ledgertest.OpenDirectory(t, archive, directory, ledger.Options{FileSystem: memory})
	for epoch := range 6 {
		applyRandomEpoch(l, random)
		if epoch == 1 || epoch == 3 {
			require.NoError(t, l.Flush())
		}
	}
	require.NoError(t, l.Close())
	names, err := memory.List(directory)
	require.NoError(t, err)
	slices.Sort(names)
	corruptCount := 0
	for _, name := range names {
		for trial := range damageTrialCount {
			damaged := memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random})
			rewriteFile(t, damaged, damaged.PathJoin(directory, name), func(data []byte) []byte {
				switch {
				case trial == 0 || len(data) == 0:
					return nil
				case trial < 4:
					return data[:random.IntN(len(data))]
				}
				data[random.IntN(len(data))] ^= 1 << random.IntN(8)
				return data
			})
			if err := openAndVerify(t, damaged); errors.Is(err, ledger.ErrCorrupt) {
				corruptCount++
				require.NoError(t, errors.Join(ledger.DiscardIn(damaged, directory), openAndVerify(t, damaged)))
			} else if err != nil {
				t.Errorf("file=%s trial=%d: err=%v, expected nil or ErrCorrupt", name, trial, err)
			}
		}
	}
	if corruptCount < damageTrialCount {
		t.Errorf("corruptCount=%d, expected at least %d", corruptCount, damageTrialCount)
	}
}

const damageTrialCount = 20

func openAndVerify(t *testing.T, fileSystem vfs.FS) error {
	t.Helper()
	l, err := ledger.Open(directory, archive.Genesis, ledger.Options{FileSystem: fileSystem})
	if err != nil {
		return err
	}
	err = verifyIndex(t, l)
	if errors.Is(err, ledger.ErrCorrupt) && len(l.Failed()) == 0 {
		t.Errorf("a read gave %v, and Failed reported nothing", err)
	}
	return errors.Join(err, l.Close())
}
