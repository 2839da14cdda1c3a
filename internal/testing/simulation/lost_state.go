package simulation

import (
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
)

// restoreKind says what a restore replaces.
type restoreKind int

const (
	// restoreData puts an old or empty data directory beside the current anchor.
	restoreData restoreKind = iota
	// restoreBackup does the same and loses the anchor.
	restoreBackup
	// restoreSnapshot restores the data directory together with its anchor, which no process can detect.
	restoreSnapshot
	restoreKindCount
)

// RunLostStateSchedule runs one to three voters, which tolerate no faulty one, and a sole voter's witnesses.
// Either one server is restored in any way, and saving must resume, or several are restored detectably,
// and only safety is required. It returns a *[Violation] or nil.
func (s *Simulator) RunLostStateSchedule(seed uint64) error {
	scenario := drawScenario(seed)
	scenario.operatorCount, scenario.faultLimit, scenario.byzantineCount = []int{1, 1, 1, 2, 2, 3}[seed%6], 0, 0
	scenario.isBeyondLimit, scenario.hasRestores = false, true
	scenario.changes = slices.DeleteFunc(scenario.changes, func(kind changeKind) bool { return kind == removeOperator })
	w := s.newWorld(seed, scenario)
	w.runGossip()
	maxRestoreCount := chooseOption(w.random, 1, 1, 2, 6)
	if witnessCount := chooseOption[uint8](w.random, 0, 1, 1, 3, 3); scenario.operatorCount == 1 && witnessCount > 0 {
		w.appointWitnesses(witnessCount)
		w.runUntil(time.Hour, func() bool { return len(w.pending) == 0 })
		if w.drawChance(0.3) {
			w.runAfter(w.drawDuration(scenario.faultDuration), func() { w.appointWitnesses(4 - witnessCount) })
		}
		maxRestoreCount = min(maxRestoreCount, 2) // A majority of three witnesses is a quorum that tolerates one.
	}
	w.injectFaults()
	w.restoreCount = maxRestoreCount
	w.restoreKinds = []restoreKind{restoreData, restoreBackup}
	if maxRestoreCount == 1 {
		w.restoreKinds = append(w.restoreKinds, restoreSnapshot)
	}
	w.runUntil(w.now+scenario.faultDuration, nil)
	if maxRestoreCount == 1 && !w.hasLostOnlySigner {
		w.checkLiveness()
	} else {
		w.heal()
		w.submit(change{kind: addFile, subject: 255})
		w.runUntil(w.now+10*roundTimeout, nil)
	}
	return w.getResult()
}

// appointWitnesses starts the founder's servers that follow its standby, and makes them its witnesses.
func (w *world) appointWitnesses(witnessCount uint8) {
	for index := range int(witnessCount) {
		w.addProcess(firstWitnessIndex + index)
	}
	revision := w.chain[w.getNewestEpoch()].state.Members.WitnessRevision
	w.submit(change{kind: setWitnesses, subject: witnessCount, caughtUpEpoch: uint8(revision)})
}

// countSigners counts the voters and the witnesses of the epoch after parentEpoch.
func (w *world) countSigners(parentEpoch uint64) int {
	state := w.chain[parentEpoch].state
	return len(state.voters) + len(state.Members.Witnesses)
}

// drawRestore may restore p, which has just signed or saved, and reports whether it has.
func (w *world) drawRestore(p *process) bool {
	if w.restoreCount == 0 || w.isHealed || !w.drawChance(0.1) {
		return false
	}
	// A recent backup differs from the disk by the least, which is the hardest to detect.
	kind, backup := chooseOption(w.random, w.restoreKinds...), disk{}
	if len(p.backups) > 0 && w.drawChance(0.8) {
		backup = p.backups[max(0, len(p.backups)-1-w.random.IntN(6))]
	}
	if kind == restoreSnapshot && w.countSigners(backup.epoch) == 1 {
		return false // Such a snapshot knows no other server, and can fork.
	}
	w.restoreCount--
	w.stop(p)
	w.restore(p, kind, backup)
	return true
}

// restore replaces the disk of a stopped process.
func (w *world) restore(p *process, kind restoreKind, backup disk) {
	w.record([restoreKindCount]string{"data directory restored", "backup without an anchor", "machine snapshot"}[kind], p.serverIndex)
	isHolder := func(other *process) bool { return other != p && other.disk.epoch >= p.disk.epoch }
	w.hasLostOnlySigner = w.hasLostOnlySigner || w.countSigners(p.disk.epoch) == 1 || (w.countSigners(backup.epoch) == 1 && !slices.ContainsFunc(w.processes, isHolder))
	switch kind {
	case restoreData:
		backup.anchor = p.disk.anchor
	case restoreBackup:
		backup.anchor = epoch.Anchor{IsIncomplete: true}
	default:
	}
	p.disk, p.backups, p.hasLostState = backup, nil, true
}

// resendAnchorCertificate models the voter service: a server behind its anchor sends that epoch's certificate to its peers.
func (p *process) resendAnchorCertificate() {
	w, lockEpoch := p.world, p.disk.anchor.LockEpoch
	if !p.isRunning() || lockEpoch <= p.disk.epoch+1 {
		return
	}
	anchored := &w.chain[lockEpoch-1]
	for _, other := range w.processes {
		w.send(p.serverIndex, other.serverIndex, &epoch.Message{Kind: epoch.KindDecision, Epoch: lockEpoch - 1, Header: &anchored.header, Quorum: &anchored.commits})
	}
}
