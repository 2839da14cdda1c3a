package holdings

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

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
// That includes a quarantined one, which may have the last intact copy of some groups.
func (s *Service) MeasureDrain(ctx context.Context, isHeldElsewhere func(id content.ID, addedEpoch uint64) bool) (DrainStatus, error) {
	status := DrainStatus{IsDraining: s.IsDraining(), AreLinksUnknown: !s.config.Ledger.Current().Members.HasFormat(2)}
	shards, isQuarantined, err := s.listStoredShards()
	if err != nil {
		return DrainStatus{}, fmt.Errorf("measure drain: %w", err)
	}
	for _, shard := range shards {
		err := s.visitLive(shard, func(record ledger.ObjectRecord, isPresent bool) {
			if !isPresent && !isQuarantined[record.Object.ID] {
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

// listStoredShards reads the directories, since the isOccupied flags are lost with the state file.
func (s *Service) listStoredShards() (shards []uint32, isQuarantined map[content.ID]bool, err error) {
	isStored, isQuarantined := map[uint32]bool{}, map[content.ID]bool{}
	for prefix := range objectstore.PrefixCount {
		ids, listErr := s.store.List(byte(prefix))
		quarantined, quarantineErr := s.store.ListQuarantined(byte(prefix))
		if err := errors.Join(listErr, quarantineErr); err != nil {
			return nil, nil, err
		}
		for _, id := range quarantined {
			isQuarantined[id] = true
		}
		for _, id := range append(ids, quarantined...) {
			isStored[s.getShard(id)] = true
		}
	}
	return slices.Sorted(maps.Keys(isStored)), isQuarantined, nil
}
