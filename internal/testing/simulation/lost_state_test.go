package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
)

// newWitnessScript returns an idle sole voter with witnessCount witnesses.
func newWitnessScript(t *testing.T, witnessCount uint8) (s *script, voter *process, witnesses []*process) {
	s = newScript(t, 1)
	s.scenario.hasRestores = true
	s.appointWitnesses(witnessCount)
	s.waitUntil("the witnesses are appointed", func() bool { return len(s.pending) == 0 })
	s.saveFile()
	s.saveFile()
	return s, s.processes[0], s.processes[1:]
}

func (s *script) restoreAndStart(p *process, kind restoreKind, backup disk) {
	p.machine = nil
	s.restore(p, kind, backup)
	p.start()
}

// hideDecisions keeps every certificate with the server that assembles it.
func (s *script) hideDecisions() {
	s.setDropFilter(func(_, _ *process, message *epoch.Message) bool { return message.Kind == epoch.KindDecision })
}

// The voter is restored after its first proposal has reached one witness only. With three witnesses,
// that one is cut off until the others have the second proposal. Two witnesses would then disagree for ever.
func TestSoleVoterRestoredBetweenTwoProposalsResumes(t *testing.T) {
	for _, witnessCount := range []uint8{1, 3} {
		for kind := range restoreKindCount {
			s, voter, witnesses := newWitnessScript(t, witnessCount)
			backup, first := voter.disk, witnesses[0]
			s.setDropFilter(func(from, to *process, _ *epoch.Message) bool { return from != voter || to != first })
			s.submitFile()
			s.waitUntil("one witness has the first proposal", func() bool { return first.disk.state.Epoch > backup.epoch && first.disk.state.Lock != nil })
			s.setDropFilter(func(from, to *process, _ *epoch.Message) bool {
				return witnessCount == 3 && (from == first || to == first)
			})
			s.restoreAndStart(voter, kind, backup)
			s.saveFile()
			s.finish()
		}
	}
}

func TestSoleVoterAcceptsTheLockOfMoreWitnesses(t *testing.T) {
	s, voter, witnesses := newWitnessScript(t, 3)
	backup, first := voter.disk, witnesses[0]
	s.setDropFilter(func(from, to *process, _ *epoch.Message) bool { return from != voter || to != first })
	s.submitFile()
	s.waitUntil("one witness has the first proposal", func() bool { return first.disk.state.Epoch > backup.epoch && first.disk.state.Lock != nil })
	expected := first.disk.state.Lock.Header
	s.setDropFilter(func(from, to *process, message *epoch.Message) bool {
		return from == first || to == first || message.Kind == epoch.KindStore
	})
	s.restoreAndStart(voter, restoreSnapshot, backup)
	s.waitUntil("the voter has locked another header", func() bool { return voter.disk.state.Epoch == expected.Epoch && voter.disk.state.Lock != nil })
	s.setDropFilter(func(_, to *process, _ *epoch.Message) bool { return to != voter && to != first })
	s.runFor(5 * time.Second)
	witnesses[2].machine, s.dropFilter = nil, nil
	s.waitUntil("the epoch is certified without the third witness", func() bool { return s.getNewestEpoch() >= expected.Epoch })
	if actual := s.chain[expected.Epoch].header; actual != expected {
		t.Errorf("header=%+v, expected the first proposal %+v", actual, expected)
	}
}

func TestSnapshotOfASoleVoterCertifiesItsSavedHeaderAgain(t *testing.T) {
	for _, witnessCount := range []uint8{1, 3} {
		s, voter, _ := newWitnessScript(t, witnessCount)
		backup := voter.disk
		s.hideDecisions()
		s.submitFile()
		s.waitUntil("the file is saved", func() bool { return len(s.pending) == 0 })
		s.restoreAndStart(voter, restoreSnapshot, backup)
		s.submitFile()
		s.finish()
	}
}

func TestSoleVoterWithoutAWitnessStopsAfterADetectedLoss(t *testing.T) {
	for _, kind := range []restoreKind{restoreData, restoreBackup} {
		s := newScript(t, 1)
		voter := s.processes[0]
		backup := voter.disk
		s.saveFile()
		s.restoreAndStart(voter, kind, backup)
		s.submitFile()
		s.runFor(time.Minute)
		if actual := voter.machine.Status().Phase; actual != epoch.PhaseIncomplete {
			t.Errorf("kind=%d: phase=%q, expected %q", kind, actual, epoch.PhaseIncomplete)
		}
	}
}

// Both voters commit an epoch, and nobody else learns of its certificate. Each then loses its data, and
// the first has finished Restart before the second does. The first must not count as intact for that.
func TestVotersThatLoseTheirDataInTurnFormNoSecondCertificate(t *testing.T) {
	for _, kind := range []restoreKind{restoreData, restoreBackup} {
		for _, isConcurrent := range []bool{false, true} {
			s := newScript(t, 2)
			s.scenario.hasRestores = true
			first := s.getProposer(0)
			second, parentEpoch := s.listOthers(first)[0], s.getNewestEpoch()
			isCommit := func(message *epoch.Message) bool {
				return message.Kind == epoch.KindVote && message.Vote.Vote.Type == certificate.Commit
			}
			s.setDropFilter(func(_, _ *process, message *epoch.Message) bool { return isCommit(message) })
			s.submitFile()
			s.waitUntil("both have committed", func() bool { return s.hasSigned(second, certificate.Commit, parentEpoch+1, 0) })
			s.restoreAndStart(first, kind, disk{epoch: parentEpoch})
			if !isConcurrent {
				s.waitUntil("the first has finished Restart", func() bool { return first.machine.Status().RestartEpoch != 0 })
				s.restoreAndStart(first, kind, disk{epoch: parentEpoch})
			}
			s.restoreAndStart(second, kind, disk{epoch: parentEpoch})
			s.dropFilter = nil
			s.submitFile()
			s.runFor(time.Minute)
			if s.getNewestEpoch() != parentEpoch || first.machine.Status().Phase != epoch.PhaseIncomplete {
				t.Errorf("kind=%d: epoch=%d status=%+v, expected no epoch after %d", kind, s.getNewestEpoch(), first.machine.Status(), parentEpoch)
			}
		}
	}
}

// A and B vote, and an epoch replaces B by its standby C without B's knowledge. A and C commit the next
// epoch, and lose their anchors. B is intact, and answers both for the former voters.
func TestVotersRestoredAcrossAVoterChangeStayIncomplete(t *testing.T) {
	s := newScript(t, 2)
	s.scenario.hasRestores = true
	a, parentEpoch := s.getProposer(0), s.getNewestEpoch()
	b := s.listOthers(a)[0]
	c := s.addProcess(b.serverIndex + 1)
	s.waitUntil("the standby has caught up", func() bool { return c.disk.epoch == parentEpoch })
	isHiddenFromB := func(to *process, message *epoch.Message) bool { return to == b && message.Kind == epoch.KindDecision }
	s.setDropFilter(func(_, to *process, message *epoch.Message) bool {
		return isHiddenFromB(to, message) || (message.Epoch > parentEpoch+1 && message.Kind == epoch.KindVote && message.Vote.Vote.Type == certificate.Commit)
	})
	s.submitEverywhere(change{kind: claimVote, subject: uint8(c.serverIndex), caughtUpEpoch: uint8(parentEpoch)})
	s.waitUntil("the new voters have committed", func() bool { _, isCertifiable := s.checker.certifiable[parentEpoch+2]; return isCertifiable })

	s.hideDecisions()
	s.restoreAndStart(a, restoreBackup, disk{epoch: parentEpoch})
	s.restoreAndStart(c, restoreBackup, disk{epoch: parentEpoch + 1})
	s.waitUntil("A has finished Restart among the former voters", func() bool { return a.machine.Status().RestartEpoch != 0 })
	s.dropFilter = nil
	s.submitFile()
	s.runFor(time.Minute)
	if slices.ContainsFunc([]*process{a, c}, func(p *process) bool { return p.machine.Status().IsIntact }) || a.disk.epoch != parentEpoch+1 {
		t.Errorf("statuses=%+v and %+v at epoch=%d, expected neither to be intact at epoch=%d", a.machine.Status(), c.machine.Status(), a.disk.epoch, parentEpoch+1)
	}
}

func TestServerWithoutAVoteBecomesIntactAfterOneEpoch(t *testing.T) {
	s := newScript(t, 2)
	mirror := s.addProcess(1)
	s.runFor(3 * time.Second)
	s.restoreAndStart(mirror, restoreBackup, disk{})
	s.runFor(3 * time.Second)
	if mirror.machine.Status().IsIntact {
		t.Fatal("isIntact=true before any further epoch")
	}
	s.saveFile()
	if !mirror.machine.Status().IsIntact || mirror.disk.anchor.IsIncomplete {
		t.Errorf("status=%+v anchor=%+v, expected an intact server", mirror.machine.Status(), mirror.disk.anchor)
	}
}

// Each answer takes up to two round timeouts, and each query reaches another quorum first.
func TestRestartEndsAfterTwoRoundTripsUnderJitter(t *testing.T) {
	const maxDelay = 2 * roundTimeout
	s := newScript(t, 25)
	s.scenario.maxDelay = maxDelay
	for _, p := range s.processes {
		p.machine = nil
		p.start()
	}
	s.runFor(4*maxDelay + roundTimeout)
	if index := slices.IndexFunc(s.processes, func(p *process) bool { return p.machine.Status().RestartEpoch == 0 }); index >= 0 {
		s.fail(Liveness, "server %d has not finished Restart", s.processes[index].serverIndex)
	}
	s.failOnViolation()
}

func TestSlowCheckIsCertifiedInItsFirstRound(t *testing.T) {
	s := newScript(t, 7)
	s.scenario.maxWorkTime = 30 * time.Second
	s.submitEverywhere(change{kind: addFile, subject: 100}) // The next epoch is the first whose parent allows that time.
	s.runFor(time.Hour / 2)
	for range 5 {
		if s.saveFile(); s.chain[s.getNewestEpoch()].commits.Round != 0 {
			t.Errorf("round=%d, expected 0", s.chain[s.getNewestEpoch()].commits.Round)
		}
	}
}

func TestPauseDuringABuildDoesNotExtendItsRound(t *testing.T) {
	s := newScript(t, 3)
	s.scenario.maxWorkTime = time.Second
	proposer := s.getProposer(0)
	s.setDropFilter(func(_, _ *process, message *epoch.Message) bool {
		return message.Kind == epoch.KindProposal && message.Round == 0
	})
	s.submitFile()
	proposer.monotonicOffset += 30 * time.Minute
	s.waitUntil("the file is saved", func() bool { return len(s.pending) == 0 })
}
