package dashboard

import (
	"errors"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/catalog"
)

const (
	maxScanDuration = 5 * time.Second
	// All scans together get scanMillisPerSecond, a tenth of a core, after a burst.
	scanMillisPerSecond = 100
	scanBurstMillis     = 30_000
)

// scanBudget limits the pages that may read the whole manifest.
type scanBudget struct {
	// mutex lets one scan run at a time, so that other pages keep their render slots.
	mutex   sync.Mutex
	limiter *rate.Limiter
}

func (d *dashboard) getUncachedTree() manifest.Tree {
	return manifest.Tree{Root: d.config.Ledger.Tree().Root, Source: catalog.UncachedPages{Ledger: d.config.Ledger}}
}

var errBusy = pageError{errors.New("this mirror is busy with other scans; try again in a few seconds, or on another mirror"), http.StatusServiceUnavailable}

// runScan charges scan to the budget. It returns errBusy if it does not call scan.
func (b *scanBudget) runScan(scan func(start time.Time) error) error {
	if !b.mutex.TryLock() {
		return errBusy
	}
	defer b.mutex.Unlock()
	if b.limiter.Tokens() <= 0 {
		return errBusy
	}
	start := time.Now()
	err := scan(start)
	b.limiter.ReserveN(time.Now(), int(min(time.Since(start).Milliseconds(), scanBurstMillis)))
	return err
}
