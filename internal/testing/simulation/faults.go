package simulation

import (
	"math/bits"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
)

type faultKind int

const (
	crashFault faultKind = iota
	powerLossFault
	pauseFault
	partitionFault
	dropFault
	clockFault
	diskFault
	ledgerFault
	cloneFault
	faultKindCount
)

// injectFaults schedules the scenario's faults and changes.
func (w *world) injectFaults() {
	for at := w.drawDuration(w.scenario.faultInterval); at < w.scenario.faultDuration && len(w.scenario.faults) > 0; at += w.drawDuration(w.scenario.faultInterval) {
		w.runAfter(at, func() {
			w.injectFault(chooseOption(w.random, w.scenario.faults...), chooseOption(w.random, w.processes...))
		})
	}
	for index, kind := range w.scenario.changes {
		w.runAfter(w.drawDuration(w.scenario.faultDuration)-1, func() { w.startChange(kind, index) })
	}
}

func (w *world) startChange(kind changeKind, index int) {
	operatorIndex := w.random.IntN(w.scenario.operatorCount)
	switch kind {
	case claimVote:
		w.claimVote(w.archive.getFirstServer(operatorIndex) + 1)
	case admitOperator:
		w.submit(change{kind: kind, subject: uint8(w.scenario.operatorCount)})
		w.claimVote(w.archive.getFirstServer(w.scenario.operatorCount))
	case removeOperator:
		w.submit(change{kind: kind, subject: uint8(operatorIndex)})
	default:
		w.submit(change{kind: kind, subject: uint8(index)})
	}
}

// claimVote starts a server, which claims its operator's vote once it finds itself admitted.
func (w *world) claimVote(serverIndex int) {
	caughtUpEpoch := w.getNewestEpoch()
	if p := w.addProcess(serverIndex); p != nil {
		caughtUpEpoch = p.disk.epoch
	}
	if _, isMember := w.chain[caughtUpEpoch].state.Members.FindServer(w.archive.ServerKeys[serverIndex].Public()); !isMember {
		w.runAfter(roundTimeout/4, func() { w.claimVote(serverIndex) })
		return
	}
	w.submit(change{kind: claimVote, subject: uint8(serverIndex), caughtUpEpoch: uint8(caughtUpEpoch)})
}

func (w *world) injectFault(kind faultKind, p *process) {
	switch kind {
	case crashFault:
		w.crash(p)
	case powerLossFault:
		w.record("power loss of the whole mesh", p.serverIndex)
		for _, other := range w.processes {
			w.stop(other)
		}
	case pauseFault:
		w.record("pause", p.serverIndex)
		p.pausedUntil = w.now + w.drawDuration(3*roundTimeout)
	case partitionFault:
		w.partition()
	case dropFault:
		// Losing one kind of message leaves locks and certificates with a few voters only.
		dropped := chooseOption(w.random, epoch.KindProposal, epoch.KindPrepared, epoch.KindDecision, epoch.KindDecision, epoch.KindLockReport, epoch.KindPosition, 0)
		receivers := w.random.Uint64() | w.random.Uint64()
		w.trace("drop kind=%d to %b", dropped, receivers)
		w.dropFilter = func(_, to int, message *epoch.Message) bool { return message.Kind == dropped && receivers>>to&1 == 1 }
	case clockFault:
		w.record("clock jump", p.serverIndex)
		p.wallOffset = chooseOption(w.random, 0, time.Minute, -3*time.Hour, 3*time.Hour)
		p.monotonicOffset += chooseOption(w.random, 0, roundTimeout, time.Hour)
		p.tick()
	case diskFault:
		w.stop(p)
		w.loseDisk(p)
	case ledgerFault:
		// The ledger is discarded after corruption, and the voting state remains.
		w.stop(p)
		if w.mayBecomeFaulty(p) {
			w.record("ledger discarded", p.serverIndex)
			p.disk.epoch, p.hasLostState = 0, true
		}
	default:
		w.cloneKey(p)
	}
}

// partition cuts links in one direction, or in both, or heals them.
func (w *world) partition() {
	side, mode := w.random.Uint64(), w.random.IntN(4)
	w.record([...]string{"partition healed", "partition", "one-way partition", "random link cuts"}[mode], -1)
	for from := range w.cutLinks {
		switch isInSide := side>>from&1 == 1; {
		case mode == 3:
			w.cutLinks[from] = w.random.Uint64() & w.random.Uint64()
		case mode > 0 && isInSide:
			w.cutLinks[from] = ^side
		case mode == 1:
			w.cutLinks[from] = side
		default:
			w.cutLinks[from] = 0
		}
	}
}

// stop ends a process, and starts another on its disk later.
func (w *world) stop(p *process) {
	p.machine = nil
	w.runAfter(w.drawDuration(chooseOption(w.random, 10*time.Millisecond, 10*time.Millisecond, 2*roundTimeout)), p.start)
}

func (w *world) crash(p *process) {
	w.record("crash", p.serverIndex)
	w.stop(p)
	if slices.Contains(w.scenario.faults, diskFault) && w.drawChance(0.5) {
		w.loseDisk(p)
	}
}

// loseDisk replaces the disk of a stopped process by an empty or an old one, within the fault limit.
func (w *world) loseDisk(p *process) {
	if !w.mayBecomeFaulty(p) {
		return
	}
	p.hasLostState = true
	if len(p.backups) == 0 || w.drawChance(0.5) {
		w.record("empty disk", p.serverIndex)
		p.disk = disk{}
		return
	}
	w.record("old disk", p.serverIndex)
	p.disk = chooseOption(w.random, p.backups...)
}

func (w *world) cloneKey(p *process) {
	if p.isCloned || !w.mayBecomeFaulty(p) {
		return
	}
	w.record("second copy of a key", p.serverIndex)
	p.isCloned = true
	clone := &process{world: w, serverIndex: p.serverIndex, key: p.key, disk: p.disk, anchorEpoch: p.anchorEpoch, isCloned: true, wallOffset: time.Second}
	w.processes = append(w.processes, clone)
	clone.start()
}

// mayBecomeFaulty reports whether the fault limit allows p's operator to be faulty.
func (w *world) mayBecomeFaulty(p *process) bool {
	faultyOperators := w.adversary.operators
	for _, other := range w.processes {
		if other == p || other.hasLostState || other.isCloned {
			faultyOperators |= 1 << w.archive.operatorIndexes[other.serverIndex]
		}
	}
	return w.scenario.isBeyondLimit || bits.OnesCount64(faultyOperators) <= w.scenario.faultLimit
}

// heal ends every fault except Byzantine voters and wrong suspicion.
func (w *world) heal() {
	w.trace("heal")
	w.isHealed, w.dropFilter = true, nil
	for _, p := range w.processes {
		p.wallOffset = 0
		if w.findProcess(p.serverIndex) != p {
			p.machine, p.isRetired = nil, true
		}
	}
}
