package holdings_test

import (
	"os"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
)

// The lost files outnumber the listed IDs, and share their epoch with stored ones.
func TestScatteredLossesHideIntactCopies(t *testing.T) {
	h := newHarness(t).start()
	objects := h.publish(3*attestation.MaxMissingCount, 100)
	lost, stored := objects[:2*attestation.MaxMissingCount], objects[2*attestation.MaxMissingCount:]
	for _, object := range lost {
		requireError(t, os.Remove(h.formatPath("objects", object)), nil)
	}
	requireError(t, h.Scrub(t.Context()), nil)
	requireEqual(t, "covered lost objects", h.countCovered(lost...), 0)
	requireEqual(t, "covered stored objects", h.countCovered(stored...), len(stored))
	h.start().waitForCoverage(true, stored...)
	requireEqual(t, "covered lost objects after a restart", h.countCovered(lost...), 0)
}
