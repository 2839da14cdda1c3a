package holdings_test

import (
	"errors"
	"io"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestKnownIssueOpenRequestHidesTheOffsetOfItsUpload(t *testing.T) {
	h := newHarness(t, keepOrphansForTenHours).start()
	object := h.newObjects(1, resumableSize)[0]
	reader, writer := io.Pipe()
	done := make(chan struct{})
	go func() {
		defer close(done)
		h.postWithQuery("", reader)
	}()
	_, writeErr := writer.Write(h.encodeFullUpload(object)[:resumableSize/2])
	_, whileOpen := h.postPart("", object, 0, 0)
	require.ErrorIs(t, errors.Join(writeErr, writer.Close()), nil)
	<-done
	_, afterClose := h.postPart("", object, 0, 0)
	require.Equal(t, "has an offset after the request", afterClose.Offsets[0] > 0, true)
	knownissue.ExpectFailure(t, whileOpen.Offsets[0] > 0, "offset=%d during the request, and %d after it", whileOpen.Offsets[0], afterClose.Offsets[0])
}
