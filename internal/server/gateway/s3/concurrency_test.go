package s3_test

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
)

// slowCatalog records the largest number of concurrent listings.
type slowCatalog struct {
	*gatewaytest.Catalog
	mutex                   sync.Mutex
	runningCount, peakCount int
}

func (c *slowCatalog) addRunning(count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.runningCount += count
	c.peakCount = max(c.peakCount, c.runningCount)
}

func (c *slowCatalog) List(ctx context.Context, query lookup.ListQuery, visit func(lookup.ListEntry) error) error {
	c.addRunning(1)
	defer c.addRunning(-1)
	time.Sleep(20 * time.Millisecond)
	return c.Catalog.List(ctx, query, visit)
}

func TestConcurrentListingsAreBuiltAFewAtATime(t *testing.T) {
	const clientCount, maxSlotCount = 100, 16
	for _, target := range []string{"/files?list-type=2", "/files/"} {
		catalog := &slowCatalog{Catalog: gatewaytest.NewCatalog()}
		catalog.Commit("f", []byte("f"))
		server := gatewaytest.StartServer(t, catalog)
		var clients sync.WaitGroup
		for range clientCount {
			clients.Go(func() { server.ExpectStatus(target, http.StatusOK) })
		}
		clients.Wait()
		if server.Stop(); catalog.peakCount > maxSlotCount {
			t.Errorf("GET %s: peakCount=%d, expected at most %d", target, catalog.peakCount, maxSlotCount)
		}
	}
}
