package verified

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/blocklist"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/cache"
)

// SetBlocked replaces the list of files that are refused with 451. The server
// still holds them and answers audits of them.
func (r *Reader) SetBlocked(list *blocklist.List) { r.blocked.Store(list) }

// CheckBlocked returns a BlockedError if the list has file.
func (r *Reader) CheckBlocked(file lookup.File) error {
	if !r.blocked.Load().Contains(file.Object.ID, file.Path) {
		return nil
	}
	return BlockedError{file.Object.ID}
}

// BlockedError refuses a file on the operator's block list.
type BlockedError struct{ id content.ID }

func (e BlockedError) Error() string {
	return fmt.Sprintf("this server's operator blocks %s for legal reasons; other servers may serve it", e.id)
}

const (
	// minCacheCheckInterval is how soon the pieces of a retired or blocked file are deleted.
	minCacheCheckInterval = 5 * time.Second
	maxCacheCheckInterval = time.Minute
	// cacheCheckIdleRatio stretches that interval for a large cache, to 1% of one core.
	cacheCheckIdleRatio = 100
)

// Cache returns the cache, so that the object store can take its space.
func (r *Reader) Cache() *cache.Cache { return r.cache }

// StartMaintenance returns a function that ends the maintenance and closes the cache.
func (r *Reader) StartMaintenance() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		interval := minCacheCheckInterval
		for wakeup.Sleep(ctx, interval) == nil {
			startedAt := time.Now()
			r.MaintainCache(ctx)
			interval = min(max(minCacheCheckInterval, cacheCheckIdleRatio*time.Since(startedAt)), maxCacheCheckInterval)
		}
	})
	return func() {
		cancel()
		running.Wait()
		r.cache.Close()
	}
}

// MaintainCache yields space to assigned copies, and deletes the pieces of every file that is blocked or not known to be readable.
func (r *Reader) MaintainCache(ctx context.Context) {
	r.cache.Trim()
	r.cache.RemoveObjects(func(id content.ID) bool {
		return ctx.Err() == nil && r.CheckWithdrawn(lookup.File{Object: content.Object{ID: id}}) != nil
	})
}

// CheckWithdrawn returns nil only if file is not blocked, and its bytes are readable in the newest epoch that this server can read.
func (r *Reader) CheckWithdrawn(file lookup.File) error {
	if r.replica != nil {
		current, epoch, err := r.replica.ResolveLocally(lookup.Reference{Kind: lookup.ByBLAKE3, Hash: file.Object.ID})
		// Only its path proves the state of a version in an epoch that the ledger lacks.
		if err != nil && file.Path != "" && (epoch < file.AddedEpoch || !lookup.IsMiss(err)) {
			current, _, err = r.replica.ResolveLocally(lookup.Reference{Path: file.Path, Epoch: file.AddedEpoch})
		}
		if err != nil {
			return err
		}
		if file.Path == "" {
			file.Path = current.Path
		}
	}
	return r.CheckBlocked(file)
}
