package holdings_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/holdings"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// measureReplicatedDrain measures a drain in which other servers hold every live object.
func (h *harness) measureReplicatedDrain() holdings.DrainStatus {
	h.t.Helper()
	require.ErrorIs(h.t, h.SetDraining(true), nil)
	status, err := h.MeasureDrain(h.t.Context(), func(content.ID, uint64) bool { return true })
	require.ErrorIs(h.t, err, nil)
	return status
}

func TestDrainWaitsForReceiptedUploads(t *testing.T) {
	h := newHarness(t)
	h.open()
	objects := h.newObjects(2, 100)
	h.upload(objects...)
	h.open()
	require.Equal(t, "neededCount of the upload", h.measureReplicatedDrain().NeededCount, 2)
	h.certify(objects[0])
	require.Equal(t, "neededCount after one is certified", h.measureReplicatedDrain().NeededCount, 1)
	h.ledger.Advance()
	h.ledger.Advance()
	require.Equal(t, "isSafe after the receipt has expired", h.measureReplicatedDrain().IsSafeToStop(), true)
}

func TestDrainWaitsForARetiredObjectOnlyIfItWasUploadedAgain(t *testing.T) {
	h := newHarness(t)
	h.open()
	object := h.newObjects(1, 100)[0]
	h.upload(object)
	h.certify(object)
	retiredAt := h.ledger.Retire("test", object.ID.String()).Header.Time()
	requireSafety := func(expected bool) {
		t.Helper()
		for _, offset := range []time.Duration{-time.Minute, 0, time.Minute} {
			for _, path := range h.listPins() {
				require.ErrorIs(t, os.Chtimes(path, time.Time{}, retiredAt.Add(offset)), nil)
			}
			h.open()
			require.Equal(t, "isSafe at a clock offset of "+offset.String(), h.measureReplicatedDrain().IsSafeToStop(), expected)
		}
	}
	requireSafety(true)
	require.ErrorIs(t, h.SetDraining(false), nil)
	h.upload(object)
	requireSafety(false)
}

func (h *harness) listPins() []string {
	paths, err := filepath.Glob(filepath.Join(h.config.DataDirectory, "pins", "*"))
	require.ErrorIs(h.t, err, nil)
	return paths
}

// A server may be behind the publisher, and a pin of an earlier release has no upload epoch in its name.
func TestDrainDatesAnUploadByThePublishersEpoch(t *testing.T) {
	for _, isReleasedName := range []bool{false, true} {
		for publisherLead, expected := range []bool{true, false} {
			h := newHarness(t)
			h.open()
			object := h.newObjects(1, 100)[0]
			h.certify(object)
			offer := h.newOffer(object)
			offer.LastValidEpoch = h.ledger.Current().Header.Epoch + uint64(publisherLead) + h.config.Policy.ValidEpochCount
			response, _ := h.post(h.encodeUpload(h.archive.PublisherKey, offer, 0))
			require.Equal(t, "status", response.Code, http.StatusOK)
			h.ledger.Retire("test", object.ID.String())
			if path := h.listPins()[0]; isReleasedName {
				require.ErrorIs(t, os.Rename(path, path[:strings.LastIndex(path, "-")]), nil)
			}
			h.open()
			require.Equal(t, "isSafe", h.measureReplicatedDrain().IsSafeToStop(), expected)
		}
	}
}

// callbackReader is an empty reader that runs a function.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

func TestUploadThatOutlastsTheStartOfADrainGetsNoReceipt(t *testing.T) {
	h := newHarness(t)
	h.open()
	body := h.encodeFullUpload(h.newObjects(1, 100)...)
	startDrain := callbackReader(func() { require.ErrorIs(t, h.SetDraining(true), nil) })
	response := httptest.NewRecorder()
	h.ServeHTTP(response, httptest.NewRequest(http.MethodPost, protocol.UploadRoute,
		io.MultiReader(bytes.NewReader(body[:len(body)-50]), startDrain, bytes.NewReader(body[len(body)-50:]))))
	require.Equal(t, "status", response.Code, http.StatusInsufficientStorage)
}

func TestDrainWaitsForRestorableVersions(t *testing.T) {
	h := newHarness(t)
	h.archive = membershiptest.NewCustom(1, 1, h.config.Policy, func(founding *membership.Founding) { founding.Format = 1 })
	h.ledger = ledgertest.Open(t, h.archive)
	h.config.ArchiveID, h.config.Ledger = h.archive.ID, h.ledger
	replaced := h.start().publish(1, 100)[0]
	h.ledger.Publish(map[string][]byte{replaced.ID.String(): {1}})
	upgrade := membership.SignedChange{Change: membership.Change{Kind: membership.UpgradeFormat, Format: 4, LastValidEpoch: changesettest.NeverExpires}}
	h.ledger.Advance(changeset.Change{Membership: new(upgrade.Endorse(h.archive.ID, h.archive.AdminKey))}) // The receipt expires.
	require.Equal(t, "isSafe", h.measureReplicatedDrain().IsSafeToStop(), false)
	h.ledger.Retire("test", replaced.ID.String())
	require.Equal(t, "isSafe after the retirement", h.measureReplicatedDrain().IsSafeToStop(), true)
}

func TestDrainingServerSignsOnlyReceiptsThatEverySaveNeeds(t *testing.T) {
	for operatorCount, expected := range map[int]int{3: http.StatusOK, 4: http.StatusInsufficientStorage} {
		h := newHarness(t)
		h.archive = membershiptest.NewWithPolicy(operatorCount, operatorCount, h.config.Policy)
		h.ledger = ledgertest.Open(t, h.archive)
		h.config.ArchiveID, h.config.Server, h.config.Ledger = h.archive.ID, h.archive.ServerKeys[0].Public(), h.ledger
		h.open()
		require.ErrorIs(t, h.SetDraining(true), nil)
		response, _ := h.post(h.encodeFullUpload(h.newObjects(1, 100)...))
		require.Equal(t, "status", response.Code, expected)
	}
}

// An offer that allows purged objects is valid for longer, so its last valid epoch does not date it.
func TestDrainDatesAnUploadThatAllowsPurgedByTheServersEpoch(t *testing.T) {
	h := newHarness(t)
	h.open()
	object := h.newObjects(1, 100)[0]
	h.certify(object)
	offer := h.newOffer(object)
	offer.LastValidEpoch, offer.AllowsPurged = h.config.Policy.MaxReceiptEpoch(h.ledger.Current().Header.Epoch), true
	response, _ := h.post(h.encodeUpload(h.archive.PublisherKey, offer, 0))
	require.Equal(t, "status", response.Code, http.StatusOK)
	h.ledger.Retire("test", object.ID.String())
	require.Equal(t, "isSafe", h.measureReplicatedDrain().IsSafeToStop(), true)
}

func TestDrainCountsRetiredObjectsUntilTheyArePurged(t *testing.T) {
	h := newHarness(t)
	h.open()
	objects := h.newObjects(3, 100)
	h.upload(objects...)
	h.certify(objects...)
	h.ledger.Retire("test", objects[0].ID.String())
	h.purge(objects[1], 1)
	status := h.measureReplicatedDrain()
	require.Equal(t, "objectCount, retiredCount and neededCount", [3]int64{status.ObjectCount, status.RetiredCount, status.NeededCount}, [3]int64{1, 1, 0})
}

func TestDrainTakesADamagedPinForOneOfEveryObjectThatIsNotLive(t *testing.T) {
	h := newHarness(t)
	h.open()
	objects := h.newObjects(2, 100)
	h.upload(objects...)
	h.certify(objects[0])
	require.ErrorIs(t, os.WriteFile(h.listPins()[0], []byte("damaged"), 0o644), nil)
	require.Equal(t, "uncertifiedCount", h.measureReplicatedDrain().UncertifiedCount, 1)
	h.certify(objects[1])
	require.Equal(t, "isSafe", h.measureReplicatedDrain().IsSafeToStop(), true)
}

// Below format 4 the other holders may run a release that attests no block and no budget.
func TestDrainReliesOnBlockersOfAnEarlierRelease(t *testing.T) {
	for format := 1; format <= 4; format++ {
		h := newHarness(t)
		h.archive = membershiptest.NewCustom(1, 1, h.config.Policy, func(founding *membership.Founding) { founding.Format = format })
		h.ledger = ledgertest.Open(t, h.archive)
		h.config.ArchiveID, h.config.Ledger = h.archive.ID, h.ledger
		h.open()
		err := h.SetDraining(true)
		require.Equal(t, "namesTheUpgrade", err != nil && strings.Contains(err.Error(), "admin upgrade"), format < 4)
		require.Equal(t, "isDraining", h.IsDraining(), format == 4)
		require.ErrorIs(t, h.SetDraining(false), nil)
	}
}
