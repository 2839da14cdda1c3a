package holdings

import (
	"errors"
	"math"
	"syscall"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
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

// GetAccessError returns why the server could not write to its directories at the collector's last pass. It is full meanwhile.
func (s *Service) GetAccessError() (err error) {
	s.withLock(func() { err = s.accessErr })
	return err
}

func (s *Service) checkAccess() {
	err := s.store.CheckAccess()
	s.logFailure("check write access", err)
	s.withLock(func() { s.accessErr = err })
}

// SpareBytes returns the total space that the cache of [Service.SetCache] may occupy now. It does no I/O.
func (s *Service) SpareBytes() int64 { return s.store.Usage().AvailableBytes }

// HasSpareInodes reports whether the cache may create another file.
func (s *Service) HasSpareInodes() bool { return s.store.HasSpareInodes() }

// GetRepairBytes returns the space that a write can get at once: what is available, and that of interrupted uploads. It does no I/O.
func (s *Service) GetRepairBytes() int64 {
	return s.store.Usage().AvailableBytes + s.suspended.reservedBytes.Load()
}

// reclaimSpace frees requiredBytes for a write, if it can: first from surplus copies, and then from interrupted uploads.
func (s *Service) reclaimSpace(requiredBytes int64) {
	s.logFailure("evict surplus copies", s.evictSurplus(requiredBytes))
	if s.GetRepairBytes() >= requiredBytes {
		s.suspended.abortIf(func(content.Object, *incomingObject) bool { return s.store.Usage().AvailableBytes < requiredBytes })
	}
}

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

// SetRequiredShards names the shards whose new objects the server fetches even while it is full.
func (s *Service) SetRequiredShards(shards attestation.ShardSet) {
	s.withLock(func() { s.requiredShards = shards })
}

// isOversized reports whether the server fetches further objects of the shard, but lacks the space for this one.
func (s *Service) isOversized(object content.Object) bool {
	var maxWriteBytes int64
	var isRequired bool
	s.withLock(func() {
		maxWriteBytes, isRequired = s.allocationFailure.getMaxWriteBytes(), s.requiredShards.Contains(s.getShard(object.ID))
	})
	if s.IsFull() && !isRequired {
		return false
	}
	byteCount := objectstore.Footprint(object.Size)
	deficitBytes := byteCount - s.GetRepairBytes()
	return byteCount > maxWriteBytes || (deficitBytes > 0 && deficitBytes > s.estimateEvictableBytes()+s.store.MeasureQuarantined(object))
}

// computeMargin returns the available space below which a server becomes full.
func computeMargin(usage objectstore.Usage) int64 {
	return max(objectstore.Footprint(0), min((usage.UsedBytes+usage.AvailableBytes)/marginDivisor, maxMarginBytes))
}

// updateFull recomputes [Service.IsFull], and announces every change so far.
func (s *Service) updateFull() {
	s.withLock(func() {
		usage := s.store.Usage()
		requiredBytes := computeMargin(usage)
		if s.isFull.Load() {
			requiredBytes *= 2
		}
		isFull := s.accessErr != nil || min(s.GetRepairBytes(), s.allocationFailure.getMaxWriteBytes()) < requiredBytes
		if s.isFull.Swap(isFull) != isFull {
			s.inventory.claims.isChanged = true
			s.logger.Warn("storage state changed", "full", isFull, "used_bytes", usage.UsedBytes, "available_bytes", usage.AvailableBytes)
		}
	})
	s.inventory.announce()
}
