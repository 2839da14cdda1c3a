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
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/repair"
)

// displacer gives up copies of shards that keep the threshold without them, when this server lacks the space
// for copies of shards below it. It unassigns a shard, retracts it, and deletes it. Before each of the last two
// steps, enough holders must attest again: one may have just stopped, or may use another ranking. Unless all of them
// rank above this server, the retraction also needs their leases.
type displacer struct {
	service *Service
	// selected holds the shards that are being displaced.
	selected map[uint32]*displacement
	// deletedAt holds the shards that are not fetched again while required copies need their space, for at most Policy.UnavailableDelay.
	deletedAt map[uint32]time.Time
	// failedAt holds the shards that could not be deleted in full, for Policy.SurplusDelay.
	failedAt map[uint32]time.Time
	// refusedAt holds the last time at which a lease on a shard was not granted. The shard then waits for Policy.AttestationInterval.
	refusedAt map[uint32]time.Time
	// pinCounts is the result of Holdings.CountPins at pinsCountedAt.
	pinCounts     map[uint32]int64
	pinsCountedAt time.Time
	// membersRoot is that of the ledger's membership, which it has had since membersEpoch at the latest.
	membersRoot  signing.Hash
	membersEpoch uint64
}

// displacement holds when each step for one shard began. retraction is nil while the shard is claimed.
type displacement struct{ selection, retraction *stepStart }

func newDisplacer(s *Service) *displacer {
	return &displacer{
		service: s, selected: map[uint32]*displacement{},
		deletedAt: map[uint32]time.Time{}, failedAt: map[uint32]time.Time{}, refusedAt: map[uint32]time.Time{},
	}
}

func (s *Service) runDisplacer(ctx context.Context) {
	d := newDisplacer(s)
	for wakeup.SleepUntilTick(ctx, s.pollInterval) == nil {
		d.update(ctx)
	}
}

func (d *displacer) update(ctx context.Context) {
	s := d.service
	defer d.publishDisplaced()
	d.recordMembership()
	checker, plan := s.getChecker(), s.latestPlan.Load()
	if plan == nil {
		return
	}
	maps.DeleteFunc(d.failedAt, func(_ uint32, at time.Time) bool { return time.Since(at) > s.config.Policy.SurplusDelay })
	maps.DeleteFunc(d.deletedAt, func(shard uint32, at time.Time) bool {
		return plan.Required.IsEmpty() || plan.Required.Contains(shard) || time.Since(at) > s.config.Policy.UnavailableDelay
	})
	isDisplaceable := func(shard uint32) bool {
		_, hasFailed := d.failedAt[shard]
		wasRefused := time.Since(d.refusedAt[shard]) <= s.config.Policy.AttestationInterval
		return checker != nil && !hasFailed && !wasRefused && checker.ListLeaseGrantors(shard, s.summarize(shard).LastAddedEpoch) != nil &&
			s.config.Holdings.IsRetractable(shard) && !s.isLeased(shard) && !d.isPinned(shard)
	}
	deficitBytes := s.measureDeficit(isDisplaceable)
	if deficitBytes <= 0 || checker == nil {
		clear(d.selected)
		return
	}
	surplus := attestation.NewShardSet(s.config.Holdings.SurplusShards()...)
	for shard, steps := range d.selected {
		switch start := steps.retraction; {
		case !isDisplaceable(shard) || (start != nil && !surplus.Contains(shard)):
			delete(d.selected, shard)
			continue
		case start != nil && ctx.Err() == nil && s.isDisplaceableSince(start, shard, s.summarize(shard).LastAddedEpoch):
			d.deleteShard(shard, start)
		}
		deficitBytes -= estimateFootprint(s.summarize(shard))
	}
	if deficitBytes > 0 {
		d.selectShards(d.orderForDisplacement(checker, s.listDisplaceable(plan, isDisplaceable), surplus), deficitBytes)
	}
	d.retractSelected(ctx, checker)
}

// retractSelected retracts the selected shards whose holders have attested again. It asks for leases
// only on those that are not displaceable by rank in checker.
func (d *displacer) retractSelected(ctx context.Context, checker *repair.Checker) {
	s, grantors := d.service, map[uint32][]signing.PublicKey{}
	for shard, steps := range d.selected {
		current, epoch := d.getRetractionChecker(steps.selection), s.summarize(shard).LastAddedEpoch
		switch {
		case steps.retraction != nil || current == nil:
		case current.IsDisplaceable(shard, epoch):
			if s.retractUnleased(shard) {
				steps.retraction = s.markStepStart()
			}
		case !checker.IsDisplaceable(shard, epoch):
			// A better-ranked holder that has not attested again must not be skipped, since it may rely on this server.
			if servers := current.ListLeaseGrantors(shard, epoch); servers != nil && slices.Equal(servers, checker.ListLeaseGrantors(shard, epoch)) {
				grantors[shard], d.refusedAt[shard] = servers, time.Now()
			}
		}
	}
	for _, shard := range s.retractWithLeases(ctx, grantors) {
		d.selected[shard].retraction = s.markStepStart()
		delete(d.refusedAt, shard)
	}
}

func (d *displacer) recordMembership() {
	if state := d.service.config.Ledger.Current(); state.Members.Root() != d.membersRoot {
		d.membersRoot, d.membersEpoch = state.Members.Root(), state.Header.Epoch
	} else {
		d.membersEpoch = min(d.membersEpoch, state.Header.Epoch) // The ledger may have left a longer history.
	}
}

// getRetractionChecker returns nil, or a checker that ranks by the ledger's membership and counts only the holders that have
// attested an epoch with it since selection. None of those can still retract by an earlier ranking, in which it would rely on this server.
func (d *displacer) getRetractionChecker(selection *stepStart) *repair.Checker {
	checker := d.service.getChecker()
	d.recordMembership()
	if checker == nil || checker.GetMembersRoot() != d.membersRoot {
		return nil
	}
	return checker.RequireStatements(func(server *audit.ServerStatus) bool {
		return selection.precedes(server, 0) && server.Epoch >= d.membersEpoch
	})
}

// isPinned reports whether shard has as many pins as files, so that its retraction may free no space.
// It reads the pins at most once in Policy.PassLifetime.
func (d *displacer) isPinned(shard uint32) bool {
	s := d.service
	if time.Since(d.pinsCountedAt) > s.config.Policy.PassLifetime {
		d.pinCounts, _ = s.config.Holdings.CountPins() // The deletion reads the pins again, and reports an error.
		d.pinsCountedAt = time.Now()
	}
	return d.pinCounts[shard] >= s.summarize(shard).FileCount
}

// selectShards selects the first of candidates that together free deficitBytes.
func (d *displacer) selectShards(candidates []uint32, deficitBytes int64) {
	for _, shard := range candidates {
		if _, isSelected := d.selected[shard]; !isSelected && deficitBytes > 0 {
			d.selected[shard] = &displacement{selection: d.service.markStepStart()}
			deficitBytes -= estimateFootprint(d.service.summarize(shard))
		}
	}
}

// listDisplaceable returns the stored shards that have files, are not required by plan, and satisfy isDisplaceable.
func (s *Service) listDisplaceable(plan *repair.Plan, isDisplaceable func(shard uint32) bool) []uint32 {
	stored := s.config.Holdings.Inventory().Shards.With(s.config.Holdings.SurplusShards()...)
	return slices.DeleteFunc(slices.Collect(stored.All()), func(shard uint32) bool {
		return s.summarize(shard).FileCount == 0 || plan.Required.Contains(shard) || !isDisplaceable(shard)
	})
}

// orderForDisplacement returns the surplus shards before the assigned ones, and last those that need leases, by the time of
// their last refusal. While a job runs it returns only surplus shards: the deficit then includes the bytes that the job has already stored.
func (d *displacer) orderForDisplacement(checker *repair.Checker, shards []uint32, surplus attestation.ShardSet) []uint32 {
	s, candidates := d.service, attestation.NewShardSet(shards...)
	shards = slices.Collect(candidates.Intersect(surplus).All())
	if len(s.Repairs()) == 0 {
		shards = slices.AppendSeq(shards, candidates.Subtract(surplus).All())
	}
	var byRank, byLease []uint32
	for _, shard := range shards {
		if checker.IsDisplaceable(shard, s.summarize(shard).LastAddedEpoch) {
			byRank = append(byRank, shard)
		} else {
			byLease = append(byLease, shard)
		}
	}
	slices.SortStableFunc(byLease, func(a, b uint32) int { return d.refusedAt[a].Compare(d.refusedAt[b]) })
	return append(byRank, byLease...)
}

// publishDisplaced sets the shards of [Service.omitDisplaced].
func (d *displacer) publishDisplaced() {
	d.service.displacedShards.Store(new(slices.AppendSeq(slices.Collect(maps.Keys(d.selected)), maps.Keys(d.deletedAt))))
}

// omitDisplaced returns plan without the displaced shards, so that none is claimed or fetched again unless it is required.
func (s *Service) omitDisplaced(plan repair.Plan) repair.Plan {
	displaced := s.displacedShards.Load()
	if displaced == nil || len(*displaced) == 0 {
		return plan
	}
	omitted := slices.DeleteFunc(slices.Clone(*displaced), plan.Required.Contains)
	plan.Assigned, plan.AtRisk, plan.Emergencies = plan.Assigned.Without(omitted...), plan.AtRisk.Without(omitted...), maps.Clone(plan.Emergencies)
	for _, shard := range omitted {
		delete(plan.Emergencies, shard)
	}
	return plan
}

func (d *displacer) deleteShard(shard uint32, start *stepStart) {
	s := d.service
	s.config.Logger.Info("deleting a copy that enough others hold, to make space for files with fewer holders", "shard", shard)
	isEmpty, err := s.config.Holdings.DeleteRetracted(shard, func(id content.ID) bool {
		record, found, err := s.config.Ledger.LookupID(id)
		return err == nil && found && s.isDisplaceableSince(start, shard, record.AddedEpoch)
	})
	if err != nil {
		s.config.Logger.Warn("cannot delete a displaced copy", "shard", shard, "error", err)
	}
	if isEmpty {
		d.deletedAt[shard] = time.Now()
	} else {
		d.failedAt[shard] = time.Now()
	}
	delete(d.selected, shard)
}

// isDisplaceableSince checks the newest snapshot, and counts only the holders that have attested since start.
// Of the servers that have retracted shard, the last therefore counts none of the others, whatever their ranks.
func (s *Service) isDisplaceableSince(start *stepStart, shard uint32, epoch uint64) bool {
	checker := s.getChecker()
	return checker != nil && checker.RequireStatements(func(server *audit.ServerStatus) bool {
		return start.precedes(server, s.config.Policy.AttestationMinInterval)
	}).ListLeaseGrantors(shard, epoch) != nil
}

// measureDeficit estimates the space that this server lacks for the shards of [repair.Plan.Required] that have a
// source. It leaves out one that would not fit after every possible displacement either.
func (s *Service) measureDeficit(isDisplaceable func(shard uint32) bool) int64 {
	storage, plan := s.config.Holdings, s.latestPlan.Load()
	if plan == nil {
		return 0
	}
	availableBytes := storage.GetRepairBytes()
	measureDisplaceable := sync.OnceValue(func() (byteCount int64) {
		for _, shard := range s.listDisplaceable(plan, isDisplaceable) {
			byteCount += estimateFootprint(s.summarize(shard))
		}
		return byteCount
	})
	requiredBytes, claimed := int64(0), storage.Inventory().Shards
	for shard := range plan.Required.All() {
		byteCount := estimateFootprint(s.summarize(shard))
		if claimed.Contains(shard) {
			byteCount = storage.MeasureMissing(shard)
		}
		if plan.Emergencies[shard].HolderCount > 0 && (byteCount <= availableBytes || byteCount <= availableBytes+measureDisplaceable()) {
			requiredBytes += byteCount
		}
	}
	return requiredBytes - availableBytes
}
