package gateway

import (
	"context"
	"net/http"
	"slices"
	"testing"
)

// laggingCatalog receives the epochs of newest only through RefreshEpoch.
type laggingCatalog struct {
	*fakeCatalog
	newest *fakeCatalog
}

func (c laggingCatalog) RefreshEpoch(ctx context.Context) (uint64, error) {
	c.newest.mutex.Lock()
	epochs := slices.Clone(c.newest.epochs)
	c.newest.mutex.Unlock()
	c.mutex.Lock()
	c.epochs = epochs
	c.mutex.Unlock()
	return c.fakeCatalog.RefreshEpoch(ctx)
}

func TestServerBehindTheHoldersCatchesUpWhenTheyReportRetirement(t *testing.T) {
	newest, first, second := newFakeCatalog(), generateData(100), generateData(200)
	lagging := laggingCatalog{newFakeCatalog(), newest}
	holder, server := startServer(t, newest), startServer(t, lagging, func(config *Config) { config.Cache.CapacityBytes = 0 })
	lagging.setMirrors(holder)
	publish(newest, "f", first, holder)
	lagging.commit("f", first)
	server.expectBody("/files/f", first)
	publish(newest, "f", second, holder)
	server.expectBody("/files/f", second)
	newest.commit("f", nil)
	server.expectStatus("/files/f", http.StatusGone)
}

func TestFalseClaimOfRetirementIsNotRepeatedToAPlainClient(t *testing.T) {
	honest, falsified, data := newFakeCatalog(), newFakeCatalog(), generateData(100)
	liar := startServer(t, falsified)
	publish(falsified, "f", data, liar)
	falsified.commit("f", nil)
	honest.commit("f", data)
	honest.setMirrors(liar)
	startServer(t, honest).expectStatus("/files/f", http.StatusServiceUnavailable)
}
