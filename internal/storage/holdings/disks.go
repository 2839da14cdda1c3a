package holdings

import (
	"context"
	"encoding/json"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/backoff"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

const (
	// minDiskTimeout keeps an accelerated policy from taking a busy disk for a failed one.
	minDiskTimeout = 5 * time.Second
	// maxMoveRetryDelay bounds the pause after a pass of moves that has failed.
	maxMoveRetryDelay = time.Hour
)

// diskWatcher keeps the claims true while disks come and go, and moves objects among them.
type diskWatcher struct {
	*environment
	inventory *inventoryKeeper
	losses    *lossTracker
	space     *spaceMonitor
	collector *collector
	recoverer *recoverer

	moveTrigger trigger
}

// diskMarker is the content of [backend.MarkerName].
type diskMarker struct {
	ArchiveID     signing.Hash      `json:"archive_id"`
	DataDirectory string            `json:"data_directory"`
	Server        signing.PublicKey `json:"server"`
}

func newDiskOptions(config Config) objectstore.DiskOptions {
	own := diskMarker{config.ArchiveID, filepath.Clean(config.DataDirectory), config.Server}
	marker := backend.Marker{Content: textfile.EncodeJSON(own), IsOwn: func(content []byte) bool {
		var found diskMarker
		return json.Unmarshal(content, &found) == nil && found.ArchiveID == own.ArchiveID && found.DataDirectory == own.DataDirectory &&
			!areDifferentServers(config.Ledger.Current().Members, found.Server, own.Server)
	}}
	return objectstore.DiskOptions{Layout: config.Disks, Marker: marker, Timeout: max(minDiskTimeout, config.Policy.AttestationInterval), Logger: config.Logger}
}

// areDifferentServers reports whether the keys belong to two active servers. A rotation keeps the operator and the name.
func areDifferentServers(members *membership.Membership, key, otherKey signing.PublicKey) bool {
	findActiveIndex := func(key signing.PublicKey) int {
		index, isMember := members.FindServer(key)
		if !isMember {
			return -1
		}
		named := members.Servers[index]
		return slices.IndexFunc(members.Servers, func(server membership.Server) bool {
			return server.State == membership.ServerActive && server.OperatorIndex == named.OperatorIndex && server.Name == named.Name
		})
	}
	index, otherIndex := findActiveIndex(key), findActiveIndex(otherKey)
	return index >= 0 && otherIndex >= 0 && index != otherIndex
}

// Disks returns the data directory and the further disks.
func (w *diskWatcher) Disks() *objectstore.DiskSet { return w.store.Disks }

// runDiskWatcher looks for the files of each disk that has come or gone, ahead of all others.
func (w *diskWatcher) runDiskWatcher(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-w.store.Disks.Changed():
		}
		w.space.updateFull()
		if prefixes := w.store.Disks.TakeChangedPrefixes(); slices.Contains(prefixes[:], true) {
			w.collector.purgedRevision.Store(0) // A disk that returns may have missed a purge.
			w.logFailure("scan the shards of a disk", w.scanPrefixes(ctx, prefixes))
			w.recoverer.occupiedScanTrigger.fire()
		}
		w.moveTrigger.fire()
	}
}

func (w *diskWatcher) scanPrefixes(ctx context.Context, prefixes [objectstore.PrefixCount]bool) error {
	w.inventory.urgentScan.Lock()
	defer w.inventory.urgentScan.Unlock()
	w.losses.requestClaimScan() // It recounts the space, and repeats this scan after an error or a restart.
	shards := slices.DeleteFunc(w.inventory.listShards(isClaimed|isAssigned), func(shard uint32) bool {
		shardBits := w.config.Policy.ShardBits
		first := int(shard) << 8 >> shardBits
		return !slices.Contains(prefixes[first:first+max(1, objectstore.PrefixCount>>shardBits)], true)
	})
	return w.inventory.scanListedShards(ctx, shards, new(sync.Mutex))
}

// runMover makes a pass after each change of the disks, and again after a failure.
func (w *diskWatcher) runMover(ctx context.Context) {
	var retry <-chan time.Time
	for failureCount := 0; ; {
		select {
		case <-ctx.Done():
			return
		case <-w.moveTrigger:
		case <-retry:
		}
		if w.logFailure("move objects among the disks", w.store.Rebalance(ctx, w.losses.recordLoss)) {
			retry = time.After(backoff.ComputeDelay(w.config.Policy.AttestationInterval, maxMoveRetryDelay, failureCount))
			failureCount++
		} else {
			retry, failureCount = nil, 0
		}
		if len(w.store.Disks.List()) > 1 {
			w.inventory.update(func(c *claims) { c.isUnsaved = true }) // The counters may have changed.
			w.space.updateFull()
		}
	}
}
