package holdings_test

import (
	"os"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// The lost files outnumber the listed IDs, and share their epoch with stored ones.
func TestScatteredLossesHideIntactCopies(t *testing.T) {
	h := newHarness(t).start()
	objects := h.publish(3*attestation.MaxMissingCount, 100)
	lost, stored := objects[:2*attestation.MaxMissingCount], objects[2*attestation.MaxMissingCount:]
	for _, object := range lost {
		require.ErrorIs(t, os.Remove(h.formatPath("objects", object)), nil)
	}
	require.ErrorIs(t, h.Scrub(t.Context()), nil)
	require.Equal(t, "covered lost objects", h.countCovered(lost...), 0)
	require.Equal(t, "covered stored objects", h.countCovered(stored...), len(stored))
	h.start().waitForCoverage(true, stored...)
	require.Equal(t, "covered lost objects after a restart", h.countCovered(lost...), 0)
}
