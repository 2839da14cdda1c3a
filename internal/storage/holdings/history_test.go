package holdings_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// replaceLedger stops the service, and gives the next one an empty ledger that catches up when ready is closed.
func (h *harness) replaceLedger() (ready chan struct{}) {
	h.stop()
	h.ledger, ready = ledgertest.Open(h.t, h.archive), make(chan struct{})
	h.config.Ledger, h.config.Ready = h.ledger, ready
	return ready
}

func TestStateOfAbandonedHistoryCoversNoAbsentFile(t *testing.T) {
	for name, restarts := range map[string]bool{"one start": false, "restart after the import": true} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t).start()
			common := h.publish(100, 100)
			h.publish(1, 100)
			ready := h.replaceLedger()
			if h.open(); !restarts {
				h.start()
			}
			absent := h.newObjects(1, 100)
			h.certify(common...)
			h.certify(absent...)
			h.ledger.Advance()
			if restarts {
				h.start()
			}
			require.Equal(t, "covered absent files", h.countCovered(absent...), 0)
			close(ready)
			h.waitForCoverage(true, common...)
			require.Equal(t, "covered absent files", h.countCovered(absent...), 0)
			require.Equal(t, "fetched", len(h.repair(absent...)), 1)
		})
	}
}

// The lost history retired a file, which the server then deleted. It returns with a ledger of the next generation.
func TestStateOfAnEarlierGenerationCoversNoAbsentFile(t *testing.T) {
	h := newHarness(t).start()
	kept := h.publish(100, 100)
	retired, recovered := h.newObjects(1, 100)[0], h.ledger
	h.stop()
	h.certify(retired)
	h.ledger = recovered.Fork()
	h.config.Ledger = h.ledger
	h.ledger.Retire("test", retired.ID.String())
	h.start().publish(1, 100)
	h.stop()
	h.ledger, h.config.Ledger = recovered, recovered
	h.startGeneration()
	h.open()
	require.Equal(t, "covered absent files", h.countCovered(retired), 0)
	h.start().waitForCoverage(true, kept...)
	require.Equal(t, "covered absent files", h.countCovered(retired), 0)
}

func TestStateAheadOfCaughtUpLedgerScrubsAndRepairs(t *testing.T) {
	h := newHarness(t).start()
	common := h.publish(100, 100)
	for range 3 {
		h.publish(1, 100)
	}
	close(h.replaceLedger())
	h.certify(common...)
	h.start().waitForCoverage(true, common...)

	require.ErrorIs(t, os.Remove(h.formatPath("objects", common[0])), nil)
	require.ErrorIs(t, h.Scrub(t.Context()), nil)
	added := h.newObjects(1, 100)
	h.certify(added...)
	require.Equal(t, "fetched", len(h.repair(common[0], added[0])), 2)

	h.open()
	require.Equal(t, "covered at the next start", h.countCovered(common...), len(common))
}

func TestRestartRepeatsUnfinishedScanOfChangedDirectories(t *testing.T) {
	h := newHarness(t).start()
	lost := h.publish(1, 100)[0]
	h.stop()
	path := h.formatPath("objects", lost)
	require.ErrorIs(t, errors.Join(os.Remove(path), os.Chtimes(filepath.Dir(path), time.Time{}, time.Unix(1, 0))), nil)
	h.open()
	require.ErrorIs(t, h.SetDraining(false), nil) // It saves the state before any scan.
	h.start().waitForCoverage(false, lost)
}

// startGeneration moves the ledger past every epoch of a lost history, as a recovery does.
func (h *harness) startGeneration() {
	h.ledger.Recover(certificate.Record{Generation: 1})
}

// purgeAfterLostHistory runs upload in epochs that a restore then loses. It publishes object and
// another again, purges both, and returns once the collector has deleted the other.
func (h *harness) purgeAfterLostHistory(object content.Object, offlineEpochCount uint64, upload func()) {
	for range 3 * h.config.Policy.ValidEpochCount {
		h.ledger.Advance()
	}
	upload()
	close(h.replaceLedger())
	h.startGeneration()
	other := h.start().publish(1, 100)[0]
	h.stop()
	h.certify(object)
	epoch := h.ledger.Current().Header.Epoch
	h.purge(object, epoch)
	h.purge(other, epoch-1)
	for range offlineEpochCount {
		h.ledger.Advance()
	}
	h.start()
	require.WaitUntil(h.t, waitTimeout, "the other object is deleted", func() bool { return !h.isStored(other) })
	h.stop()
}

func TestPurgeIgnoresAPinOfALostHistory(t *testing.T) {
	h := newHarness(t).start()
	object := h.newObjects(1, 100)[0]
	h.purgeAfterLostHistory(object, 0, func() { h.upload(object) })
	require.Equal(t, "isStored", h.isStored(object), false)
}

func (h *harness) uploadAllowingPurged(object content.Object) {
	offer := h.newOffer(object)
	offer.LastValidEpoch, offer.AllowsPurged = h.config.Policy.MaxReceiptEpoch(h.ledger.Current().Header.Epoch), true
	_, result := h.post(h.encodeUpload(h.archive.PublisherKey, offer, 0))
	require.Equal(h.t, "hasReceipt", result.Receipt != nil, true)
}

func TestPurgeIgnoresARepublicationOfALostHistory(t *testing.T) {
	h := newHarness(t).start()
	object := h.newObjects(1, 100)[0]
	h.purgeAfterLostHistory(object, 0, func() { h.uploadAllowingPurged(object) })
	require.Equal(t, "isStored", h.isStored(object), false)
}

// The rebuilt ledger counts as caught up, and has the purge but not the epoch of the upload.
func TestLaggingLedgerKeepsAnUploadThatAllowsPurged(t *testing.T) {
	h := newHarness(t).start()
	objects := h.publish(2, 100)
	h.stop()
	h.purge(objects[0], 1)
	h.purge(objects[1], 2)
	lagging := laggingLedger{h.ledger, h.ledger.Current()}
	h.ledger.Advance()
	h.open()
	h.uploadAllowingPurged(objects[0])
	h.config.Ledger = lagging
	h.start()
	require.WaitUntil(t, waitTimeout, "the other object is deleted", func() bool { return !h.isStored(objects[1]) })
	h.stop()
	require.Equal(t, "isStored", h.isStored(objects[0]), true)
}

// laggingLedger stays at state.
type laggingLedger struct {
	*ledgertest.Ledger
	state *ledger.State
}

func (l laggingLedger) Current() *ledger.State { return l.state }

func TestRepublicationOfTheSameHistoryKeepsItsPin(t *testing.T) {
	h := newHarness(t).start()
	objects := h.publish(2, 100)
	h.stop()
	h.purge(objects[0], 1)
	h.uploadAllowingPurged(objects[0])
	h.ledger.Advance()
	h.start()
	h.purge(objects[1], 2)
	require.WaitUntil(t, waitTimeout, "the other object is deleted", func() bool { return !h.isStored(objects[1]) })
	h.stop()
	require.Equal(t, "isStored", h.isStored(objects[0]), true)
}

// The server is offline from the restore until the archive has passed the epoch of the lost upload.
func TestLostRepublicationDelaysAPurge(t *testing.T) {
	h := newHarness(t).start()
	object := h.newObjects(1, 100)[0]
	h.purgeAfterLostHistory(object, 3*h.config.Policy.ValidEpochCount, func() { h.uploadAllowingPurged(object) })
	require.Equal(t, "isStored", h.isStored(object), false)
}
