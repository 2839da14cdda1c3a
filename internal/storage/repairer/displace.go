package repairer

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// displacer gives up surplus copies of shards that keep the threshold without them, when this server lacks the
// space for copies of shards below it. It retracts a shard, and deletes it once enough holders have attested again.
type displacer struct {
	service *Service
	// retracted holds the shards that wait for those attestations.
	retracted map[uint32]*stepStart
	// failedAt holds the shards that could not be deleted in full, for Policy.SurplusDelay.
	failedAt map[uint32]time.Time
}

func (s *Service) runDisplacer(ctx context.Context) {
	d := &displacer{service: s, retracted: map[uint32]*stepStart{}, failedAt: map[uint32]time.Time{}}
	for wakeup.Sleep(ctx, s.pollInterval) == nil {
		d.update(ctx)
	}
}

func (d *displacer) update(ctx context.Context) {
	s := d.service
	defer d.publishRetracted()
	checker := s.getChecker()
	isDisplaceable := func(shard uint32) bool {
		return checker != nil && checker.IsDisplaceable(shard, s.summarize(shard).LastAddedEpoch)
	}
	deficitBytes := s.measureDeficit(isDisplaceable)
	if deficitBytes <= 0 || checker == nil {
		clear(d.retracted)
		return
	}
	surplus := attestation.NewShardSet(s.config.Holdings.SurplusShards()...)
	for shard, start := range d.retracted {
		switch {
		case !surplus.Contains(shard) || !isDisplaceable(shard):
			delete(d.retracted, shard)
			continue
		case ctx.Err() == nil && s.isDisplaceableSince(start, shard, s.summarize(shard).LastAddedEpoch):
			d.deleteShard(shard, start)
		}
		deficitBytes -= estimateFootprint(s.summarize(shard))
	}
	maps.DeleteFunc(d.failedAt, func(_ uint32, at time.Time) bool { return time.Since(at) > s.config.Policy.SurplusDelay })
	for shard := range surplus.All() {
		_, hasFailed := d.failedAt[shard]
		if deficitBytes <= 0 || hasFailed || d.retracted[shard] != nil || !isDisplaceable(shard) {
			continue
		}
		if s.config.Holdings.RetractSurplus(shard) {
			d.retracted[shard] = s.markStepStart()
			deficitBytes -= estimateFootprint(s.summarize(shard))
		}
	}
}

// publishRetracted keeps [Service.assignShards] from claiming those shards again.
func (d *displacer) publishRetracted() {
	d.service.displacedShards.Store(new(slices.Collect(maps.Keys(d.retracted))))
}

func (d *displacer) deleteShard(shard uint32, start *stepStart) {
	s := d.service
	s.config.Logger.Info("deleting a surplus copy, to make space for files with fewer holders", "shard", shard)
	isEmpty, err := s.config.Holdings.DeleteRetracted(shard, func(id content.ID) bool {
		record, found, err := s.config.Ledger.LookupID(id)
		return err == nil && found && s.isDisplaceableSince(start, shard, record.AddedEpoch)
	})
	if err != nil {
		s.config.Logger.Warn("cannot delete a surplus copy", "shard", shard, "error", err)
	}
	if !isEmpty {
		d.failedAt[shard] = time.Now()
	}
	delete(d.retracted, shard)
}

// isDisplaceableSince checks the newest snapshot, and counts only the holders that have attested since start.
func (s *Service) isDisplaceableSince(start *stepStart, shard uint32, epoch uint64) bool {
	checker := s.getChecker()
	return checker != nil && checker.RequireStatements(func(server *audit.ServerStatus) bool {
		return start.precedes(server, s.config.Policy.AttestationMinInterval)
	}).IsDisplaceable(shard, epoch)
}

// measureDeficit estimates the space that this server lacks for the shards of [repair.Plan.Required] that have a
// source. It leaves out one with an oversized file that would not fit after every possible displacement either.
func (s *Service) measureDeficit(isDisplaceable func(shard uint32) bool) int64 {
	storage, plan := s.config.Holdings, s.latestPlan.Load()
	if plan == nil {
		return 0
	}
	availableBytes := storage.GetRepairBytes()
	measureDisplaceable := sync.OnceValue(func() (byteCount int64) {
		for _, shard := range storage.SurplusShards() {
			if isDisplaceable(shard) {
				byteCount += estimateFootprint(s.summarize(shard))
			}
		}
		return byteCount
	})
	requiredBytes, claimed := int64(0), storage.Inventory().Shards
	for shard := range plan.Required.All() {
		byteCount := estimateFootprint(s.summarize(shard))
		if claimed.Contains(shard) {
			byteCount = storage.MeasureMissing(shard)
		}
		if plan.Emergencies[shard].HolderCount > 0 && (!storage.HasSkippedObjects(shard) || byteCount <= availableBytes+measureDisplaceable()) {
			requiredBytes += byteCount
		}
	}
	return requiredBytes - availableBytes
}
