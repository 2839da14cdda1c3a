package holdings_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

const resumableSize = 9 << 20

// postPart uploads the bytes of object from offset up to end, or none if end is 0.
func (h *harness) postPart(query string, object content.Object, offset, end int64) (int, protocol.UploadResult) {
	header := protocol.UploadHeader{Offer: signing.Sign(h.archive.PublisherKey, h.archive.ID, h.newOffer(object))}
	if end > 0 {
		header.Included = []uint32{0}
	}
	if offset > 0 {
		header.Offsets = map[uint32]int64{0: offset}
	}
	body := append(protocol.EncodeUploadHeader(header), h.contents[object.ID][offset:end]...)
	response := httptest.NewRecorder()
	h.ServeHTTP(response, httptest.NewRequest(http.MethodPost, protocol.UploadRoute+"?"+query, bytes.NewReader(body)))
	result, _ := signing.Decode[protocol.UploadResult](response.Body.Bytes()) // A refusal is text.
	return response.Code, result
}

// waitForCollection returns once the collector has run a whole pass in a later epoch than the current one.
func (h *harness) waitForCollection() {
	marker := h.publish(1, 10)[0]
	h.ledger.Retire("marker", marker.ID.String())
	h.ledger.Purge(marker.ID.String(), h.ledger.Current().Header.Epoch)
	require.WaitUntil(h.t, waitTimeout, "the marker is deleted", func() bool { return !h.isStored(marker) })
}

func TestInterruptedObjectResumesAtItsOffset(t *testing.T) {
	h := newHarness(t, keepOrphansForTenHours).start()
	object := h.newObjects(1, resumableSize)[0]
	var offset int64
	for _, end := range []int64{1_000_001, resumableSize - 1} {
		status, _ := h.postPart("resume", object, offset, end)
		require.Equal(t, "status", status, http.StatusBadRequest)
		_, result := h.postPart("resume", object, 0, 0)
		offset = result.Offsets[0]
		require.Equal(t, "offset", offset, end)
	}
	_, result := h.postPart("resume", object, offset, resumableSize)
	require.Equal(t, "hasReceipt", result.Receipt != nil, true)
	stored, err := os.ReadFile(h.formatPath("objects", object))
	require.ErrorIs(t, err, nil)
	require.Equal(t, "stored object", content.DescribeBytes(stored), object)
}

func TestResumedObjectWithAWrongPrefixEarnsNoReceipt(t *testing.T) {
	h := newHarness(t, keepOrphansForTenHours).start()
	object := h.newObjects(1, resumableSize)[0]
	h.contents[object.ID][0]++
	h.postPart("resume", object, 0, 1000)
	h.contents[object.ID][0]--
	for _, expected := range []int{http.StatusConflict, http.StatusConflict} {
		status, _ := h.postPart("resume", object, 1000, resumableSize)
		require.Equal(t, "status", status, expected)
	}
	h.upload(object)
}

func TestRenewalNeedsEveryObjectStored(t *testing.T) {
	h := newHarness(t).start()
	object := h.newObjects(1, resumableSize)[0]
	requireRenewal := func(expected bool) {
		t.Helper()
		_, result := h.postPart("renew", object, 0, 0)
		require.Equal(t, "hasReceipt", result.Receipt != nil, expected)
	}
	requireRenewal(false)
	h.upload(object)
	requireRenewal(true)
	require.ErrorIs(t, os.Remove(h.formatPath("objects", object)), nil)
	requireRenewal(false)
}

func TestUncertifiedObjectOutlastsItsReceiptInABusyArchive(t *testing.T) {
	h := newHarness(t, func(policy *membership.Policy) { policy.ValidEpochCount = 1_000_000 }).start()
	object := h.newObjects(1, 100)[0]
	h.upload(object)
	for range 5 {
		h.ledger.Advance()
	}
	h.waitForCollection()
	require.Equal(t, "isStored", h.isStored(object), true)
}

func TestPurgeDeletesPinnedBytesAndInvalidatesTheirReceipts(t *testing.T) {
	h := newHarness(t).start()
	object := h.publish(1, 100)[0]
	path, operation := object.ID.String(), changesettest.Add("again", h.contents[object.ID])
	uploadAgain := func(allowsPurged bool) (changeset.Change, protocol.UploadResult) {
		offer := h.newOffer(object)
		offer.LastValidEpoch, offer.AllowsPurged = h.config.Policy.MaxReceiptEpoch(h.ledger.Current().Header.Epoch), allowsPurged
		_, result := h.post(h.encodeUpload(h.archive.PublisherKey, offer, 0))
		change := changesettest.Sign(h.archive, operation)
		if result.Receipt != nil {
			change.Files.Receipts[0].LastValidEpoch, change.Files.Receipts[0].Signature = offer.LastValidEpoch, *result.Receipt
		}
		return change, result
	}
	h.ledger.Retire("personal data", path)
	early, _ := uploadAgain(false)
	require.ErrorIs(t, h.ledger.CheckChange(early), nil)
	h.ledger.Purge(path, 1)
	require.WaitUntil(t, waitTimeout, "the pinned object is deleted", func() bool { return !h.isStored(object) })
	if rejection, ok := errors.AsType[*changeset.Rejection](h.ledger.CheckChange(early)); !ok || rejection.Code != changeset.CodeReceipts {
		t.Fatalf("a receipt from before the purge: rejection=%v, expected code=%s", rejection, changeset.CodeReceipts)
	}

	_, result := uploadAgain(false)
	require.Equal(t, "purged, receipt and isStored", fmt.Sprint(result.Purged, result.Receipt, h.isStored(object)), "[0] <nil> false")
	late, _ := uploadAgain(true)
	h.waitForCollection()
	require.Equal(t, "isStored", h.isStored(object), true)
	h.ledger.Advance(late)
	h.waitForCoverage(true, object)
}

func TestVersionReplacedInFormat1OutlastsTheRetentionPeriod(t *testing.T) {
	h := newHarness(t, func(policy *membership.Policy) { policy.RetentionPeriod, policy.ValidEpochCount = time.Second, 10 })
	h.archive = membershiptest.NewCustom(1, 1, h.config.Policy, func(founding *membership.Founding) { founding.Format = 1 })
	h.ledger = ledgertest.Open(t, h.archive)
	h.config.ArchiveID, h.config.Ledger = h.archive.ID, h.ledger
	objects := h.start().publish(2, 100)
	replaced, replacedAndRetired := objects[0], objects[1]
	h.ledger.Publish(map[string][]byte{replaced.ID.String(): {1}, replacedAndRetired.ID.String(): {2}})
	h.ledger.Retire("personal data", replacedAndRetired.ID.String())
	require.WaitUntil(t, waitTimeout, "the version of the retired path is deleted", func() bool {
		h.ledger.Advance()
		return !h.isStored(replacedAndRetired)
	})
	require.Equal(t, "isStored", h.isStored(replaced), true)
}

func TestFormat1VersionIsKeptExactlyWhileSomePathCanRestoreIt(t *testing.T) {
	h := newHarness(t, func(policy *membership.Policy) { policy.RetentionPeriod, policy.ValidEpochCount = time.Second, 10 })
	h.archive = membershiptest.NewCustom(1, 1, h.config.Policy, func(founding *membership.Founding) { founding.Format = 1 })
	h.ledger = ledgertest.Open(t, h.archive)
	h.config.ArchiveID, h.config.Ledger = h.archive.ID, h.ledger
	objects := h.start().publish(3, 100)
	duplicated, withdrawn, retiredLast := objects[0], objects[1], objects[2]
	h.ledger.Publish(map[string][]byte{"staging": h.contents[duplicated.ID]})
	h.ledger.Publish(map[string][]byte{duplicated.ID.String(): {1}, withdrawn.ID.String(): {2}})
	h.ledger.Retire("test", "staging", withdrawn.ID.String())
	h.ledger.Publish(map[string][]byte{withdrawn.ID.String(): {3}})
	h.ledger.Retire("test", retiredLast.ID.String())
	require.WaitUntil(t, waitTimeout, "the versions that nobody can restore are deleted", func() bool {
		h.ledger.Advance()
		return !h.isStored(retiredLast) && !h.isStored(withdrawn)
	})
	require.Equal(t, "the duplicated version is stored", h.isStored(duplicated), true)

	h.ledger.Retire("test", duplicated.ID.String())
	record, _, err := h.ledger.LookupID(duplicated.ID)
	isRestorable, restorableErr := h.ledger.IsRestorable(record)
	require.ErrorIs(t, errors.Join(err, restorableErr), nil)
	require.Equal(t, "restorable after its path is retired", isRestorable, false)
}
