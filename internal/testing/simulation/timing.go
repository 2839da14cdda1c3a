package simulation

import (
	"slices"
	"time"
)

// resumeTimeout bounds the time from a quorum's return to the next epoch.
const resumeTimeout = 5 * time.Second

// RunSlowSchedule runs the epoch schedule of seed with message delays of up to two round timeouts, and with
// builds and checks of up to 30 s. Both outlast the faults. It returns a *[Violation] or nil.
func (s *Simulator) RunSlowSchedule(seed uint64) error {
	scenario := drawScenario(seed)
	scenario.maxDelay = []time.Duration{30 * time.Millisecond, roundTimeout, 2 * roundTimeout}[seed%3]
	scenario.maxWorkTime = []time.Duration{0, 3 * time.Second, 30 * time.Second}[seed/3%3]
	scenario.faultDuration, scenario.faultInterval = 4*scenario.faultDuration, 4*scenario.faultInterval
	return s.runEpochScenario(seed, scenario)
}

// RunOutageSchedule takes the quorum away for up to two minutes while large changes are being saved, by a
// partition or by stopping servers, and requires an epoch within resumeTimeout of its return. It returns a *[Violation] or nil.
func (s *Simulator) RunOutageSchedule(seed uint64) error {
	w := s.newWorld(seed, scenario{
		operatorCount: []int{2, 4, 7, 10}[seed%4], epochInterval: time.Minute, maxDelay: 100 * time.Millisecond,
		maxWorkTime: roundTimeout / 2, hasLargeChangeSets: true,
	})
	w.runGossip()
	w.runUntil(10*roundTimeout, nil)
	w.submit(change{kind: addFile, subject: 1})
	w.runUntil(w.now+w.drawDuration(2*roundTimeout), nil)
	affected := slices.Clone(w.processes)
	w.random.Shuffle(len(affected), func(a, b int) { affected[a], affected[b] = affected[b], affected[a] })
	blockingCount := len(affected) - w.chain[0].state.voters.QuorumSize() + 1
	affected = affected[:blockingCount+w.random.IntN(len(affected)-blockingCount+1)]
	isPartition := w.drawChance(0.5)
	w.record(map[bool]string{true: "quorum cut off", false: "quorum stopped"}[isPartition], -1)
	for _, p := range affected {
		if !isPartition {
			p.machine = nil
			continue
		}
		w.cutLinks[p.serverIndex] = ^uint64(0)
		for from := range w.cutLinks {
			w.cutLinks[from] |= 1 << p.serverIndex
		}
	}
	w.submit(change{kind: addFile, subject: 2})
	w.runUntil(w.now+roundTimeout+w.drawDuration(chooseOption(w.random, 4*time.Second, 2*time.Minute)), nil)
	w.heal()
	for _, p := range affected {
		p.start()
	}
	w.requireEpoch("the quorum's return")
	return w.getResult()
}

// RunOverloadSchedule keeps some voters offline throughout. For up to three minutes, messages take several round timeouts, probes
// fail at random and voters restart. It requires an epoch within resumeTimeout of the last such message. It returns a *[Violation] or nil.
func (s *Simulator) RunOverloadSchedule(seed uint64) error {
	const normalDelay = 100 * time.Millisecond
	w := s.newWorld(seed, scenario{operatorCount: []int{7, 10, 13}[seed%3], epochInterval: time.Minute, maxDelay: normalDelay})
	w.runGossip()
	w.runUntil(10*roundTimeout, nil)
	online := slices.Clone(w.processes)
	w.random.Shuffle(len(online), func(a, b int) { online[a], online[b] = online[b], online[a] })
	for range 1 + w.random.IntN(len(online)-w.chain[0].state.voters.QuorumSize()) {
		online[0].machine, online[0].isRetired, online = nil, true, online[1:]
	}
	w.scenario.maxDelay = chooseOption(w.random, 3*roundTimeout, 10*roundTimeout)
	for endsAt, fileIndex := w.now+w.drawDuration(3*time.Minute), uint8(0); w.now < endsAt && !w.isOver; w.runUntil(w.now+roundTimeout, nil) {
		if len(w.pending) == 0 {
			fileIndex++
			w.submit(change{kind: addFile, subject: fileIndex})
		}
		for _, p := range online {
			p.wronglySuspected = w.random.Uint64() & w.random.Uint64() & w.random.Uint64()
			if p.tick(); w.drawChance(0.002) {
				w.crash(p)
			}
		}
	}
	drainedAt := w.now + w.scenario.maxDelay
	w.scenario.maxDelay = normalDelay
	for _, p := range online {
		p.wronglySuspected = 0
	}
	w.runUntil(drainedAt, nil)
	w.submit(change{kind: addFile, subject: 254})
	w.requireEpoch("the end of the overload")
	return w.getResult()
}

// requireEpoch reports a violation unless an epoch follows within resumeTimeout, and every pending change after that.
func (w *world) requireEpoch(cause string) {
	stalledEpoch := w.getNewestEpoch()
	w.runUntil(w.now+resumeTimeout, func() bool { return w.getNewestEpoch() > stalledEpoch })
	if w.getNewestEpoch() == stalledEpoch {
		w.fail(Liveness, "no epoch after epoch=%d within %v of %s", stalledEpoch, resumeTimeout, cause)
	}
	w.checkLiveness()
}
