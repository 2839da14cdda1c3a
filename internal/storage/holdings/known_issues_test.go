package holdings_test

import (
	"os"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

// The lost files outnumber the listed IDs, and share their epoch with stored ones.
func TestKnownIssueScatteredLossesHideIntactCopies(t *testing.T) {
	h := newHarness(t).start()
	objects := h.publish(3*attestation.MaxMissingCount, 100)
	lost, stored := objects[:2*attestation.MaxMissingCount], objects[2*attestation.MaxMissingCount:]
	for _, object := range lost {
		requireError(t, os.Remove(h.formatPath("objects", object)), nil)
	}
	requireError(t, h.Scrub(t.Context()), nil)
	requireEqual(t, "covered lost objects", h.countCovered(lost...), 0)
	coveredCount := h.countCovered(stored...)
	knownissue.ExpectFailure(t, coveredCount == len(stored), "coveredCount=%d of %d stored objects", coveredCount, len(stored))
}
