package dashboard

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
)

func TestScanIsRefusedWhileAnotherRunsOrTheBudgetIsSpent(t *testing.T) {
	limited := scanBudget{limiter: rate.NewLimiter(0.001, scanBurstMillis)}
	checkRefusal := func(expected bool) {
		t.Helper()
		if err := limited.runScan(func(time.Time) error { return nil }); (err != nil) != expected {
			t.Errorf("runScan = %v, expected a refusal: %v", err, expected)
		}
	}
	limited.mutex.Lock()
	checkRefusal(true)
	limited.mutex.Unlock()
	checkRefusal(false)
	for range 2 {
		limited.limiter.ReserveN(time.Now(), scanBurstMillis)
	}
	checkRefusal(true)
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
