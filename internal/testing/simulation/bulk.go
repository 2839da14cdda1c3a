package simulation

import (
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
)

const (
	bulkWorkTime   = 3 * time.Second
	bulkFaultCount = 4
	// bulkResumeTimeout allows the transfer of one change set among 150 voters, which is 12 s, and two builds and two checks.
	bulkResumeTimeout = 12*time.Second + 4*bulkWorkTime
)

// RunBulkSchedule saves change sets of the largest size, with slow builds and checks, among 16, 60 or 150 voters. During each save, a
// partition loses messages or the proposer stops. It requires an epoch within bulkResumeTimeout of that fault's end. It returns a *[Violation] or nil.
func (s *Simulator) RunBulkSchedule(seed uint64) error {
	w := s.newWorld(seed, scenario{
		operatorCount: []int{150, 60, 60, 16, 16, 16, 16, 16}[seed%8], epochInterval: time.Hour, maxDelay: 100 * time.Millisecond,
		maxWorkTime: bulkWorkTime, hasFullChangeSets: true,
	})
	w.heal() // Only dropFilter loses messages.
	w.runGossip()
	w.runUntil(10*roundTimeout, nil)
	for fileIndex := range uint8(bulkFaultCount) {
		w.submit(change{kind: addFile, subject: fileIndex})
		if w.drawChance(0.25) {
			w.stopProposer()
		} else {
			w.cutOffDuringTransfer()
		}
		if w.runUntil(w.now+bulkResumeTimeout, func() bool { return len(w.pending) == 0 }); len(w.pending) > 0 {
			w.fail(Liveness, "no epoch after epoch=%d within %v of the fault's end", w.getNewestEpoch(), bulkResumeTimeout)
		}
	}
	return w.getResult()
}

// stopProposer stops the next round's proposer at a random time of its work, and starts it again after the round.
func (w *world) stopProposer() {
	voters := w.chain[w.getNewestEpoch()].state.voters
	proposer := w.findProcess(w.archive.serverIndexes[voters[epoch.ProposerIndex(w.getNewestEpoch()+1, 0, len(voters))]])
	w.runUntil(w.now+w.drawDuration(2*bulkWorkTime), nil)
	w.record("proposer stopped", proposer.serverIndex)
	proposer.machine = nil
	w.runAfter(w.drawDuration(bulkResumeTimeout), proposer.start)
}

// cutOffDuringTransfer begins a partition between a proposal and its change set, and ends it after up to a minute.
func (w *world) cutOffDuringTransfer() {
	var side indexSet
	for _, p := range w.processes {
		if w.drawChance(0.5) {
			side = side.withIndex(p.serverIndex)
		}
	}
	isCut := false
	w.dropFilter = func(from, to int, message *epoch.Message) bool {
		isCut = isCut || (message.Kind == epoch.KindProposal && len(message.ChangeSet) > 0)
		return isCut && side.hasIndex(from) != side.hasIndex(to)
	}
	w.runUntil(w.now+bulkResumeTimeout, func() bool { return isCut })
	w.record("quorum cut off", -1)
	w.runUntil(w.now+w.drawDuration(chooseOption(w.random, 3*time.Second, 15*time.Second, time.Minute)), nil)
	w.dropFilter = nil
}
