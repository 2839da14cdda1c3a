package gateway

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/cache"
)

const (
	// minCacheCheckInterval is how soon the pieces of a retired or blocked file are deleted.
	minCacheCheckInterval = 5 * time.Second
	maxCacheCheckInterval = time.Minute
	// cacheCheckIdleRatio stretches that interval for a large cache, to 1% of one core.
	cacheCheckIdleRatio = 100
)

// Cache returns the cache, so that the object store can take its space.
func (g *Gateway) Cache() *cache.Cache { return g.cache }

// startCacheMaintenance returns a function that ends the maintenance and closes the cache.
func (g *Gateway) startCacheMaintenance() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		interval := minCacheCheckInterval
		for wakeup.Sleep(ctx, interval) == nil {
			startedAt := time.Now()
			g.maintainCache(ctx)
			interval = min(max(minCacheCheckInterval, cacheCheckIdleRatio*time.Since(startedAt)), maxCacheCheckInterval)
		}
	})
	return func() {
		cancel()
		running.Wait()
		g.cache.Close()
	}
}

// maintainCache yields space to assigned copies, and deletes the pieces of retired and blocked files.
func (g *Gateway) maintainCache(ctx context.Context) {
	g.cache.Trim()
	g.cache.RemoveObjects(func(id content.ID) bool {
		return ctx.Err() == nil && g.checkWithdrawn(File{Object: content.Object{ID: id}}) != nil
	})
}

// checkWithdrawn returns an error if file, which was live, has been blocked or its bytes retired.
func (g *Gateway) checkWithdrawn(file File) error {
	if g.replica != nil {
		current, epoch, err := g.replica.ResolveLocally(Reference{Kind: ByBLAKE3, Hash: file.Object.ID})
		// A ledger that lacks file.AddedEpoch can have only the retirement of an earlier version.
		if errors.Is(err, ErrRetired) && epoch >= file.AddedEpoch {
			return err
		}
		if file.Path == "" {
			file.Path = current.Path
		}
	}
	return g.checkBlocked(file)
}
