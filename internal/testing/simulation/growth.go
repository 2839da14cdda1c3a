package simulation

import (
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
)

// RunGrowthSchedule begins an archive with one voter and admits the others. It then runs the faults of
// the epoch schedule of seed, and restores a former quorum from old disks. It returns a *[Violation] or nil.
func (s *Simulator) RunGrowthSchedule(seed uint64) error {
	scenario := drawScenario(seed)
	// The first voter sets tolerate no Byzantine voter.
	scenario.isGrown, scenario.byzantineCount, scenario.isBeyondLimit = true, 0, false
	growth := scenario
	growth.faultLimit = 0
	w := s.newWorld(seed, growth)
	w.runGossip()
	w.grow()
	w.scenario = scenario
	w.injectFaults()
	w.runAfter(w.drawDuration(scenario.faultDuration/2), w.restoreFormerQuorum)
	w.runUntil(w.now+scenario.faultDuration, nil)
	w.checkLiveness()
	return w.getResult()
}

// grow makes each operator a voter in turn, under the scenario's message loss and crashes.
func (w *world) grow() {
	for operatorIndex := 1; operatorIndex < w.scenario.operatorCount; operatorIndex++ {
		w.submit(change{kind: admitOperator, subject: uint8(operatorIndex)})
		w.claimVote(w.archive.getFirstServer(operatorIndex))
		isBehind := func(p *process) bool { return len(w.chain[p.disk.epoch].state.voters) <= operatorIndex }
		isDone := func() bool { return !slices.ContainsFunc(w.processes, isBehind) }
		w.runUntil(w.now+time.Hour, isDone)
		if !isDone() {
			w.fail(Liveness, "operatorIndex=%d has no vote at epoch=%d", operatorIndex, w.getNewestEpoch())
		}
	}
}

// restoreFormerQuorum cuts off the first voters, within the fault limit, and gives them the disks of
// an epoch in which they were the only ones.
func (w *world) restoreFormerQuorum() {
	voterCount := 1 + w.random.IntN(max(1, w.scenario.faultLimit))
	earlyEpoch := slices.IndexFunc(w.chain, func(b block) bool { return len(b.state.voters) == voterCount })
	var group uint64
	for _, p := range w.processes[:voterCount] {
		if !w.mayBecomeFaulty(p) {
			return
		}
		w.stop(p)
		p.disk, p.hasLostState = disk{epoch: uint64(earlyEpoch)}, true
		group |= 1 << p.serverIndex
	}
	w.record([...]string{"founder restored", "former quorum restored"}[min(1, voterCount-1)], 0)
	w.dropFilter = func(from, to int, _ *epoch.Message) bool { return group>>from&1 != group>>to&1 }
}

// saveAnchor models the anchor file, which outlasts the disk and follows each change of the membership.
// Other schedules run without it, as a server does that cannot write the file.
func (p *process) saveAnchor() {
	chain := p.world.chain
	isNewMembership := chain[p.disk.epoch].header.MembershipRoot != chain[p.anchorEpoch].header.MembershipRoot
	if p.world.scenario.isGrown && p.disk.epoch > p.anchorEpoch && isNewMembership {
		p.anchorEpoch = p.disk.epoch
	}
}
