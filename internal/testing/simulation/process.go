package simulation

import (
	"encoding/binary"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// maxTimeOffset bounds the difference between a timely header's time and the local wall clock.
const maxTimeOffset = 2 * time.Minute

// disk is what survives a crash.
type disk struct {
	// epoch is the newest epoch in the ledger.
	epoch uint64
	state epoch.State
	// anchor is outside the data directory, so only a snapshot of the whole machine restores it with the rest.
	anchor epoch.Anchor
}

// process drives one [epoch.Machine] as package voter does, and is its application.
type process struct {
	world       *world
	serverIndex int
	key         signing.PublicKey
	disk        disk
	// backups holds earlier contents of the disk.
	backups     []disk
	anchorEpoch uint64

	// machine is nil while the process is down.
	machine     *epoch.Machine
	pausedUntil time.Duration
	timerAt     time.Duration
	// monotonicOffset only grows. wallOffset is the error of mesh time.
	monotonicOffset, wallOffset time.Duration
	// wronglySuspected has a bit for each server that is suspected whether or not it runs.
	wronglySuspected uint64
	// jobs holds when each build or check ends. The key is the header's hash, or for a build its round.
	jobs map[signing.Hash]time.Duration
	// signedVotes holds the votes signed in the current step.
	signedVotes []certificate.Vote

	// hasLostState is set from the loss of a disk until the certificate after Restart.
	hasLostState bool
	isCloned     bool
	// isRetired marks the second copy of a key after it has been switched off.
	isRetired bool
}

func (p *process) isRunning() bool { return p.machine != nil && p.world.now >= p.pausedUntil }

func (p *process) getTime() time.Duration { return p.world.now + p.monotonicOffset }

func (p *process) start() {
	if p.machine != nil || p.isRetired {
		return
	}
	w := p.world
	w.trace("start: server %d at epoch %d", p.serverIndex, p.disk.epoch)
	var incarnation signing.Incarnation
	binary.LittleEndian.PutUint64(incarnation[:], w.random.Uint64())
	if w.scenario.hasWrongSuspicion {
		p.wronglySuspected = w.random.Uint64() & w.random.Uint64()
	}
	p.pausedUntil, p.timerAt = 0, epoch.Never
	p.machine = epoch.New(epoch.Config{
		Key: p.key, Incarnation: incarnation, Signatures: processSignatures{p}, Application: p, RequiredEpoch: p.anchorEpoch, Anchor: p.disk.anchor,
		RoundTimeout: roundTimeout, EpochInterval: w.scenario.epochInterval,
		IsDisconnected: p.isDisconnected, IsReplicating: func() bool { return p.disk.epoch%3 == 2 },
	}, p.disk.state)
	age := w.now + p.wallOffset - time.Duration(w.chain[p.disk.epoch].header.UnixMilli)*time.Millisecond
	if p.disk.epoch == 0 {
		age = w.scenario.epochInterval
	}
	p.advance(age)
}

func (p *process) advance(age time.Duration) {
	p.world.trace("advance: server %d has epoch %d", p.serverIndex, p.disk.epoch)
	p.saveAnchor()
	state := p.world.chain[p.disk.epoch].state
	p.jobs = map[signing.Hash]time.Duration{}
	p.perform(p.machine.Advance(p.getTime(), epoch.Parent{
		Epoch: p.disk.epoch, Voters: state.voters, Witnesses: state.Members.Witnesses, Age: age, MaxBuildTime: p.world.scenario.maxWorkTime,
		AggregationKeys: getVoterKeys(p.world.seed, state.voters).AggregationKeys,
	}))
}

// runStep runs step now, or when a pause ends, or never if the process is down.
func (p *process) runStep(step func()) {
	if p.isRunning() {
		step()
	} else if machine := p.machine; machine != nil {
		p.world.runAfter(p.pausedUntil-p.world.now, func() {
			if p.machine == machine {
				p.runStep(step)
			}
		})
	}
}

func (p *process) wake() { p.runStep(func() { p.perform(p.machine.Wake(p.getTime())) }) }

func (p *process) tick() { p.runStep(func() { p.perform(p.machine.Tick(p.getTime())) }) }

func (p *process) receive(from int, message *epoch.Message) {
	p.runStep(func() {
		w := p.world
		if w.Trace != nil {
			w.trace("receive: server %d from %d: kind=%d epoch=%d round=%d lockRank=%d", p.serverIndex, from, message.Kind, message.Epoch, message.Round, message.Lock.Rank())
		}
		effects, err := p.machine.Receive(p.getTime(), w.archive.ServerKeys[from].Public(), message)
		if err != nil && !w.adversary.ownsServer(from) {
			w.fail(NoFalseAccusation, "server %d refuses a message of server %d: %v", p.serverIndex, from, err)
		}
		p.perform(effects)
	})
}

// perform carries out effects in their order, and may crash before or after the sync.
func (p *process) perform(effects epoch.Effects) {
	w := p.world
	signedVotes := p.signedVotes
	p.signedVotes = nil
	isCrashing := (len(signedVotes) > 0 || effects.State != nil) && !w.isHealed && w.drawChance(w.scenario.crashRate)
	// The last messages of a crashing process may arrive after its successor has finished Restart.
	var extraDelay time.Duration
	if isCrashing && w.drawChance(0.7) {
		extraDelay = w.drawDuration(2 * roundTimeout)
	}
	p.sendAll(effects.Messages, extraDelay)
	if isCrashing && effects.State != nil && w.drawChance(0.5) {
		w.record("unsynced write lost", p.serverIndex)
		w.checkSentVotes(p, effects.Messages)
		w.crash(p)
		return
	}
	if effects.State != nil {
		p.disk.state = *effects.State
		if w.Trace != nil {
			w.trace("save: server %d: position=%+v lockRank=%d", p.serverIndex, p.machine.Position(), effects.State.Lock.Rank())
		}
	}
	if isCrashing && effects.Anchor != nil && w.drawChance(0.3) {
		w.record("crash before the anchor", p.serverIndex)
		w.checkSentVotes(p, effects.Messages)
		w.crash(p)
		return
	}
	if effects.Anchor != nil {
		p.disk.anchor = *effects.Anchor
	}
	if effects.State != nil || effects.Anchor != nil {
		p.backups = append(p.backups, p.disk)
	}
	for _, vote := range signedVotes {
		w.checkVote(p, vote)
	}
	p.sendAll(effects.MessagesAfterSave, extraDelay)
	for _, doubleVote := range effects.DoubleVotes {
		w.reportDoubleVote(doubleVote)
	}
	if isCrashing {
		w.crash(p)
		return
	}
	if (len(signedVotes) > 0 || effects.State != nil) && w.drawRestore(p) {
		return
	}
	for _, hint := range effects.EpochHints {
		if source := w.findProcess(w.archive.serverIndexes[hint.Peer]); source != nil {
			w.scheduleCatchUp(p, source, 2*w.drawDelay())
		}
	}
	p.trackRecovery()
	p.armTimer()
	for _, decision := range effects.Decisions {
		p.commit(decision)
	}
}

func (p *process) sendAll(envelopes []epoch.Envelope, extraDelay time.Duration) {
	if extraDelay > 0 {
		p.world.runAfter(extraDelay, func() { p.sendAll(envelopes, 0) })
		return
	}
	for _, envelope := range envelopes {
		p.world.adversary.observe(envelope.Message)
		for _, key := range envelope.To {
			p.world.send(p.serverIndex, p.world.archive.serverIndexes[key], envelope.Message)
		}
	}
}

func (p *process) armTimer() {
	deadline := p.machine.Deadline()
	if deadline == epoch.Never || deadline-p.monotonicOffset >= p.timerAt {
		return
	}
	at := max(deadline-p.monotonicOffset, p.world.now)
	p.timerAt = at
	p.world.runAfter(at-p.world.now, func() {
		if p.timerAt == at {
			p.timerAt = epoch.Never
			p.tick()
		}
	})
}

// trackRecovery ends the fault of a lost disk once Restart has finished in some epoch and the
// process has gone on to a later one without having to repeat it.
func (p *process) trackRecovery() {
	if restartEpoch := p.machine.Status().RestartEpoch; restartEpoch != 0 && p.machine.Position().Epoch > restartEpoch {
		p.hasLostState = false
	}
}

// commit verifies a decision as the ledger does.
func (p *process) commit(decision epoch.Decision) {
	w, header, commits := p.world, decision.Certificate.Header, decision.Certificate.Commits
	if p.machine == nil || header.Epoch != p.disk.epoch+1 {
		return
	}
	parent, hash := w.chain[p.disk.epoch], header.Hash()
	voters := parent.state.voters
	state, err := w.verifyProposal(parent, header, decision.ChangeSet)
	if err != nil || commits.CheckSigners(len(voters), voters.QuorumSize()) != nil || verifySignatures(getVoterKeys(w.seed, voters), certificate.Commit, header.Epoch, hash, commits) != nil {
		if from := w.archive.serverIndexes[decision.From]; !w.adversary.ownsServer(from) {
			w.fail(NoFalseAccusation, "server %d refuses the certificate of server %d", p.serverIndex, from)
		}
		w.record("forged certificate refused", p.serverIndex)
		p.machine.Distrust(decision.From)
		return
	}
	w.checkCommit(block{header: header, hash: hash, state: state, commits: commits}, decision)
	if !w.isOver {
		p.disk.epoch++
		p.backups = append(p.backups, p.disk)
		p.advance(0)
	}
}

// runJob returns [epoch.ErrPending] until the scenario's CPU time has passed since its first call with key.
func (p *process) runJob(key signing.Hash, changeSet []byte) error {
	w := p.world
	if w.scenario.maxWorkTime == 0 || changeSet[0] == 0 {
		return nil
	}
	endsAt, isStarted := p.jobs[key]
	if !isStarted {
		// The slowest server needs four times as long as the quickest.
		endsAt = w.now + w.scenario.maxWorkTime/4 + w.drawDuration(w.scenario.maxWorkTime*3/4)
		p.jobs[key] = endsAt
		w.record("slow build or check", p.serverIndex)
		w.runAfter(endsAt-w.now, p.tick)
	}
	if w.now < endsAt {
		return epoch.ErrPending
	}
	delete(p.jobs, key)
	return nil
}

// BuildProposal implements [epoch.Application].
func (p *process) BuildProposal(allowEmpty bool, _ int) (certificate.Header, []byte, error) {
	header, changeSet, ok := p.world.buildProposal(p.world.chain[p.disk.epoch], p.serverIndex, (p.world.now + p.wallOffset).Milliseconds(), allowEmpty)
	if !ok {
		return header, nil, epoch.ErrNoProposal
	}
	err := p.runJob(signing.Hash{0: byte(p.machine.Position().Round)}, changeSet)
	if err == nil && p.world.scenario.hasFullChangeSets {
		changeSet = append(changeSet, make([]byte, epoch.MaxChangeSetBytes-len(changeSet))...)
	}
	return header, changeSet, err
}

// CheckProposal implements [epoch.Application].
func (p *process) CheckProposal(header certificate.Header, changeSet []byte) error {
	_, err := p.world.verifyProposal(p.world.chain[p.disk.epoch], header, changeSet)
	if err != nil {
		return err
	}
	return p.runJob(header.Hash(), changeSet)
}

// IsExcluded implements [epoch.Application]. The schedules with witnesses have no Byzantine server.
func (p *process) IsExcluded(signing.PublicKey) bool { return false }

// IsHalted implements [epoch.Application].
func (p *process) IsHalted() bool { return false }

// IsTimely implements [epoch.Application].
func (p *process) IsTimely(header certificate.Header) bool {
	return (time.Duration(header.UnixMilli)*time.Millisecond - p.world.now - p.wallOffset).Abs() <= maxTimeOffset
}

// IsRefused implements [epoch.Application]. A refusal has the effect of a header that is not timely.
func (p *process) IsRefused([]byte) bool { return false }

// IsSuspected implements [epoch.Application].
func (p *process) IsSuspected(voter signing.PublicKey) bool {
	return p.wronglySuspected>>p.world.archive.serverIndexes[voter]&1 == 1 || p.isDisconnected(voter)
}

func (p *process) isDisconnected(voter signing.PublicKey) bool {
	peer := p.world.findProcess(p.world.archive.serverIndexes[voter])
	return peer != nil && peer.machine == nil
}
