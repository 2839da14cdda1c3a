package holdings_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// purge retires and purges an object that was certified in addedEpoch.
func (h *harness) purge(object content.Object, addedEpoch uint64) {
	h.ledger.Retire("personal data", object.ID.String())
	h.ledger.Purge(object.ID.String(), addedEpoch)
}

func TestPurgeDeletesBytesThatARunningUploadHasPinned(t *testing.T) {
	h := newHarness(t).start()
	secret := h.publish(1, 100)[0]
	body := h.encodeFullUpload(secret, h.newObjects(1, 100)[0])
	purge := callbackReader(func() {
		h.purge(secret, 1)
		require.WaitUntil(t, waitTimeout, "the object is deleted during the upload", func() bool { return !h.isStored(secret) })
	})
	response := httptest.NewRecorder()
	h.ServeHTTP(response, httptest.NewRequest(http.MethodPost, protocol.UploadRoute,
		io.MultiReader(bytes.NewReader(body[:len(body)-50]), purge, bytes.NewReader(body[len(body)-50:]))))
	result, err := signing.Decode[protocol.UploadResult](response.Body.Bytes())
	require.ErrorIs(t, err, nil)
	require.Equal(t, "purged and receipt", fmt.Sprint(result.Purged, result.Receipt), "[0] <nil>")
}

func TestPurgeDeletesTheTemporaryFileOfARunningRepair(t *testing.T) {
	h := newHarness(t).start()
	objects := h.newObjects(2, 100)
	h.certify(objects...)
	_ = h.Store(t.Context(), slices.Values(objects), func(object content.Object) (io.ReadCloser, error) { // The purge fails it.
		if object == objects[1] {
			h.purge(objects[0], 1)
			require.WaitUntil(t, waitTimeout, "the temporary file is deleted", func() bool {
				entries, err := os.ReadDir(filepath.Join(h.config.DataDirectory, "temporary"))
				return err == nil && len(entries) == 0
			})
		}
		return h.openContents(object)
	})
	require.Equal(t, "stored", [2]bool{h.isStored(objects[0]), h.isStored(objects[1])}, [2]bool{false, true})
	h.repair(objects[1])
}

func TestRepairThatAPurgeOvertakesLeavesNoBytes(t *testing.T) {
	h := newHarness(t)
	h.open() // No collector runs.
	object := h.newObjects(1, 100)[0]
	h.certify(object)
	h.purge(object, 1)
	require.ErrorIs(t, h.Store(t.Context(), slices.Values([]content.Object{object}), h.openContents), nil)
	require.Equal(t, "isStored", h.isStored(object), false)
}

func TestLedgerThatHasNotCaughtUpDeletesNothing(t *testing.T) {
	h := newHarness(t).start()
	object := h.publish(1, 100)[0]
	h.stop()
	h.purge(object, 1) // A later epoch may have published it again.
	ready := make(chan struct{})
	h.config.Ready = ready
	require.ErrorIs(t, h.start().Scrub(t.Context()), nil)
	time.Sleep(10 * h.config.Policy.AttestationInterval) // Many runs of the collector.
	require.Equal(t, "isStored", h.isStored(object), true)
	close(ready)
	require.WaitUntil(t, waitTimeout, "the object is deleted", func() bool { return !h.isStored(object) })
}

func TestPurgedBytesAreDeletedAsSoonAsTheLedgerHasCaughtUp(t *testing.T) {
	h := newHarness(t).start()
	object := h.publish(1, 100)[0]
	h.stop()
	h.purge(object, 1)
	ready := make(chan struct{})
	h.config.Ready, h.config.Policy.AttestationInterval = ready, time.Hour
	h.start()
	time.Sleep(500 * time.Millisecond) // The first pass of the collector precedes Ready.
	close(ready)
	require.WaitUntil(t, waitTimeout, "the object is deleted", func() bool { return !h.isStored(object) })
}
