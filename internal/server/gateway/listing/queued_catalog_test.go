package listing_test

import (
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/listing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/workqueue"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestLongListingYieldsToAnotherClientAndStaysComplete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entryDuration = time.Millisecond
		files := gatewaytest.NewCatalog()
		var actual, expected []string
		for index := range 5000 {
			name := fmt.Sprintf("%04d", index)
			files.Epochs[0][name+"/a"], files.Epochs[0][name+"/b"], expected = lookup.File{}, lookup.File{}, append(expected, name)
		}
		catalog := listing.QueuedCatalog{Catalog: files, Queue: workqueue.New(workqueue.Config{SlotCount: 1})}
		var long sync.WaitGroup
		long.Go(func() {
			require.NoError(t, catalog.List(t.Context(), lookup.ListQuery{}, func(entry lookup.ListEntry) error {
				time.Sleep(entryDuration)
				actual = append(actual, entry.Name)
				return nil
			}))
		})
		synctest.Wait()
		otherClient, startedAt := workqueue.WithClient(t.Context(), func() netip.Prefix { return netip.MustParsePrefix("10.0.0.1/32") }), time.Now()
		require.NoError(t, catalog.List(otherClient, lookup.ListQuery{Directory: "0000"}, func(lookup.ListEntry) error { return nil }))
		if wait := time.Since(startedAt); wait > 2000*entryDuration {
			t.Errorf("the short listing waited for %v, expected one slice of the long one", wait)
		}
		if long.Wait(); !slices.Equal(actual, expected) {
			t.Errorf("the long listing has entryCount=%d, expected each of the %d once", len(actual), len(expected))
		}
	})
}
