package holdings_test

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestReadOfAnUnknownIDQueuesNoDamageCheck(t *testing.T) {
	h := newHarness(t)
	h.open()
	object := h.newObjects(1, 100)[0]
	h.ClaimShard(h.getShard(object))
	_, err := h.Open(object)
	require.ErrorIs(t, err, objectstore.ErrNotFound)
	require.Equal(t, "suspectCount", h.CountSuspects(), 0)
}
