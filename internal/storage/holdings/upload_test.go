package holdings_test

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore/objectstoretest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestInterruptedUploadResumesAndEndsWithAReceipt(t *testing.T) {
	h := newHarness(t).start()
	objects := slices.Concat(h.newObjects(1, 0), h.newObjects(2, 5000), h.newObjects(1, largeSize))
	objects = append(objects, objects[3]) // A duplicate is reported once.
	offer, key := h.newOffer(objects...), h.archive.PublisherKey
	_, result := h.post(h.encodeUpload(key, offer))
	require.Equal(t, "missing", fmt.Sprint(result.Missing, result.Receipt), "[0 1 2 3] <nil>")

	body := h.encodeUpload(key, offer, 0, 1, 2, 3)
	response, _ := h.post(body[:len(body)-10])
	require.Equal(t, "status", response.Code, http.StatusBadRequest)
	_, result = h.post(h.encodeUpload(key, offer))
	require.Equal(t, "missing", fmt.Sprint(result.Missing, result.Receipt), "[3] <nil>")

	for _, included := range [][]uint32{{3, 4}, nil, {0, 1, 2, 3, 4}} {
		_, result = h.post(h.encodeUpload(key, offer, included...))
		receipt := changeset.Receipt{LastValidEpoch: offer.LastValidEpoch, ObjectsHash: changeset.HashObjects(objects)}
		_, err := signing.Assemble(offer.Server, receipt, *result.Receipt).Verify(h.archive.ID)
		require.ErrorIs(t, err, nil)
	}
}

func TestRefusedUploadNamesTheCause(t *testing.T) {
	h := newHarness(t).start()
	objects, key := h.newObjects(2, 100), h.archive.PublisherKey
	h.upload(objects[1])
	encodeAltered := func(alter func(*protocol.UploadOffer), included ...uint32) []byte {
		offer := h.newOffer(slices.Clone(objects)...)
		alter(&offer)
		return h.encodeUpload(key, offer, included...)
	}
	valid, query := h.encodeFullUpload(objects[0]), h.encodeUpload(key, h.newOffer(objects...))
	for _, test := range []struct {
		cause  string
		status int
		body   []byte
	}{
		{"header length", 400, nil},
		{"must be at most", 400, bytes.Repeat([]byte{0xff}, 8)},
		{"malformed", 400, []byte{0, 0, 0, 1, 0}},
		{"not a publisher", 403, h.encodeUpload(h.archive.AdminKey, h.newOffer(objects...))},
		{"invalid signature", 403, append(query[:len(query)-1:len(query)-1], ^query[len(query)-1])},
		{"offer is for server", 403, encodeAltered(func(offer *protocol.UploadOffer) { offer.Server = key.Public() })},
		{"lastValidEpoch=0", 409, encodeAltered(func(offer *protocol.UploadOffer) { offer.LastValidEpoch = 0 })},
		{"lastValidEpoch=2001", 409, encodeAltered(func(offer *protocol.UploadOffer) { offer.LastValidEpoch = 2001 })},
		{"does not match", 400, append(valid[:len(valid)-1:len(valid)-1], ^valid[len(valid)-1])},
		{"expected sha256", 400, encodeAltered(func(offer *protocol.UploadOffer) { offer.Objects[0].SHA256[0]++ }, 0)},
		{"expected sha256", 400, encodeAltered(func(offer *protocol.UploadOffer) { offer.Objects[1].SHA256[0]++ })},
		{"storage is full", 507, encodeAltered(func(offer *protocol.UploadOffer) { offer.Objects[0].Size = content.MaxObjectSize }, 0)},
		{"continues after", 400, append(bytes.Clone(query), 0)},
	} {
		if response, _ := h.post(test.body); response.Code != test.status || !strings.Contains(response.Body.String(), test.cause) {
			t.Errorf("status=%d body=%q, expected %d and %q", response.Code, response.Body, test.status, test.cause)
		}
	}
	require.Equal(t, "stored", fmt.Sprint(h.isStored(objects[0]), h.isStored(objects[1]), h.IsFull()), "false true false")
}

func TestDamagedCopyEarnsNoReceipt(t *testing.T) {
	h := newHarness(t).start()
	object := h.publish(1, 100)[0]
	require.ErrorIs(t, os.WriteFile(h.formatPath("objects", object), make([]byte, 100), 0o644), nil)
	_, result := h.post(h.encodeUpload(h.archive.PublisherKey, h.newOffer(object)))
	require.Equal(t, "result", fmt.Sprint(result.Missing, result.Receipt, h.countCovered(object)), "[0] <nil> 0")
	h.upload(object)
	h.waitForCoverage(true, object)
}

func TestReceiptImpliesDurabilityWhereverTheDiskFails(t *testing.T) {
	h := newHarness(t)
	objects := slices.Concat(h.newObjects(2, 3000), h.newObjects(1, largeSize))
	body := h.encodeFullUpload(objects...)
	for failureIndex, isDone := int64(0), false; !isDone; failureIndex++ {
		disk := h.useMemoryDisk(objectstoretest.NewDisk())
		h.open()
		var operationCount atomic.Int64
		disk.SetHook(func(string, string) error {
			if operationCount.Add(1) == failureIndex+1 {
				return syscall.EIO
			}
			return nil
		})
		_, result := h.post(body)
		isDone = operationCount.Load() <= failureIndex
		if result.Receipt == nil {
			require.Equal(t, "refused without a fault", isDone, false)
			continue
		}
		h.useMemoryDisk(disk.Crash(0, 0))
		h.open()
		for _, object := range objects {
			_, err := h.ProveChunk(object, 1)
			require.ErrorIs(t, err, nil)
		}
	}
}

func FuzzUpload(f *testing.F) {
	h := newHarness(f)
	objects := h.newObjects(2, 40)
	f.Add(h.encodeFullUpload(objects...))
	f.Fuzz(func(t *testing.T, body []byte) {
		h.useMemoryDisk(objectstoretest.NewDisk())
		h.t = t
		h.open()
		if _, result := h.post(body); result.Receipt != nil {
			for _, object := range objects {
				_, err := h.ProveChunk(object, 0)
				require.ErrorIs(t, err, nil)
			}
		}
	})
}
