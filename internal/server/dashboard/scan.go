package dashboard

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/catalog"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/workqueue"
)

const (
	maxScanDuration = 5 * time.Second
	scanCoreShare   = 0.1
)

// newScanQueue limits the pages that may read the whole manifest. None waits, so that other pages keep their render slots.
func newScanQueue() *workqueue.Queue {
	return workqueue.New(workqueue.Config{Name: "scans", SlotCount: 1, CoreShare: scanCoreShare, MaxWait: workqueue.NoWait})
}

func (d *dashboard) getUncachedTree() manifest.Tree {
	return manifest.Tree{Root: d.config.Ledger.Tree().Root, Source: catalog.UncachedPages{Ledger: d.config.Ledger}}
}

var errBusy = pageError{errors.New("this mirror is busy with other scans; try again in a few seconds, or on another mirror"), http.StatusServiceUnavailable}

// runScan returns errBusy if it does not call scan.
func (d *dashboard) runScan(scan func(start time.Time) error) error {
	err := d.scans.Run(context.Background(), func() error { return scan(time.Now()) })
	if errors.Is(err, workqueue.ErrBusy) {
		return errBusy
	}
	return err
}
