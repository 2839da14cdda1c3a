package holdings_test

import (
	"context"
	"io"
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestStoreThatSkipsObjectsReturnsAnError(t *testing.T) {
	h := newHarness(t).start()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	err := h.Store(ctx, slices.Values(h.newObjects(2, 100)), func(object content.Object) (io.ReadCloser, error) {
		cancel()
		return h.openContents(object)
	})
	require.ErrorIs(t, err, context.Canceled)
}
