package holdings

import (
	"errors"
	"math"
	"sync/atomic"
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

// spaceMonitor decides whether the server is full, and which objects fit.
type spaceMonitor struct {
	*environment
	inventory *inventoryKeeper
	suspended *suspendedObjects
	surplus   *surplusTable

	isFull atomic.Bool

	// inventory.mutex guards the fields below.
	allocationFailure allocationFailure
	// accessErr is the result of GetAccessError.
	accessErr error
	// requiredShards is the argument of SetRequiredShards.
	requiredShards attestation.ShardSet
}

// Usage returns the space in use and available. It does no I/O.
func (m *spaceMonitor) Usage() objectstore.Usage { return m.store.Usage() }

// IsFull reports whether the server should get no further shards or objects. A full server
// serves, answers audits and keeps its claims.
func (m *spaceMonitor) IsFull() bool { return m.isFull.Load() }

// GetAccessError returns why the server could not write to its directories at the collector's last pass. It is full meanwhile.
func (m *spaceMonitor) GetAccessError() (err error) {
	m.inventory.update(func(*claims) { err = m.accessErr })
	return err
}

// checkAccess takes the number of earlier calls. A remount or a recursive change of the owner shows in the top directories,
// so the others, which cost 3% of an idle server's CPU time, are checked only at the start, after an error, and in one call of ten.
func (m *spaceMonitor) checkAccess(callCount int) {
	err := m.store.CheckAccess(callCount%10 == 0 || m.GetAccessError() != nil)
	m.logFailure("check write access", err)
	m.inventory.update(func(*claims) { m.accessErr = err })
}

// SpareBytes returns the total space that the cache of [Service.SetCache] may occupy now. It does no I/O.
func (m *spaceMonitor) SpareBytes() int64 { return m.store.GetSpareBytes() }

// HasSpareInodes reports whether the cache may create another file.
func (m *spaceMonitor) HasSpareInodes() bool { return m.store.HasSpareInodes() }

// GetRepairBytes returns the space that a write can get at once: what is available, and that of interrupted uploads. It does no I/O.
func (m *spaceMonitor) GetRepairBytes() int64 {
	return m.store.Usage().AvailableBytes + m.suspended.reservedBytes.Load()
}

// SetCache registers a cache on the same volume, which is shrunk before an upload or a repair needs its space.
func (m *spaceMonitor) SetCache(cache objectstore.Cache) { m.store.SetCache(cache) }

// recordAllocationFailure takes the error of a write of byteCount that found no space.
func (m *spaceMonitor) recordAllocationFailure(byteCount int64, cause error) {
	_, isFromFileSystem := errors.AsType[syscall.Errno](cause)
	if isFromFileSystem && m.store.RefreshSpace() == nil && m.store.Usage().GetMaxObjectBytes() >= byteCount {
		m.inventory.update(func(*claims) {
			m.allocationFailure = allocationFailure{byteCount, time.Now().Add(2 * m.config.Policy.PassLifetime)}
		})
	}
	m.updateFull()
}

// getMaxWriteBytes returns the size of the largest write that the file system may accept.
func (f allocationFailure) getMaxWriteBytes() int64 {
	if time.Now().Before(f.expiry) {
		return f.byteCount - 1
	}
	return math.MaxInt64
}

// SetRequiredShards names the shards whose new objects the server fetches even while it is full.
func (m *spaceMonitor) SetRequiredShards(shards attestation.ShardSet) {
	m.inventory.update(func(*claims) { m.requiredShards = shards })
}

// isOversized reports whether the server fetches further objects of the shard, but lacks the space for this one.
func (m *spaceMonitor) isOversized(object content.Object) bool {
	var maxWriteBytes int64
	var isRequired bool
	m.inventory.update(func(*claims) {
		maxWriteBytes, isRequired = m.allocationFailure.getMaxWriteBytes(), m.requiredShards.Contains(m.getShard(object.ID))
	})
	if m.IsFull() && !isRequired {
		return false
	}
	byteCount := objectstore.Footprint(object.Size)
	deficitBytes := byteCount + m.store.Usage().FragmentedBytes - m.GetRepairBytes()
	return byteCount > maxWriteBytes || (deficitBytes > 0 && deficitBytes > m.surplus.estimateEvictableBytes()+m.store.MeasureQuarantined(object))
}

// computeMargin returns the available space below which a server becomes full.
func computeMargin(usage objectstore.Usage) int64 {
	return max(objectstore.Footprint(0), min((usage.UsedBytes+usage.AvailableBytes)/marginDivisor, maxMarginBytes))
}

// updateFull recomputes [Service.IsFull], and announces every change so far.
func (m *spaceMonitor) updateFull() {
	m.inventory.update(func(c *claims) {
		usage := m.store.Usage()
		requiredBytes := computeMargin(usage)
		if m.isFull.Load() {
			requiredBytes *= 2
		}
		isFull := m.accessErr != nil || min(m.GetRepairBytes(), m.allocationFailure.getMaxWriteBytes()) < requiredBytes
		if m.isFull.Swap(isFull) != isFull {
			c.isChanged = true
			m.logger.Warn("storage state changed", "full", isFull, "used_bytes", usage.UsedBytes, "available_bytes", usage.AvailableBytes)
		}
	})
	m.inventory.announce()
}

// HeadroomBytes returns the space that optional copies should leave to uploads and required copies.
func (m *spaceMonitor) HeadroomBytes() int64 {
	usage := m.store.Usage()
	return min((usage.UsedBytes+usage.AvailableBytes)/spareDivisor, maxHeadroomBytes)
}
