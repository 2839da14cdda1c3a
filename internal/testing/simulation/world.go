package simulation

import (
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// world is one schedule of the epoch protocol.
type world struct {
	*schedule
	scenario scenario
	archive  *archive

	// processes holds the honest processes. A cloned key has two.
	processes []*process
	adversary *adversary
	// chain holds the epochs that some process has committed, from genesis on.
	chain   []block
	pending []*pendingChange
	checker checker

	// restoreCount is the number of restores that may still happen, each of one of restoreKinds.
	restoreCount int
	restoreKinds []restoreKind
	// hasLostOnlySigner is set once a restore has taken state that no other server had to store.
	hasLostOnlySigner bool

	isHealed bool
	// cutLinks has, for each sending server, a bit for each receiver that it cannot reach.
	cutLinks [64]uint64
	// dropFilter, if set, selects messages to lose.
	dropFilter func(from, to int, message *epoch.Message) bool
}

// block is a certified epoch.
type block struct {
	header  certificate.Header
	hash    signing.Hash
	state   *archiveState
	commits certificate.Quorum
}

// pendingChange is a change that its submitter retries until it is certified or rejected.
type pendingChange struct {
	change
	// knownTo has the servers whose pools hold the change.
	knownTo indexSet
}

func (s *Simulator) newWorld(seed uint64, scenario scenario) *world {
	w := &world{schedule: s.newSchedule(seed), scenario: scenario, archive: s.memo.getArchive(archiveKey{scenario.operatorCount, scenario.isGrown})}
	genesis := w.archive.genesis
	w.chain = []block{{header: genesis.Header, hash: genesis.Header.Hash(), state: genesis}}
	w.checker = newChecker()
	w.adversary = newAdversary(w)
	w.trace("scenario %+v, Byzantine operators %b", scenario, w.adversary.operators)
	for _, voter := range genesis.voters {
		w.addProcess(w.archive.serverIndexes[voter])
	}
	return w
}

// addProcess starts an honest server with an empty disk, and returns its process. A server that
// has a process keeps it. A Byzantine server has none.
func (w *world) addProcess(serverIndex int) *process {
	if w.adversary.ownsServer(serverIndex) {
		return nil
	}
	if p := w.findProcess(serverIndex); p != nil {
		return p
	}
	p := &process{world: w, serverIndex: serverIndex, key: w.archive.ServerKeys[serverIndex].Public()}
	w.processes = append(w.processes, p)
	w.runAfter(w.drawDelay(), p.start)
	return p
}

func (w *world) findProcess(serverIndex int) *process {
	if index := slices.IndexFunc(w.processes, func(p *process) bool { return p.serverIndex == serverIndex }); index >= 0 {
		return w.processes[index]
	}
	return nil
}

// drawDelay returns one message's delay. A straggler arrives several rounds late.
func (w *world) drawDelay() time.Duration {
	if !w.isHealed && w.drawChance(w.scenario.stragglerRate) {
		return w.drawDuration(3 * roundTimeout)
	}
	return w.drawDuration(w.scenario.maxDelay)
}

func (w *world) isLost(from, to int) bool {
	return !w.isHealed && (w.cutLinks[from]>>to&1 == 1 || w.drawChance(w.scenario.lossRate))
}

// send passes a message through the network to every process of a server.
func (w *world) send(from, to int, message *epoch.Message) {
	if w.adversary.ownsServer(to) {
		w.runAfter(w.drawDelay(), func() { w.adversary.receive(from, to, message) })
		return
	}
	for _, p := range w.processes {
		if p.serverIndex != to || w.isLost(from, to) || w.dropFilter != nil && w.dropFilter(from, to, message) {
			continue
		}
		deliver := func() { p.receive(from, message) }
		w.runAfter(w.drawDelay(), deliver)
		if w.drawChance(w.scenario.duplicationRate) {
			w.runAfter(w.drawDelay(), deliver)
		}
	}
}

// scheduleCatchUp models the catch-up service: p fetches epochs that source holds by then.
func (w *world) scheduleCatchUp(p, source *process, delay time.Duration) {
	w.runAfter(delay, func() {
		isCut := w.isLost(source.serverIndex, p.serverIndex) || w.dropFilter != nil && w.dropFilter(source.serverIndex, p.serverIndex, catchUpMessage)
		if isCut || !p.isRunning() || !source.isRunning() {
			return
		}
		skipsEpochs := w.drawChance(0.5)
		for p.isRunning() && p.disk.epoch < source.disk.epoch {
			p.disk.epoch++
			if skipsEpochs {
				p.disk.epoch = source.disk.epoch
			}
			p.advance(0)
		}
	})
}

// catchUpMessage stands for a catch-up transfer in a call of dropFilter.
var catchUpMessage = &epoch.Message{Kind: epoch.KindDecision}

// runGossip lets each process that is behind catch up from a random peer, about once a second.
func (w *world) runGossip() {
	for _, p := range w.processes {
		p.resendAnchorCertificate()
		if p.disk.epoch < w.getNewestEpoch() {
			w.scheduleCatchUp(p, chooseOption(w.random, w.processes...), w.drawDuration(time.Second))
		}
	}
	w.runAfter(time.Second, w.runGossip)
}

func (w *world) getNewestEpoch() uint64 { return uint64(len(w.chain) - 1) }

// submit offers a change to random voters, and wakes random voters, until it is decided.
func (w *world) submit(c change) {
	if slices.ContainsFunc(w.pending, func(other *pendingChange) bool { return other.change == c }) {
		return
	}
	entry := &pendingChange{change: c}
	w.pending = append(w.pending, entry)
	w.trace("submit %+v", c)
	var retry func()
	retry = func() {
		w.removeDecidedChanges()
		if !slices.Contains(w.pending, entry) {
			return
		}
		for _, p := range w.processes {
			if w.isHealed || w.drawChance(0.6) {
				entry.knownTo = entry.knownTo.withIndex(p.serverIndex)
			}
			if w.isHealed || w.drawChance(0.6) {
				w.runAfter(w.drawDelay(), p.wake)
			}
		}
		w.runAfter(roundTimeout, retry)
	}
	retry()
}

func (w *world) removeDecidedChanges() {
	w.pending = slices.DeleteFunc(w.pending, func(entry *pendingChange) bool {
		return len(w.archive.build(w.chain[w.getNewestEpoch()].state, []change{entry.change}).rejected) > 0
	})
}

// buildProposal builds on parent from the pool of a server.
func (w *world) buildProposal(parent block, serverIndex int, unixMilli int64, allowEmpty bool) (certificate.Header, []byte, bool) {
	var pool []change
	for _, entry := range w.pending {
		if entry.knownTo.hasIndex(serverIndex) {
			pool = append(pool, entry.change)
		}
	}
	if len(pool) == 0 && !allowEmpty {
		return certificate.Header{}, nil, false
	}
	built := w.archive.build(parent.state, pool)
	header, changeSet := built.header, encodeChanges(built.accepted)
	header.ParentHash, header.UnixMilli = parent.hash, unixMilli
	if w.scenario.hasLargeChangeSets {
		changeSet = append(changeSet, make([]byte, epoch.MaxInlineBytes)...)
	}
	return header, changeSet, allowEmpty || len(built.accepted) > 0
}

func (w *world) verifyProposal(parent block, header certificate.Header, changeSet []byte) (*archiveState, error) {
	if header.ParentHash != parent.hash || changeSet[0] == malformedChangeSetByte {
		return nil, errInvalidProposal
	}
	return w.archive.verify(parent.state, header, decodeChanges(changeSet))
}
