package holdings_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/holdings"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// newDrainingHarness drains one of the two servers of one of 3 operators.
func newDrainingHarness(t *testing.T) *harness {
	h := newHarness(t)
	h.archive = membershiptest.NewWithPolicy(3, 6, h.config.Policy)
	h.ledger = ledgertest.Open(t, h.archive)
	h.config.ArchiveID, h.config.Server, h.config.Ledger = h.archive.ID, h.archive.ServerKeys[0].Public(), h.ledger
	h.open()
	require.ErrorIs(t, h.SetDraining(true), nil)
	return h
}

func (h *harness) requireUploadStatus(isReceiptNeeded bool, expected int) {
	h.t.Helper()
	h.SetReceiptNeeded(isReceiptNeeded)
	response, _ := h.post(h.encodeFullUpload(h.newObjects(1, 100)...))
	require.Equal(h.t, "status", response.Code, expected)
}

func (h *harness) requireFinished(status holdings.DrainStatus, expected bool) {
	h.t.Helper()
	isFinished, err := h.FinishDrain(status)
	require.ErrorIs(h.t, err, nil)
	require.Equal(h.t, "isFinished", isFinished, expected)
}

func TestDrainingServerSignsTheReceiptsThatSavesLack(t *testing.T) {
	h := newDrainingHarness(t)
	h.requireUploadStatus(false, http.StatusInsufficientStorage)
	h.requireUploadStatus(true, http.StatusOK)
	h.open()
	h.requireUploadStatus(true, http.StatusOK)
	require.Equal(t, "uncertifiedCount", h.measureReplicatedDrain().UncertifiedCount, 2)
}

func TestFinishedDrainSignsNoReceiptUntilItIsCancelled(t *testing.T) {
	h := newDrainingHarness(t)
	h.requireFinished(h.measureReplicatedDrain(), true)
	h.requireUploadStatus(true, http.StatusInsufficientStorage)
	h.open()
	require.ErrorIs(t, h.SetDraining(true), nil)
	h.requireUploadStatus(true, http.StatusInsufficientStorage)
	require.ErrorIs(t, h.SetDraining(false), nil)
	require.ErrorIs(t, h.SetDraining(true), nil)
	h.requireUploadStatus(true, http.StatusOK)
}

func TestDrainDoesNotFinishByAMeasurementThatPrecedesAReceipt(t *testing.T) {
	h := newDrainingHarness(t)
	status := h.measureReplicatedDrain()
	h.requireUploadStatus(true, http.StatusOK)
	h.requireFinished(status, false)
	h.requireUploadStatus(true, http.StatusOK)
}

// The drain may have been reported as safe.
func TestDrainWithoutARecordSignsNoReceipt(t *testing.T) {
	h := newDrainingHarness(t)
	require.ErrorIs(t, os.Remove(filepath.Join(h.config.DataDirectory, "drain.state")), nil)
	h.open()
	h.requireUploadStatus(true, http.StatusInsufficientStorage)
}

func TestUnsavedDrainReportsThatItIsInEffect(t *testing.T) {
	h := newHarness(t)
	h.open()
	require.ErrorIs(t, os.Mkdir(filepath.Join(h.config.DataDirectory, "drain.state"), 0o755), nil)
	if err := h.SetDraining(true); err == nil || !strings.HasPrefix(err.Error(), "draining=true is in effect") || !h.IsDraining() {
		t.Errorf("SetDraining = %v with IsDraining=%t, expected an error that reports the drain", err, h.IsDraining())
	}
}
