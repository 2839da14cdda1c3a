package holdings

import (
	"context"
	"errors"
	"fmt"
	"math"
	"syscall"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

const (
	// A server is full when less than a twentieth of its space, at most maxMarginBytes, is
	// available, and until twice that is.
	marginDivisor  = 20
	maxMarginBytes = 256 << 20
)

// allocationFailure is a write that the file system refused although its free space sufficed, as
// under a user quota or a limit on file sizes. No write of that size is tried until expiry.
type allocationFailure struct {
	byteCount int64
	expiry    time.Time
}

// Usage returns the space in use and available. It does no I/O.
func (s *Service) Usage() objectstore.Usage { return s.store.Usage() }

// IsFull reports whether the server should get no further shards or objects. A full server
// serves, answers audits and keeps its claims.
func (s *Service) IsFull() bool { return s.isFull.Load() }

// SpareBytes returns the total space that the cache of [Service.SetCache] may occupy now. It does no I/O.
func (s *Service) SpareBytes() int64 { return s.store.Usage().AvailableBytes }

// SetCache registers a cache on the same volume, which is shrunk before an upload or a repair needs its space.
func (s *Service) SetCache(cache objectstore.Cache) { s.store.SetCache(cache) }

// recordAllocationFailure takes the error of a write of byteCount that found no space.
func (s *Service) recordAllocationFailure(byteCount int64, cause error) {
	_, isFromFileSystem := errors.AsType[syscall.Errno](cause)
	if isFromFileSystem && s.store.RefreshSpace() == nil && s.store.Usage().AvailableBytes >= byteCount {
		s.withLock(func() {
			s.allocationFailure = allocationFailure{byteCount, time.Now().Add(2 * s.config.Policy.PassLifetime)}
		})
	}
	s.updateFull()
}

// getMaxWriteBytes returns the size of the largest write that the file system may accept.
func (f allocationFailure) getMaxWriteBytes() int64 {
	if time.Now().Before(f.expiry) {
		return f.byteCount - 1
	}
	return math.MaxInt64
}

// isOversized reports whether the server has space for further objects, but not for this one.
func (s *Service) isOversized(object content.Object) bool {
	if s.IsFull() {
		return false
	}
	var maxWriteBytes int64
	s.withLock(func() { maxWriteBytes = s.allocationFailure.getMaxWriteBytes() })
	byteCount := objectstore.Footprint(object.Size)
	deficitBytes := byteCount - s.store.Usage().AvailableBytes
	return byteCount > maxWriteBytes || (deficitBytes > 0 && deficitBytes > s.estimateEvictableBytes())
}

// updateFull recomputes [Service.IsFull], and announces every change so far.
func (s *Service) updateFull() {
	s.withLock(func() {
		usage := s.store.Usage()
		requiredBytes := max(objectstore.Footprint(0), min((usage.UsedBytes+usage.AvailableBytes)/marginDivisor, maxMarginBytes))
		if s.isFull.Load() {
			requiredBytes *= 2
		}
		isFull := min(usage.AvailableBytes, s.allocationFailure.getMaxWriteBytes()) < requiredBytes
		if s.isFull.Swap(isFull) != isFull {
			s.claims.isChanged = true
			s.logger.Warn("storage state changed", "full", isFull, "used_bytes", usage.UsedBytes, "available_bytes", usage.AvailableBytes)
		}
	})
	s.announce()
}

// IsDraining reports whether the server is handing its shards over.
func (s *Service) IsDraining() (isDraining bool) {
	s.withLock(func() { isDraining = s.isDraining })
	return isDraining
}

// SetDraining starts or cancels a drain, durably. A draining server refuses uploads and attests
// that it is draining, so that others repair its shards. It deletes nothing and keeps its claims,
// so cancelling costs nothing. After an error the setting is in effect but may not survive a restart.
func (s *Service) SetDraining(isDraining bool) error {
	s.withLock(func() {
		s.isDraining = isDraining
		s.claims.markChanged()
	})
	s.announce()
	return s.saveState()
}

// DrainStatus counts the live objects that are stored here.
type DrainStatus struct {
	IsDraining  bool  `json:"draining"`
	ObjectCount int64 `json:"object_count"`
	// NeededCount and NeededBytes total those that do not yet have enough other holders.
	NeededCount int64 `json:"needed_count"`
	NeededBytes int64 `json:"needed_bytes"`
	// IsCatchingUp means that nothing was counted, because the ledger may not know the stored objects yet.
	IsCatchingUp bool `json:"catching_up,omitempty"`
	// AreLinksUnknown means that the archive is at format 1, in which other holders cannot report adopted links.
	AreLinksUnknown bool `json:"links_unknown,omitempty"`
}

// IsSafeToStop reports whether a drain has finished.
func (d DrainStatus) IsSafeToStop() bool {
	return d.IsDraining && !d.IsCatchingUp && d.NeededCount == 0
}

// MeasureDrain asks isHeldElsewhere about every live object that is stored here, claimed or not.
func (s *Service) MeasureDrain(ctx context.Context, isHeldElsewhere func(id content.ID, addedEpoch uint64) bool) (DrainStatus, error) {
	status := DrainStatus{IsDraining: s.IsDraining(), AreLinksUnknown: !s.config.Ledger.Current().Members.HasFormat(2)}
	shards, err := s.listStoredShards()
	if err != nil {
		return DrainStatus{}, fmt.Errorf("measure drain: %w", err)
	}
	for _, shard := range shards {
		err := s.visitLive(shard, func(record ledger.ObjectRecord, isPresent bool) {
			if !isPresent {
				return
			}
			status.ObjectCount++
			if !isHeldElsewhere(record.Object.ID, record.AddedEpoch) {
				status.NeededCount++
				status.NeededBytes += record.Object.Size
			}
		})
		if err == nil {
			err = ctx.Err()
		}
		if err != nil {
			return DrainStatus{}, fmt.Errorf("measure drain: %w", err)
		}
	}
	return status, nil
}

// listStoredShards reads the object directories, since the isOccupied flags are lost with the state file.
func (s *Service) listStoredShards() (shards []uint32, err error) {
	for prefix := range objectstore.PrefixCount {
		ids, err := s.store.List(byte(prefix))
		if err != nil {
			return nil, err
		}
		for _, id := range ids {
			if shard := s.getShard(id); len(shards) == 0 || shard != shards[len(shards)-1] {
				shards = append(shards, shard)
			}
		}
	}
	return shards, nil
}
