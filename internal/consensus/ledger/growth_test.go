package ledger_test

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

var growthDuration = flag.Duration("growth-duration", 0, "run TestMeasureGrowth for this long; Pebble reclaims space only after 10 minutes")

// publishOneFile certifies an epoch that adds a file, and advances the clock by a second.
func publishOneFile(l *ledgertest.Ledger, now *time.Time) uint64 {
	*now = now.Add(time.Second)
	path := fmt.Sprintf("steady/%07d.bin", l.Current().Header.Epoch)
	return l.Publish(map[string][]byte{path: []byte(path)}).Header.Epoch
}

func TestOnlyTheManifestGrowsUnderSteadyPublishing(t *testing.T) {
	t.Parallel()
	const step, changeCount = ledger.PruneStepEpochCount, 100
	now := time.Now()
	l := ledgertest.OpenDirectory(t, archive, "/ledger", ledger.Options{FileSystem: vfs.NewMem(), Now: func() time.Time { return now }})
	l.SetRecentCertificateCount(0)
	l.SetChangeCertificateCount(changeCount)
	advanceTo := func(epoch uint64) {
		for l.Current().Header.Epoch < epoch {
			now = now.Add(9 * time.Second) // So that PageRetention is a small part of the run.
			publishOneFile(l, &now)
		}
	}
	advanceTo(step + 10)
	claimVote(l, 0)
	transitionEpoch := l.Current().Header.Epoch
	for _, epoch := range []uint64{2 * step, 4 * step} {
		advanceTo(epoch)
		retainedEpochCount := int((ledger.PageRetention + time.Minute) / (10 * time.Second))
		// The table has one row for each of the last ValidEpochCount publications. An epoch rewrites its first and its last path.
		tablePageCount := 6*retainedEpochCount + int(min(epoch, archive.Genesis.Policy.ValidEpochCount))/8
		for prefix, limit := range map[string]int{
			ledger.CertificatePrefix: step + changeCount, ledger.SetPrefix: ledger.RecentSetCount,
			ledger.GarbagePrefix: retainedEpochCount, ledger.PagePrefix: 4*retainedEpochCount + int(epoch)/8 + tablePageCount,
		} {
			if actual := l.CountKeys(t, prefix); actual > limit {
				t.Errorf("epoch=%d: prefix=%q has keyCount=%d, expected at most %d", epoch, prefix, actual, limit)
			}
		}
	}
	for epoch, expected := range map[uint64]error{
		step - 1: nil, // It was stored before the first deletion, as by an earlier release.
		step:     ledger.ErrNotStored, transitionEpoch: nil, 4*step - changeCount - 1: ledger.ErrNotStored, 4*step - changeCount: nil, 4 * step: nil,
	} {
		if actual, err := l.Certificate(epoch); !errors.Is(err, expected) || (err == nil && actual.Header.Epoch != epoch) {
			t.Errorf("Certificate(%d) = epoch %d, %v, expected %v", epoch, actual.Header.Epoch, err, expected)
		}
	}
}

// TestMeasureGrowth logs the size of a ledger of 68 voters, with both limits on certificates at 1,024.
// It runs 10 epochs a second, and the ledger's clock counts a second for each.
func TestMeasureGrowth(t *testing.T) {
	if *growthDuration == 0 {
		t.Skip("a measurement; set -growth-duration")
	}
	now, directory := time.Now(), filepath.Join(t.TempDir(), "ledger")
	l := ledgertest.OpenDirectory(t, membershiptest.New(68, 68), directory, ledger.Options{Now: func() time.Time { return now }})
	l.SetRecentCertificateCount(1024)
	l.SetChangeCertificateCount(1024)
	ticker := time.NewTicker(100 * time.Millisecond)
	defer ticker.Stop()
	for deadline := time.Now().Add(*growthDuration); time.Now().Before(deadline); <-ticker.C {
		if epoch := publishOneFile(l, &now); epoch%512 == 0 {
			fileBytes := map[string]int64{}
			require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
				if err != nil {
					return err
				}
				if info, err := entry.Info(); err == nil { // A compaction may have deleted the file.
					fileBytes[filepath.Ext(path)] += info.Size()
				}
				return nil
			}))
			t.Logf("epoch=%d bytesByPrefix=%v bytesByExtension=%v", epoch, l.MeasureBytes(t), fileBytes)
		}
	}
}
