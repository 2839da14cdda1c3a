package dashboard

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/workqueue"
)

func TestScanIsRefusedWhileAnotherRunsOrTheBudgetIsSpent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &dashboard{scans: newScanQueue()}
		checkRefusal := func(expected bool) {
			t.Helper()
			if err := d.runScan(func(time.Time) error { return nil }); errors.Is(err, errBusy) != expected {
				t.Errorf("runScan = %v, expected a refusal: %v", err, expected)
			}
		}
		_ = d.runScan(func(time.Time) error { checkRefusal(true); return nil })
		checkRefusal(false)
		for range 2 {
			_ = d.runScan(func(time.Time) error { time.Sleep(workqueue.BurstDuration); return nil })
		}
		checkRefusal(true)
	})
}

// BenchmarkLargeManifest lists the latest changes of 2 million entries on disk.
func BenchmarkLargeManifest(b *testing.B) {
	large := ledgertest.OpenDirectory(b, membershiptest.New(4, 4), b.TempDir(), ledger.Options{})
	for project := range 200 {
		files := map[string][]byte{}
		for index := range 10_000 {
			files[fmt.Sprintf("Projects/survey-%03d/2026/run-%02d/Temperature_%06d.nc", project, index/100, index)] = fmt.Append(nil, project, index)
		}
		large.Publish(files)
	}
	state := large.Current()
	for b.Loop() {
		if _, _, err := (changeScanner{tree: state.Tree, start: changeCursor{Epoch: state.Header.Epoch}, deadline: time.Now().Add(time.Hour)}).listPage(); err != nil {
			b.Fatal(err)
		}
	}
}
