package auditor

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/delivery"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// runTrial takes plan.Period. It sets responseTime.
func (e *auditRun) runTrial(ctx context.Context, plan audit.TrialPlan) audit.TrialResult {
	e.prepare(ctx)
	s := e.service
	probes, challenges, witnesses := e.drawTrialProbes(plan)
	trial, startedAt := audit.NewWitnessTrial(e.random, challenges, plan.Period), time.Now()
	var sender sync.WaitGroup
	sender.Go(func() { e.sendTrialChallenges(ctx, trial, probes, startedAt) })
	sleepUntil(ctx, startedAt.Add(plan.Period))
	query := witnessQuery{WindowMillis: uint32(plan.Period.Milliseconds())}
	for _, p := range probes {
		query.Positions = append(query.Positions, delivery.NewPosition(p.sample))
	}
	testimonies := s.askWitnesses(ctx, witnesses, query, startedAt)
	sender.Wait()

	ratio, suspectIndex := trial.Score(testimonies)
	result := audit.TrialResult{Plan: plan, LikelihoodRatio: ratio, IsLate: e.responseTime > trial.ComputeMaxDelay()}
	if suspectIndex >= 0 {
		result.Suspect = probes[suspectIndex].sample.ID
	}
	if unresolved := e.claim.unresolved.Load(); unresolved != nil { // A withheld page must not exempt its files from trials.
		result.IsIncomplete, result.Suspect = true, unresolved.id
	}
	resolver := audit.NewResolver(ctx, s.Snapshot(), s.config.Policy.AuditTimeout)
	server := resolver.Snapshot.Servers[e.target.Status.Index]
	for index, p := range probes {
		if !challenges[index].IsUnproven {
			continue
		}
		if record, isLive := s.lookUpSample(p.sample); isLive && resolver.CheckClaimed(server, p.sample.ID, record.AddedEpoch) != audit.NotCovered {
			result.IsIncomplete, result.Suspect = true, p.sample.ID
			break
		}
	}
	return result
}

// listTrialShards returns the claimed shards that have files and other holders.
func (e *auditRun) listTrialShards(plan audit.TrialPlan) (shards []audit.TrialShard) {
	s, snapshot := e.service, e.service.Snapshot()
	for _, shard := range s.files.listShards(e.inventory.Shards, 0) {
		listed := audit.TrialShard{Shard: shard, FileCount: int(s.config.Ledger.ShardSummary(shard).FileCount)}
		// A copy is a source as soon as it is claimed, which during a repair is well before its audit.
		for _, holder := range snapshot.ShardClaimants(shard) {
			// Just after a partition, the holders on the server's side still have open challenges.
			isPending := holder.Cause == audit.CauseAwaitingAudit || (plan.IsLarge && holder.Cause == audit.CauseOpenChallenge)
			if holder.Index != e.target.Status.Index && (holder.State == audit.Verified || isPending) {
				listed.Holders = append(listed.Holders, holder.Index)
			}
		}
		if len(listed.Holders) > 0 {
			shards = append(shards, listed)
		}
	}
	return shards
}

// drawTrialProbes draws one chunk of plan.Suspect and of further claimed files that the witnesses hold too.
// probes and challenges have the same indexes.
func (e *auditRun) drawTrialProbes(plan audit.TrialPlan) (probes []probe, challenges []audit.TrialChallenge, witnesses []int) {
	s, shardBits, shards := e.service, e.service.config.Policy.ShardBits, e.listTrialShards(plan)
	if len(shards) == 0 {
		return nil, nil, nil
	}
	isEligible := func(record *ledger.ObjectRecord) bool {
		return record.IsLive() && record.Object.Size > 0 && e.claim.covers(record.Object.ID, record.AddedEpoch)
	}
	addProbe := func(object content.Object, shard audit.TrialShard) {
		probes = append(probes, e.drawChunk(object))
		challenges = append(challenges, audit.TrialChallenge{Holders: shard.Holders, IsSuspect: object.ID == plan.Suspect})
	}
	suspectIndex := slices.IndexFunc(shards, func(shard audit.TrialShard) bool { return shard.Shard == content.Shard(plan.Suspect, shardBits) })
	if record, isLive := s.lookUpSample(challenge.Sample{ID: plan.Suspect}); isLive && isEligible(&record) && suspectIndex >= 0 {
		shards[suspectIndex].HasSuspect = true
		addProbe(record.Object, shards[suspectIndex])
		probes, challenges = slices.Repeat(probes, audit.SuspectSampleCount), slices.Repeat(challenges, audit.SuspectSampleCount)
	}
	witnesses = plan.DrawWitnesses(e.random, shards)
	for index := 0; index < len(shards) && len(probes) < plan.CountSamples(); index++ {
		isDrawn, shard := map[content.ID]bool{plan.Suspect: true}, shards[index]
		for attempt := 0; attempt < maxRedrawFactor*min(shard.FileCount, plan.CountSamples()) && len(probes) < plan.CountSamples(); attempt++ {
			record, found, _ := s.config.Ledger.SampleObject(e.random, []uint32{shard.Shard}, ledger.SampleFilter{ThroughEpoch: e.inventory.Epoch})
			if !found { // A trial with fewer samples, after a failed read, is only weaker.
				break
			}
			if !isDrawn[record.Object.ID] && isEligible(&record) {
				addProbe(record.Object, shard)
			}
			isDrawn[record.Object.ID] = true
		}
	}
	return probes, challenges, witnesses
}

// sendTrialChallenges sends each challenge at its time, whether or not the earlier ones were answered, and marks the unproven ones.
func (e *auditRun) sendTrialChallenges(ctx context.Context, trial *audit.WitnessTrial, probes []probe, startedAt time.Time) {
	var mutex sync.Mutex
	var challenges sync.WaitGroup
	for index, p := range probes {
		challenges.Go(func() {
			sleepUntil(ctx, startedAt.Add(trial.Challenges[index].Offset))
			single := &auditRun{service: e.service, target: e.target, epoch: e.epoch, timeout: e.timeout}
			assessment := single.sendChallenge(ctx, []probe{p})
			trial.Challenges[index].IsUnproven = !assessment.IsProven(p.sample.ID)
			mutex.Lock()
			defer mutex.Unlock()
			e.responseTime = max(e.responseTime, single.responseTime)
		})
	}
	challenges.Wait()
}

// sleepUntil returns early if ctx ends.
func sleepUntil(ctx context.Context, deadline time.Time) {
	_ = wakeup.Sleep(ctx, time.Until(deadline)) // The caller's next request fails with the same error.
}
