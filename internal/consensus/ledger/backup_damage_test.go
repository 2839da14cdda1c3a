package ledger_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// startBackup maintains the file at path until stop, or the end of the test.
func startBackup(t *testing.T, l *ledgertest.Ledger, path string) (stop func()) {
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	running.Go(func() { l.MaintainBackup(ctx, path) })
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	return stop
}

func waitForBackupEpoch(t *testing.T, l *ledgertest.Ledger, path string) {
	t.Helper()
	restored := ledgertest.Open(t, l.Archive)
	require.WaitUntil(t, time.Minute, "the backup has the ledger's epoch", func() bool {
		return restored.ImportBackup(t.Context(), path) == nil && restored.Current().Header == l.Current().Header
	})
}

// writeBackupOfEpochs returns a backup with one record for each epoch, and the size that it had after each.
func writeBackupOfEpochs(t *testing.T, epochCount int) (data []byte, sizes []int) {
	l, path := ledgertest.Open(t, archive), filepath.Join(t.TempDir(), "ledger.backup")
	startBackup(t, l, path)
	for index := range epochCount {
		l.Publish(makeFiles(fmt.Sprint("saved", index), 3))
		waitForBackupEpoch(t, l, path)
		var err error
		data, err = os.ReadFile(path)
		require.NoError(t, err)
		sizes = append(sizes, len(data))
	}
	return data, sizes
}

func importDamagedBackup(t *testing.T, data []byte, damagedOffset int) (l *ledgertest.Ledger, path string, damaged []byte) {
	l, path, damaged = ledgertest.Open(t, archive), filepath.Join(t.TempDir(), "ledger.backup"), slices.Clone(data)
	damaged[damagedOffset] ^= 0x40
	require.NoError(t, os.WriteFile(path, damaged, 0o600))
	_ = l.ImportBackup(t.Context(), path) // The caller checks the epoch.
	return l, path, damaged
}

func TestDamageInABackupCostsNoEarlierEpoch(t *testing.T) {
	data, sizes := writeBackupOfEpochs(t, 5)
	for epochIndex, size := range sizes[:len(sizes)-1] {
		for offset := size; offset < sizes[epochIndex+1]; offset += (sizes[epochIndex+1]-size)/8 + 1 {
			t.Run(fmt.Sprint(offset), func(t *testing.T) {
				l, _, _ := importDamagedBackup(t, data, offset)
				if actual, expected := l.Current().Header.Epoch, uint64(epochIndex+1); actual < expected {
					t.Errorf("epoch=%d, expected at least %d", actual, expected)
				}
			})
		}
	}
}

func TestRecoveryKeepsTheBackupOfAnEpochThatItSkips(t *testing.T) {
	data, sizes := writeBackupOfEpochs(t, 2)
	for name, damagedOffset := range map[string]int{"page": sizes[0] + 100, "kind of a record": sizes[0]} {
		l, path, damaged := importDamagedBackup(t, data, damagedOffset)
		require.Equal(t, name+": epoch", l.Current().Header.Epoch, 1)
		startBackup(t, l, path)
		l.Recover(certificate.Record{Generation: 1})
		waitForBackupEpoch(t, l, path)
		kept, err := os.ReadFile(path + ".damaged-1")
		require.NoError(t, err)
		require.Equal(t, name+": the kept file is unchanged", slices.Equal(kept, damaged), true)
	}
}

func TestDamagedBackupIsReplacedAfterTheNextEpoch(t *testing.T) {
	data, sizes := writeBackupOfEpochs(t, 2)
	l, path, damaged := importDamagedBackup(t, data, sizes[0])
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	l.MaintainBackup(ctx, path)
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "the file is unchanged before the next epoch", slices.Equal(actual, damaged), true)

	startBackup(t, l, path)
	require.WaitUntil(t, time.Minute, "the file is intact", func() bool {
		l.Advance()
		return l.ImportBackup(t.Context(), path) == nil
	})
	waitForBackupEpoch(t, l, path)
}

func TestBackupThatAnotherProgramReplacesIsWrittenAgain(t *testing.T) {
	l, path := ledgertest.Open(t, archive), filepath.Join(t.TempDir(), "ledger.backup")
	startBackup(t, l, path)
	l.Publish(makeFiles("first", 1))
	waitForBackupEpoch(t, l, path)
	data, err := os.ReadFile(path)
	require.NoError(t, err, os.WriteFile(path+".copy", data, 0o600), os.Rename(path+".copy", path))
	l.Publish(makeFiles("second", 1))
	waitForBackupEpoch(t, l, path)
}
