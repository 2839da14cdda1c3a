package holdings_test

import (
	"os"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// No ledger and no pin names the object. A server whose ledger was rebuilt has the same state for a discarded stage.
func TestKnownIssueUploadOfADamagedPinIsNeverDeleted(t *testing.T) {
	h := newHarness(t)
	objects := h.newObjects(2, 100)
	h.start().upload(objects[0])
	require.NoError(t, os.WriteFile(h.listPins()[0], []byte("damaged"), 0o644))
	h.upload(objects[1])
	h.collectExpiredPins()
	require.NoError(t, h.Scrub(t.Context()))
	require.Equal(t, "isStored with an intact pin", h.isStored(objects[1]), false)
	knownissue.ExpectFailure(t, !h.isStored(objects[0]), "the object is stored after its damaged pin has expired")
}
