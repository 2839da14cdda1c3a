package simulation

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
)

// script is a schedule that a test directs: honest voters, a quick network and no random faults.
type script struct {
	*world
	t         *testing.T
	fileCount uint8
}

// newScript returns a mesh that is idle in round 0, and in which no voter abstains.
func newScript(t *testing.T, operatorCount int) *script {
	simulator := NewSimulator(new(Memo))
	if os.Getenv("SEED") != "" {
		simulator.Trace = t.Output()
	}
	s := &script{t: t, world: simulator.newWorld(0, scenario{operatorCount: operatorCount, epochInterval: time.Hour, maxDelay: 5 * time.Millisecond})}
	s.runGossip()
	s.runFor(5 * time.Second)
	s.saveFile()
	return s
}

func (s *script) failOnViolation() {
	s.t.Helper()
	if s.violation != nil {
		s.t.Fatal(s.violation)
	}
}

func (s *script) runFor(duration time.Duration) {
	s.t.Helper()
	s.runUntil(s.now+duration, nil)
	s.failOnViolation()
}

func (s *script) waitUntil(description string, isDone func() bool) {
	s.t.Helper()
	s.runUntil(s.now+time.Minute, isDone)
	s.failOnViolation()
	if !isDone() {
		s.t.Fatalf("the schedule did not reach this state: %s", description)
	}
}

// submitEverywhere gives a change to every voter at once, with no retry.
func (s *script) submitEverywhere(c change) {
	entry := &pendingChange{change: c}
	for serverIndex := range s.archive.ServerKeys {
		entry.knownTo = entry.knownTo.withIndex(serverIndex)
	}
	s.pending = append(s.pending, entry)
	for _, p := range s.processes {
		p.wake()
	}
}

func (s *script) submitFile() {
	s.fileCount++
	s.submitEverywhere(change{kind: addFile, subject: s.fileCount})
}

func (s *script) saveFile() {
	s.t.Helper()
	s.submitFile()
	s.waitUntil("the file is saved", func() bool { return len(s.pending) == 0 })
	s.runFor(3 * time.Second)
}

// getProposer returns the proposer of a round of the next epoch.
func (s *script) getProposer(round uint64) *process {
	voters := s.chain[s.getNewestEpoch()].state.voters
	return s.findProcess(s.archive.serverIndexes[voters[epoch.ProposerIndex(s.getNewestEpoch()+1, round, len(voters))]])
}

func (s *script) listOthers(excluded ...*process) []*process {
	return slices.DeleteFunc(slices.Clone(s.processes), func(p *process) bool { return slices.Contains(excluded, p) })
}

func (s *script) setDropFilter(isDropped func(from, to *process, message *epoch.Message) bool) {
	s.dropFilter = func(from, to int, message *epoch.Message) bool {
		return isDropped(s.findProcess(from), s.findProcess(to), message)
	}
}

func (s *script) hasSigned(p *process, voteType certificate.VoteType, epochNumber, round uint64) bool {
	return len(s.checker.votes[voteSlot{p.serverIndex, epochNumber, round, voteType}]) > 0
}

// restartWithBackup restarts p with a ledger at ledgerEpoch and no voting state.
func (s *script) restartWithBackup(p *process, ledgerEpoch uint64) {
	p.machine, p.disk, p.hasLostState = nil, disk{epoch: ledgerEpoch}, true
	p.start()
}

func (s *script) finish() {
	s.t.Helper()
	s.checkLiveness()
	s.failOnViolation()
}

// TestRestartAsksTwice is the 7-voter schedule: C proposes in round 2, C and A lose their disks,
// and B loses its disk while C's query is open. With a single query, C proposes again in round 2.
func TestRestartAsksTwice(t *testing.T) {
	s := newScript(t, 7)
	parentEpoch, c := s.getNewestEpoch(), s.getProposer(2)
	others := s.listOthers(c)
	a, b, lagging := others[0], others[1], others[2:4]
	var entry *certificate.Quorum
	s.setDropFilter(func(from, to *process, message *epoch.Message) bool {
		if message.Kind == epoch.KindProposal && from == c {
			entry = message.Entry
		}
		return message.Kind == epoch.KindProposal || slices.Contains(lagging, to) || slices.Contains(lagging, from)
	})
	s.submitFile()
	s.waitUntil("C has proposed in round 2", func() bool { return s.hasSigned(c, certificate.Proposal, parentEpoch+1, 2) })

	// A and the two lagging voters answer C from round 0.
	answering := append([]*process{a}, lagging...)
	isQueryOfC := func(from, to *process, message *epoch.Message) bool {
		return from == c && message.Kind == epoch.KindQuery && slices.Contains(answering, to) || to == c && message.Kind == epoch.KindAnswer
	}
	s.setDropFilter(func(from, to *process, message *epoch.Message) bool { return !isQueryOfC(from, to, message) })
	s.runFor(100 * time.Millisecond)
	s.restartWithBackup(a, parentEpoch)
	s.restartWithBackup(c, parentEpoch)
	s.runFor(100 * time.Millisecond)

	// The others certify the epoch without C, which ends A's fault and leaves room for B's.
	s.setDropFilter(func(from, to *process, _ *epoch.Message) bool { return from == c || to == c })
	s.waitUntil("A has recovered", func() bool { return !a.hasLostState })
	answering = append(answering, b)
	s.setDropFilter(func(from, to *process, message *epoch.Message) bool { return !isQueryOfC(from, to, message) })
	s.runFor(100 * time.Millisecond)
	s.restartWithBackup(b, parentEpoch)
	s.runFor(10 * time.Second)

	c.receive(a.serverIndex, &epoch.Message{Kind: epoch.KindPosition, Epoch: parentEpoch + 1, Round: 2, Entry: entry})
	c.wake()
	s.runFor(5 * time.Second)
	if position, phase := c.machine.Position(), c.machine.Status().Phase; position.Round != 2 || phase != epoch.PhaseRestarting {
		t.Fatalf("C is at %+v in phase %q, expected round 2 and an unfinished Restart", position, phase)
	}
	s.finish()
}

// TestRestartRepeatsAfterAVoterChange has one fault among 4 voters. Epoch e replaces D, but C and
// D miss its certificate. A, B and the new voter go on for some epochs, and A proposes. A then
// loses its disk, and C and D complete its quorum at epoch e. If that Restart still counted once
// A had caught up, A would propose again in the same round.
func TestRestartRepeatsAfterAVoterChange(t *testing.T) {
	s := newScript(t, 4)
	parentEpoch, b := s.getNewestEpoch(), s.getProposer(0)
	others := s.listOthers(b)
	a, d, lagging := others[0], others[1], others[1:]
	standby := s.addProcess(d.serverIndex + 1)
	s.waitUntil("the standby has caught up", func() bool { return standby.disk.epoch == parentEpoch })
	isLaggingCutOff := func(_, to *process, message *epoch.Message) bool {
		return slices.Contains(lagging, to) && (message.Kind == epoch.KindDecision || message.Epoch > parentEpoch+1)
	}
	s.setDropFilter(isLaggingCutOff)
	s.submitEverywhere(change{kind: claimVote, subject: uint8(standby.serverIndex), caughtUpEpoch: uint8(parentEpoch)})
	s.waitUntil("the standby votes", func() bool { return standby.disk.epoch > parentEpoch })
	for s.getNewestEpoch() < parentEpoch+3 || s.getProposer(0) != a {
		s.saveFile()
	}
	s.setDropFilter(func(_, _ *process, _ *epoch.Message) bool { return true })
	s.submitFile()
	s.waitUntil("A has proposed", func() bool { return s.hasSigned(a, certificate.Proposal, s.getNewestEpoch()+1, 0) })

	s.setDropFilter(func(from, to *process, message *epoch.Message) bool {
		isRestartMessage := slices.Contains([]epoch.Kind{epoch.KindQuery, epoch.KindAnswer, epoch.KindFetch, epoch.KindChangeSet}, message.Kind)
		return !isRestartMessage || from == b || from == standby || to == b || to == standby
	})
	s.runFor(100 * time.Millisecond)
	s.restartWithBackup(a, parentEpoch)
	s.waitUntil("A has finished Restart among the old voters", func() bool { return a.machine.Status().Phase != epoch.PhaseRestarting })

	s.setDropFilter(func(_, to *process, message *epoch.Message) bool { return to != a || message != catchUpMessage })
	s.waitUntil("A has caught up", func() bool { return a.disk.epoch == s.getNewestEpoch() })
	s.runFor(time.Second)
	if a.machine.Status().Phase != epoch.PhaseRestarting {
		t.Fatalf("A is in phase %q, expected a second Restart", a.machine.Status().Phase)
	}
	s.finish()
}

// TestRestartAbstainsBeyondTheHighestPosition lets a proposer alone enter round 1, or round 0
// of the next epoch, propose there and lose its disk. No other voter can tell it that it did.
func TestRestartAbstainsBeyondTheHighestPosition(t *testing.T) {
	for _, isNextEpoch := range []bool{false, true} {
		s := newScript(t, 4)
		parentEpoch, first, second := s.getNewestEpoch(), s.getProposer(0), s.getProposer(1)
		proposedEpoch, proposedRound := parentEpoch+1, uint64(1)
		if isNextEpoch {
			proposedEpoch, proposedRound = parentEpoch+2, 0
		}
		s.setDropFilter(func(from, to *process, message *epoch.Message) bool {
			if isNextEpoch {
				return message.Kind == epoch.KindDecision && to != second || message.Epoch == proposedEpoch
			}
			return from == first && message.Kind == epoch.KindProposal || message.Round == proposedRound || message.IsResent
		})
		s.submitFile()
		s.waitUntil("the second proposer is ahead", func() bool {
			return second.machine.Position().Epoch == proposedEpoch && second.machine.Position().Round == proposedRound
		})
		s.submitFile()
		s.waitUntil("it has proposed", func() bool { return s.hasSigned(second, certificate.Proposal, proposedEpoch, proposedRound) })
		s.setDropFilter(func(from, _ *process, message *epoch.Message) bool {
			return message.Kind == epoch.KindDecision || message.Kind == epoch.KindTimeout || isNextEpoch && from == first
		})
		s.restartWithBackup(second, parentEpoch)
		s.waitUntil("it has finished Restart", func() bool { return second.machine.Status().Phase != epoch.PhaseRestarting })
		if actual := second.machine.Position(); actual.Epoch != parentEpoch+1 || actual.Round != 0 {
			t.Fatalf("Restart ended at %+v, expected round 0 of epoch %d", actual, parentEpoch+1)
		}
		s.finish()
	}
}

// TestRestartOutlastsLostChangeSets needs a lock's change set, and loses it for 10 seconds.
// A fixed number of fetches for each round left this Restart open forever.
func TestRestartOutlastsLostChangeSets(t *testing.T) {
	s := newScript(t, 2)
	proposer := s.getProposer(0)
	restarted := s.listOthers(proposer)[0]
	s.setDropFilter(func(_, _ *process, message *epoch.Message) bool {
		return message.Kind == epoch.KindPrepared || message.Kind == epoch.KindChangeSet
	})
	s.submitFile()
	s.waitUntil("the proposer is locked", func() bool { return s.hasSigned(proposer, certificate.Commit, s.getNewestEpoch()+1, 0) })
	s.stop(restarted)
	s.runFor(10 * time.Second)
	if restarted.machine.Status().Phase != epoch.PhaseRestarting {
		t.Fatalf("phase=%q, expected Restart to wait for the change set", restarted.machine.Status().Phase)
	}
	s.finish()
}

// TestFetchReachesTheProposer needs the vote of a voter that the proposer wrongly suspects, and
// so leaves out of its relay groups, while the peer that this voter asks first is silent.
func TestFetchReachesTheProposer(t *testing.T) {
	s := newScript(t, 4)
	s.scenario.hasLargeChangeSets = true
	proposer, decidedEpoch := s.getProposer(0), s.getNewestEpoch()+1
	proposerIndex := slices.Index(s.processes, proposer)
	suspected, silent := s.processes[(proposerIndex+1)%4], s.processes[(proposerIndex+3)%4]
	proposer.wronglySuspected = 1 << suspected.serverIndex
	s.setDropFilter(func(from, _ *process, _ *epoch.Message) bool { return from == silent })
	s.saveFile()
	if !s.hasSigned(suspected, certificate.Commit, decidedEpoch, 0) {
		t.Error("no commit in round 0, expected the suspected voter to fetch the change set in time")
	}
}

// TestWithheldCertificateBindsLaterRounds lets only the proposer learn that a quorum committed.
func TestWithheldCertificateBindsLaterRounds(t *testing.T) {
	s := newScript(t, 4)
	proposer, decidedEpoch := s.getProposer(0), s.getNewestEpoch()+1
	s.setDropFilter(func(from, _ *process, message *epoch.Message) bool {
		return from == proposer && (message.Kind == epoch.KindDecision || message.Epoch > decidedEpoch)
	})
	s.submitFile()
	s.waitUntil("the others have certified the epoch again", func() bool { return s.listOthers(proposer)[0].disk.epoch == decidedEpoch })
	if !s.hasSigned(s.listOthers(proposer)[0], certificate.Commit, decidedEpoch, 1) {
		t.Error("no commit in round 1, expected the locked header to be certified there")
	}
	s.finish()
}

func TestSkippedRoundSendsLinearlyManyMessages(t *testing.T) {
	const voterCount = 25
	s := newScript(t, voterCount)
	s.getProposer(0).machine = nil
	messageCount := 0
	s.setDropFilter(func(_, _ *process, _ *epoch.Message) bool { messageCount++; return false })
	startedAt := s.now
	s.submitFile()
	s.waitUntil("the file is saved", func() bool { return len(s.pending) == 0 })
	// Three messages for each voter change the round, and five certify the epoch.
	if elapsed := s.now - startedAt; messageCount > 8*voterCount || elapsed > roundTimeout/4 {
		t.Errorf("messageCount=%d after %v, expected at most %d and no round timeout", messageCount, elapsed, 8*voterCount)
	}
}

// TestMissedLockCostsOneRound needs the vote of the only locked voter, whose reports reach no proposer before its proposal.
func TestMissedLockCostsOneRound(t *testing.T) {
	s := newScript(t, 4)
	first, locked, decidedEpoch := s.getProposer(0), s.getProposer(3), s.getNewestEpoch()+1
	s.setDropFilter(func(_, to *process, message *epoch.Message) bool {
		isEarlyReport := message.Kind == epoch.KindLockReport && !s.hasSigned(s.getProposer(message.Round), certificate.Proposal, decidedEpoch, message.Round)
		return isEarlyReport || (message.Kind == epoch.KindPrepared && message.Round == 0 && to != locked)
	})
	s.submitFile()
	s.waitUntil("one other voter is locked", func() bool { return s.hasSigned(locked, certificate.Commit, decidedEpoch, 0) })
	first.machine = nil
	startedAt := s.now
	s.waitUntil("the file is saved", func() bool { return len(s.pending) == 0 })
	if round, elapsed := s.chain[decidedEpoch].commits.Round, s.now-startedAt; round != 2 || elapsed > 2*roundTimeout {
		t.Errorf("round=%d after %v, expected round 2 and at most one round timeout", round, elapsed)
	}
}
