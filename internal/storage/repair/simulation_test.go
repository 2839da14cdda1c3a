//go:build !race

package repair

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
)

var churnHourCount = flag.Int("churn-hours", 96, "simulated length of TestRepairTrafficSettlesUnderChurn")

// The simulated mesh moves in steps. A change reaches each planner one to three steps later.
const (
	maxLagSteps    = 3
	detectionDelay = 35 * time.Second
	copiesPerStep  = 4
)

// simulation copies shards between servers as their planners direct.
type simulation struct {
	policy   membership.Policy
	members  *membership.Membership
	table    *placement.Table
	planners []*Planner
	random   *rand.Rand
	now      time.Time
	held     []attestation.ShardSet
	// offlineSince is zero for a running server.
	offlineSince []time.Time
	// cause is that of every unverified server. The default is not transient.
	cause     audit.Cause
	isBusy    []bool
	snapshots []*audit.Snapshot // Newest first.
	copyCount int
}

func newSimulation(operatorCount, serverCount, shardBits int) *simulation {
	s := &simulation{
		policy: membership.DefaultPolicy(), members: membershiptest.New(operatorCount, serverCount).Genesis.Members, random: rand.New(rand.NewPCG(1, 2)),
		now: time.Unix(1e9, 0), held: make([]attestation.ShardSet, serverCount), offlineSince: make([]time.Time, serverCount), isBusy: make([]bool, serverCount),
	}
	s.policy.ShardBits, s.table = shardBits, placement.New(s.members, shardBits)
	for shard := range uint32(s.policy.ShardCount()) {
		for _, index := range s.table.RankFirst(shard, s.policy.HolderCount) {
			s.held[index] = s.held[index].With(shard)
		}
	}
	for _, server := range s.members.Servers {
		s.planners = append(s.planners, NewPlanner(s.policy, server.Key, s.now.Add(-time.Hour)))
	}
	return s
}

func (s *simulation) takeSnapshot() *audit.Snapshot {
	var servers []*audit.ServerStatus
	for index, server := range s.members.Servers {
		inventory := attestation.Inventory{Epoch: 1, Shards: s.held[index]}
		status := &audit.ServerStatus{Index: index, Key: server.Key, OperatorIndex: server.OperatorIndex, State: audit.Verified, Claimed: inventory, Audited: inventory}
		if detectedAt := s.offlineSince[index].Add(detectionDelay); !s.offlineSince[index].IsZero() && s.now.After(detectedAt) {
			status.State, status.UnverifiedSince, status.Audited = audit.Unverified, detectedAt, attestation.Inventory{}
			status.Cause = s.cause
		}
		if s.isBusy[index] {
			status.Repairs = []attestation.Repair{{}}
		}
		servers = append(servers, status)
	}
	return audit.NewSnapshot(s.now, s.members, s.policy.ShardBits, servers)
}

func summarizeEqualShard(uint32) ShardSummary { return ShardSummary{100, 16 << 20, 1} }

func (s *simulation) run(duration, stepDuration time.Duration, beforeStep func()) {
	for end := s.now.Add(duration); s.now.Before(end); s.now = s.now.Add(stepDuration) {
		beforeStep()
		s.snapshots = append([]*audit.Snapshot{s.takeSnapshot()}, s.snapshots[:min(len(s.snapshots), maxLagSteps-1)]...)
		for index, planner := range s.planners {
			if !s.offlineSince[index].IsZero() {
				continue
			}
			plan := planner.Plan(Input{Now: s.now, Snapshot: s.snapshots[index%len(s.snapshots)], Epoch: 1, Summarize: summarizeEqualShard})
			missing := slices.Collect(plan.Assigned.Subtract(s.held[index]).All())
			slices.SortStableFunc(missing, func(a, b uint32) int { return plan.Emergencies[a].Compare(plan.Emergencies[b]) })
			missing = slices.DeleteFunc(missing, func(shard uint32) bool { return s.countCopies(shard) == 0 })
			missing = missing[:min(len(missing), copiesPerStep)]
			s.held[index], s.isBusy[index], s.copyCount = s.held[index].With(missing...), len(missing) > 0, s.copyCount+len(missing)
		}
	}
}

func (s *simulation) countCopies(shard uint32) (count int) {
	for _, index := range s.table.RankAll(shard) {
		if s.offlineSince[index].IsZero() && s.held[index].Contains(shard) {
			count++
		}
	}
	return count
}

func TestLosingAQuarterOfTheServersMovesOnlyTheNecessaryCopies(t *testing.T) {
	s := newSimulation(40, 80, 8)
	for _, index := range s.random.Perm(80)[:20] {
		s.offlineSince[index] = s.now
	}
	var urgentCount, totalCount int
	var readable []uint32
	for shard := range uint32(s.policy.ShardCount()) {
		if count := s.countCopies(shard); count > 0 {
			readable, totalCount = append(readable, shard), totalCount+7-count
			if count <= 4 {
				urgentCount += 7 - count
			}
		}
	}
	for _, phase := range []struct {
		duration                   time.Duration
		minCopies, necessaryCopies int
	}{{2 * time.Minute, 5, urgentCount}, {32 * time.Minute, 7, totalCount}} {
		s.run(phase.duration, 5*time.Second, func() {})
		t.Logf("%d copies, %d necessary", s.copyCount, phase.necessaryCopies)
		if float64(s.copyCount) > 1.1*float64(phase.necessaryCopies) {
			t.Errorf("copyCount = %d, expected about %d", s.copyCount, phase.necessaryCopies)
		}
		if index := slices.IndexFunc(readable, func(shard uint32) bool { return s.countCopies(shard) < phase.minCopies }); index >= 0 {
			t.Errorf("shard %d has %d copies, expected %d", readable[index], s.countCopies(readable[index]), phase.minCopies)
		}
	}
}

// Each side of a partition sees the other as offline.
func TestAPartitionCopiesOnlyWhatLiftsShardsAboveTheThreshold(t *testing.T) {
	for _, absentCount := range []int{32, 48} {
		s := newSimulation(40, 80, 8)
		for _, index := range s.random.Perm(80)[:absentCount] {
			s.offlineSince[index] = s.now
		}
		necessaryCount := 0
		for shard := range uint32(s.policy.ShardCount()) {
			if count := s.countCopies(shard); count > 0 {
				necessaryCount += max(0, s.policy.RepairThreshold+1-count)
			}
		}
		s.run(5*time.Minute, 5*time.Second, func() {})
		t.Logf("absentCount=%d: %d copies, %d necessary", absentCount, s.copyCount, necessaryCount)
		if s.copyCount < necessaryCount || float64(s.copyCount) > 1.1*float64(necessaryCount) {
			t.Errorf("copyCount=%d, expected about %d", s.copyCount, necessaryCount)
		}
	}
}

// Another tenth of the servers is offline every 2 minutes.
func TestShortOutagesCopyOnlyShardsBelowTheThreshold(t *testing.T) {
	for seed := range uint64(3) {
		s := newSimulation(40, 80, 10)
		s.cause, s.random = audit.CauseOffline, rand.New(rand.NewPCG(seed, 3))
		necessaryCount := 0
		for range 8 {
			clear(s.offlineSince)
			for _, index := range s.random.Perm(80)[:8] {
				s.offlineSince[index] = s.now
			}
			var belowThreshold []uint32
			for shard := range uint32(s.policy.ShardCount()) {
				if count := s.countCopies(shard); count < s.policy.RepairThreshold {
					belowThreshold, necessaryCount = append(belowThreshold, shard), necessaryCount+s.policy.RepairThreshold+1-count
				}
			}
			s.run(2*time.Minute, 5*time.Second, func() {})
			if slices.ContainsFunc(belowThreshold, func(shard uint32) bool { return s.countCopies(shard) <= s.policy.RepairThreshold }) {
				t.Errorf("seed=%d: not all of shards=%v were repaired", seed, belowThreshold)
			}
		}
		t.Logf("seed=%d: %d copies, %d necessary", seed, s.copyCount, necessaryCount)
		if s.copyCount != necessaryCount {
			t.Errorf("seed=%d: copyCount=%d, expected %d", seed, s.copyCount, necessaryCount)
		}
	}
}

// Outages last 20 minutes on average, so a fifth outlast the delay after which shards move.
func TestRepairTrafficSettlesUnderChurn(t *testing.T) {
	const serverCount, meanOutageSteps = 24, 10
	s := newSimulation(serverCount, serverCount, 5)
	var copyCounts []int
	for range 6 {
		s.copyCount = 0
		s.run(time.Duration(*churnHourCount)*time.Hour/6, 2*time.Minute, func() {
			for index, since := range s.offlineSince {
				if since.IsZero() && s.random.IntN(9*meanOutageSteps) == 0 {
					s.offlineSince[index] = s.now
				} else if !since.IsZero() && s.random.IntN(meanOutageSteps) == 0 {
					s.offlineSince[index] = time.Time{}
				}
			}
		})
		copyCounts = append(copyCounts, s.copyCount)
	}
	t.Logf("copies in each sixth of %d h: %v, of %d stored at the start", *churnHourCount, copyCounts, 7*s.policy.ShardCount())
	if first, second := copyCounts[0]+copyCounts[1]+copyCounts[2], copyCounts[3]+copyCounts[4]+copyCounts[5]; first == 0 || 2*second > first {
		t.Errorf("copies by half = %d and %d, expected the second to be at most half of the first", first, second)
	}
}

// BenchmarkPlan measures one server's plan in a steady mesh, and after a server changes state.
func BenchmarkPlan(b *testing.B) {
	for _, size := range [][2]int{{12, 24}, {150, 600}, {500, 2000}} {
		s := newSimulation(size[0], size[1], 14)
		var snapshots [2]*audit.Snapshot
		for index := range snapshots {
			s.offlineSince[1+index] = s.now.Add(-time.Minute)
			snapshots[index] = s.takeSnapshot()
		}
		for snapshotCount, name := range []string{"steady", "changed"} {
			b.Run(fmt.Sprintf("servers=%d/%s", size[1], name), func(b *testing.B) {
				for iteration := 0; b.Loop(); iteration++ {
					s.planners[0].Plan(Input{Now: s.now, Snapshot: snapshots[iteration%(1+snapshotCount)], Epoch: 1, Summarize: summarizeEqualShard})
				}
			})
		}
	}
}

// BenchmarkPartition measures a server that reaches only some of the 600.
func BenchmarkPartition(b *testing.B) {
	for _, reachablePercent := range []int{90, 50, 15} {
		s := newSimulation(150, 600, 14)
		for index := range 600 {
			if index*37%100 >= reachablePercent {
				s.offlineSince[index] = s.now.Add(-5 * time.Minute)
			}
		}
		snapshots := []*audit.Snapshot{s.takeSnapshot(), s.takeSnapshot()}
		planner := s.planners[0]
		for name, run := range map[string]func(Input){"plan": func(input Input) { planner.Plan(input) }, "health": func(input Input) { planner.MeasureHealth(input) }} {
			b.Run(fmt.Sprintf("reachable=%d%%/%s", reachablePercent, name), func(b *testing.B) {
				b.ReportAllocs()
				for iteration := 0; b.Loop(); iteration++ {
					s.now = s.now.Add(2 * time.Second)
					run(Input{Now: s.now, Snapshot: snapshots[iteration%2], Epoch: 1, Summarize: summarizeEqualShard})
				}
			})
		}
	}
}
