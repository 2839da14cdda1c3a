package history

import (
	"slices"
	"testing"
)

// The cheat starts at 400 s. In the fixture a pass lasts 9 s, and unclaimedReceiptDelay 30 s.
func TestOnlyARealDetectionObligesACheatToStayUnverified(t *testing.T) {
	const dropperKind = "drop-files-silent"
	addPartition := func(servers ...int) func(*fixture) {
		return func(f *fixture) { f.addFault(FaultPartition, "2", 500, 550, servers...) }
	}
	addOutage := func(f *fixture) { f.addFault(FaultDown, "", 500, 550, offlineServer) }
	for _, test := range []struct {
		name, kind string
		addFault   func(*fixture)
		// failures lists the intervals, in seconds, in which the observer shows a failed audit.
		failures   [][2]int
		isViolated bool
	}{
		{"timeout across a partition", dropperKind, addPartition(offlineServer), [][2]int{{520, 555}}, false},
		{"timeout that arrives after a partition", dropperKind, addPartition(0, offlineServer), [][2]int{{551, 555}}, false},
		{"timeout that arrives in the next partition", dropperKind, func(f *fixture) {
			f.addFault(FaultPartition, "2", 500, 550, offlineServer)
			f.addFault(FaultPartition, "3", 552, 580, 1)
		}, [][2]int{{551, 555}}, false},
		{"timeout during an outage", dropperKind, addOutage, [][2]int{{520, 555}}, false},
		{"failure on its own side", dropperKind, addPartition(0, offlineServer), [][2]int{{520, 555}}, true},
		{"failure that outlasts a partition", dropperKind, addPartition(offlineServer), [][2]int{{520, 565}}, true},
		{"failure that outlasts an outage", dropperKind, addOutage, [][2]int{{520, 565}}, true},
		{"failure before a partition", dropperKind, addPartition(offlineServer), [][2]int{{480, 555}}, true},
		{"timeout does not postpone the deadline", "wrong-bytes-readers", addPartition(offlineServer), [][2]int{{520, 555}}, true},
		{"one return after a loss", unclaimedReceiptKind, nil, [][2]int{{420, 430}, {510, fixtureSeconds}}, false},
		{"late second detection", unclaimedReceiptKind, nil, [][2]int{{420, 430}, {530, fixtureSeconds}}, true},
		{"no second detection", unclaimedReceiptKind, nil, [][2]int{{420, 430}}, true},
		{"second return", unclaimedReceiptKind, nil, [][2]int{{420, 430}, {450, 800}}, true},
		{"outsourcing detected within its deadline", outsourceKind, nil, [][2]int{{550, fixtureSeconds}}, false},
		{"outsourcing detected late", outsourceKind, nil, [][2]int{{570, fixtureSeconds}}, true},
		{"other cheat detected at that deadline", "wrong-bytes-readers", nil, [][2]int{{550, fixtureSeconds}}, true},
		{"return of a dropper after a loss", "drop-files-admit", nil, [][2]int{{420, 430}, {510, fixtureSeconds}}, true},
	} {
		f := newFixture()
		f.addFault(FaultCheat, test.kind, 400, fixtureSeconds, offlineServer)
		if test.addFault != nil {
			test.addFault(f)
		}
		for _, interval := range test.failures {
			f.setState(interval[0], interval[1], offlineServer, StateFailedAudit)
		}
		if report := checkFixture(t, f); slices.Contains(report.ListViolated(), PromiseCheats) != test.isViolated {
			t.Errorf("%s: expected isViolated=%v:\n%s", test.name, test.isViolated, report)
		}
	}
}

// The fixture has one other dropper, which is caught.
func TestATimeoutDoesNotCatchADropper(t *testing.T) {
	for failureEnd, expected := range map[int]int{555: 1, 565: 2} {
		f := newFixture()
		f.addFault(FaultCheat, "drop-files-silent", 400, fixtureSeconds, offlineServer)
		f.addFault(FaultPartition, "2", 500, 550, offlineServer)
		f.setState(520, failureEnd, offlineServer, StateFailedAudit)
		if actual := checkFixture(t, f).Verdicts[PromiseSampling].CaseCount; actual != expected {
			t.Errorf("failed audits until %d s: P6 has %d cases, expected %d", failureEnd, actual, expected)
		}
	}
}

func TestSignerMayReturnAfterALossButNotAfterAFalseReceipt(t *testing.T) {
	for cause, isViolated := range map[string]bool{"audit_loss": false, "false_receipt": true} {
		f := newFixture()
		f.addFault(FaultCheat, unclaimedReceiptKind, 400, fixtureSeconds, offlineServer)
		f.setFailure(420, 430, offlineServer, cause)
		f.setFailure(510, fixtureSeconds, offlineServer, "false_receipt")
		if report := checkFixture(t, f); slices.Contains(report.ListViolated(), PromiseCheats) != isViolated {
			t.Errorf("cause=%s: expected isViolated=%v:\n%s", cause, isViolated, report)
		}
	}
}

// In the fixture the two deadlines are 78 s and 120 s.
func TestOnlyMissingFilesJustifyTheLongerRecovery(t *testing.T) {
	for cause, isViolated := range map[string]bool{"audit_loss": false, "false_receipt": false, "open_challenge": true, "public_read": true} {
		f := newFixture()
		f.setState(400, 500, offlineServer, StateUnverified)
		f.setFailure(410, 420, offlineServer, cause)
		if report := checkFixture(t, f); slices.Contains(report.ListViolated(), ProgressVerified) != isViolated {
			t.Errorf("cause=%s: expected isViolated=%v:\n%s", cause, isViolated, report)
		}
	}
}

func TestEarlierPartitionExcusesOnlyATimeoutInTheNext(t *testing.T) {
	for cause, isViolated := range map[string]bool{"open_challenge": false, "public_read": false, "audit_loss": true, "false_progress": true, "false_receipt": true} {
		f := newFixture()
		f.addFault(FaultCheat, "drop-files-silent", 400, fixtureSeconds, offlineServer)
		f.addFault(FaultPartition, "2", 500, 550, offlineServer)
		f.addFault(FaultPartition, "3", 552, 580, 1)
		f.setFailure(551, 555, offlineServer, cause)
		if report := checkFixture(t, f); slices.Contains(report.ListViolated(), PromiseCheats) != isViolated {
			t.Errorf("cause=%s: expected isViolated=%v:\n%s", cause, isViolated, report)
		}
	}
}
