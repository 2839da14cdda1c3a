package holdings_test

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

func TestKnownIssueRestartDiscardsAPartialUpload(t *testing.T) {
	const receivedBytes = 1_000_001
	h := newHarness(t).start()
	object := h.newObjects(1, resumableSize)[0]
	h.postPart("resume", object, 0, receivedBytes)
	_, result := h.postPart("resume", object, 0, 0)
	requireEqual(t, "offset", result.Offsets[0], receivedBytes)
	h.stop()
	_, result = h.start().postPart("resume", object, 0, 0)
	requireEqual(t, "missingCount", len(result.Missing), 1)
	knownissue.ExpectFailure(t, result.Offsets[0] == receivedBytes, "offsets=%v after a restart", result.Offsets)
}
