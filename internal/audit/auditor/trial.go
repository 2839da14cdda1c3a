package auditor

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/delivery"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// trialState is what one auditor knows about whether one server outsources its storage.
type trialState struct {
	test      audit.OutsourcingTest
	isRunning bool
	// responseTime is a decaying maximum of the time in which the server answers a challenge.
	responseTime time.Duration
	// The last trial was in screenedTurn, and of screenedIncarnation.
	screenedTurn        int64
	screenedIncarnation signing.Incarnation
	// accusedAt is the start of the last investigation that other auditors caused.
	accusedAt, finishedAt time.Time
}

// followAccusations starts one investigation for each time that a rotation replaces all auditors, which
// bounds what a false accusation costs.
func (s *Service) followAccusations(t *trialState, status *audit.ServerStatus, now time.Time) {
	policy := &s.config.Policy
	if now.Sub(t.accusedAt) < time.Duration(policy.AuditorCount)*policy.AuditorRotationInterval {
		return
	}
	isAccused := s.violations.HasOutsourced(status.Key)
	for _, verdict := range s.tracker.listVerdicts(status.Index) {
		if verdict.Outcome != attestation.OutcomeOutsourcing || s.Snapshot().Servers[verdict.auditor].State != audit.Verified {
			continue
		}
		isAccused = true
		if len(verdict.Samples) > 0 {
			t.test.Suspect = cmp.Or(t.test.Suspect, verdict.Samples[0].ID)
		}
	}
	if isAccused {
		t.accusedAt = now
		t.test.StartInvestigation()
	}
}

// evaluateTrials returns the verdict on a server that has passed everything else, or zero for none yet.
func (s *Service) evaluateTrials(e *auditRun) (attestation.Outcome, error) {
	switch test := &e.assignment.trials.test; {
	case test.IsFailed():
		e.failed = []challenge.Sample{{ID: test.Suspect}}
		return attestation.OutcomeOutsourcing, errors.New("other holders deliver the chunks that it is challenged for, or it refuses such challenges")
	case !e.wasPassing && test.IsInvestigating() && s.violations.HasOutsourced(e.target.Status.Key):
		return 0, errors.New("a server that has outsourced its storage is tested before its first pass")
	}
	return attestation.OutcomePass, nil
}

// startTrialIfDue runs a trial during an investigation, or once in each of this auditor's turns
// and after each restart in one.
func (s *Service) startTrialIfDue(ctx context.Context, server int, d *auditAssignment, now time.Time) {
	t, policy := &d.trials, &s.config.Policy
	auditors := s.tracker.listAuditors(server)
	if t.isRunning || !d.releasedAt.IsZero() || d.failureCount > 0 || len(auditors) == 0 {
		return
	}
	screener, turn := audit.FindScreeningAuditor(auditors, server, s.Snapshot().Time, policy)
	isScreened := turn == t.screenedTurn && d.statement.Incarnation == t.screenedIncarnation
	isOwnTurn := s.Snapshot().Servers[screener].Key == s.key && !isScreened
	isFollowUp := t.test.IsInvestigating() && now.Sub(t.finishedAt) >= t.test.ComputeTrialDelay(policy)
	if !isOwnTurn && !isFollowUp {
		return
	}
	t.isRunning, t.screenedTurn, t.screenedIncarnation = true, turn, d.statement.Incarnation
	suspect := t.test.Suspect
	e := &auditRun{service: s, target: s.tracker.getTarget(server), responseTime: t.responseTime}
	e.timeout = max(policy.AuditTimeout, min(2*t.responseTime, policy.AuditInterval/2))
	s.startTask(func() completion {
		result := e.runTrial(ctx, suspect)
		return func(now time.Time) {
			wasFailed := t.test.IsFailed()
			t.test.RecordTrial(result)
			t.isRunning, t.finishedAt, t.responseTime = false, now, max(t.responseTime, e.responseTime)
			s.metrics.witnessTrials.Inc()
			if t.test.IsFailed() != wasFailed {
				d.auditAt(now)
			}
			s.startTrialIfDue(ctx, server, d, now)
		}
	})
}

// runTrial takes one trial period. It replaces responseTime with that of its own challenges.
func (e *auditRun) runTrial(ctx context.Context, suspect content.ID) (result audit.TrialResult) {
	e.prepare()
	s := e.service
	probes, witnesses := e.drawTrialProbes(suspect)
	trial := audit.NewWitnessTrial(e.random, len(probes), e.responseTime, &s.config.Policy)
	startedAt := time.Now()
	unproven := e.sendTrialChallenges(ctx, trial, probes)
	sleepUntil(ctx, startedAt.Add(audit.ComputeTrialPeriod(&s.config.Policy)))

	var query witnessQuery
	for _, p := range probes {
		query.Positions = append(query.Positions, delivery.NewPosition(p.sample))
	}
	testimonies := make([]audit.Testimony, len(witnesses))
	var queries sync.WaitGroup
	for index, witness := range witnesses {
		queries.Go(func() { testimonies[index] = s.askWitness(ctx, s.Snapshot().Servers[witness].Key, query, startedAt) })
	}
	queries.Wait()

	result.LikelihoodRatio, result.IsLate = trial.ComputeLikelihoodRatio(testimonies), e.responseTime > trial.SlotDuration
	if index, found := trial.FindCoincidentSample(testimonies); found {
		result.Suspect = probes[index].sample.ID
	}
	claimed := s.Snapshot().Servers[e.target.Status.Index].Claimed
	result.IsIncomplete = slices.ContainsFunc(unproven, func(p probe) bool {
		record, isLive := s.lookUpSample(p.sample)
		return isLive && claimed.Covers(p.sample.ID, record.AddedEpoch, s.config.Policy.ShardBits)
	})
	return result
}

// drawTrialProbes draws one chunk of suspect and of further claimed files that the witnesses hold too.
func (e *auditRun) drawTrialProbes(suspect content.ID) (probes []probe, witnesses []int) {
	s, snapshot, shardBits := e.service, e.service.Snapshot(), e.service.config.Policy.ShardBits
	shards := s.listShards(e.inventory.Shards, 0)
	if len(shards) == 0 {
		return nil, nil
	}
	isEligible := func(record *ledger.ObjectRecord) bool {
		return record.IsLive() && record.Object.Size > 0 && e.inventory.Covers(record.Object.ID, record.AddedEpoch, shardBits)
	}
	anchor := shards[e.random.IntN(len(shards))]
	if record, isLive := s.lookUpSample(challenge.Sample{ID: suspect}); isLive && isEligible(&record) {
		probes, anchor = append(probes, e.drawChunk(record.Object)), content.Shard(suspect, shardBits)
	}
	witnesses = audit.DrawWitnesses(e.random, anchor, shards, func(shard uint32) (holders []int) {
		for _, holder := range snapshot.ShardHolders(shard) {
			if holder.Index != e.target.Status.Index {
				holders = append(holders, holder.Index)
			}
		}
		return holders
	})
	if len(witnesses) == 0 {
		return nil, nil
	}
	for index := 0; index < len(shards) && len(probes) < audit.TrialSampleCount; index++ {
		var objects []content.Object
		// A trial with fewer samples, after a failed scan, is only weaker.
		_ = s.config.Ledger.ScanShard(shards[index], func(record ledger.ObjectRecord) bool {
			if isEligible(&record) && record.Object.ID != suspect {
				objects = append(objects, record.Object)
			}
			return true
		})
		e.random.Shuffle(len(objects), func(a, b int) { objects[a], objects[b] = objects[b], objects[a] })
		for _, object := range objects[:min(len(objects), audit.TrialSampleCount-len(probes))] {
			probes = append(probes, e.drawChunk(object))
		}
	}
	return probes, witnesses
}

// sendTrialChallenges sends each challenge at its time, whether or not the earlier ones were answered.
func (e *auditRun) sendTrialChallenges(ctx context.Context, trial *audit.WitnessTrial, probes []probe) (unproven []probe) {
	var mutex sync.Mutex
	var challenges sync.WaitGroup
	startedAt := time.Now()
	e.responseTime = 0
	for _, planned := range trial.Challenges {
		challenges.Go(func() {
			var batch []probe
			for _, index := range planned.SampleIndexes {
				batch = append(batch, probes[index])
			}
			sleepUntil(ctx, startedAt.Add(planned.Offset))
			single := &auditRun{service: e.service, target: e.target, epoch: e.epoch, timeout: e.timeout}
			assessment := single.sendChallenge(ctx, batch)
			mutex.Lock()
			defer mutex.Unlock()
			e.responseTime = max(e.responseTime, single.responseTime)
			unproven = append(unproven, slices.DeleteFunc(batch, func(p probe) bool { return assessment.IsProven(p.sample.ID) })...)
		})
	}
	challenges.Wait()
	return unproven
}

// sleepUntil returns early if ctx ends.
func sleepUntil(ctx context.Context, deadline time.Time) {
	_ = wakeup.Sleep(ctx, time.Until(deadline)) // The caller's next request fails with the same error.
}
