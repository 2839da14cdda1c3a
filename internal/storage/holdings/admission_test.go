package holdings_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/inbound"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestOnlyAnAuthenticatedUploadReportsItsAdmission(t *testing.T) {
	h := newHarness(t).start()
	offer := h.newOffer(h.newObjects(1, 100)...)
	for expected, key := range map[bool]signing.PrivateKey{true: h.archive.PublisherKey, false: signing.GenerateKey()} {
		isAdmitted := false
		ctx := inbound.WithAdmissionHook(t.Context(), func() { isAdmitted = true })
		h.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPost, protocol.UploadRoute, bytes.NewReader(h.encodeUpload(key, offer, 0))))
		require.Equal(t, "isAdmitted", isAdmitted, expected)
	}
}
