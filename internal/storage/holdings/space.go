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
	// A server is full when less than a hundredth of its space, at most maxMarginBytes, is
	// available, and until twice that is.
	marginDivisor  = 100
	maxMarginBytes = 256 << 20
)

// shortage is the last repair that did not fit.
type shortage struct {
	requiredBytes int64
	expiry        time.Time
}

// Usage returns the space in use and available. It does no I/O.
func (s *Service) Usage() objectstore.Usage { return s.store.Usage() }

// IsFull reports whether the server should get no further shards or objects. A full server
// serves, answers audits and keeps its claims.
func (s *Service) IsFull() bool { return s.isFull.Load() }

// recordShortage makes the server full until requiredBytes are available. If they are already, the file system
// has a limit that its free space does not show, and the server is full until it is time to try again.
func (s *Service) recordShortage(requiredBytes int64, cause error) {
	next := shortage{requiredBytes, time.Now().Add(s.config.Policy.UnavailableDelay)}
	if _, isFromFileSystem := errors.AsType[syscall.Errno](cause); isFromFileSystem && s.store.RefreshSpace() == nil && s.store.Usage().AvailableBytes >= requiredBytes {
		next = shortage{math.MaxInt64, time.Now().Add(2 * s.config.Policy.PassLifetime)}
	}
	s.withLock(func() { s.shortage = next })
	s.updateFull()
}

// updateFull recomputes [Service.IsFull], and announces every change so far.
func (s *Service) updateFull() {
	s.withLock(func() {
		usage := s.store.Usage()
		requiredBytes := max(objectstore.Footprint(0), min((usage.UsedBytes+usage.AvailableBytes)/marginDivisor, maxMarginBytes))
		if s.isFull.Load() {
			requiredBytes *= 2
		}
		if time.Now().Before(s.shortage.expiry) {
			requiredBytes = max(requiredBytes, s.shortage.requiredBytes)
		}
		if isFull := usage.AvailableBytes < requiredBytes; s.isFull.Swap(isFull) != isFull {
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
}

// IsSafeToStop reports whether a drain has finished.
func (d DrainStatus) IsSafeToStop() bool {
	return d.IsDraining && !d.IsCatchingUp && d.NeededCount == 0
}

// MeasureDrain asks isHeldElsewhere about every live object that is stored here, claimed or not.
func (s *Service) MeasureDrain(ctx context.Context, isHeldElsewhere func(id content.ID, addedEpoch uint64) bool) (DrainStatus, error) {
	status := DrainStatus{IsDraining: s.IsDraining()}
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
