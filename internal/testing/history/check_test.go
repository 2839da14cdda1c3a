package history

import (
	"slices"
	"testing"
)

func checkFixture(t *testing.T, f *fixture) *Report {
	t.Helper()
	report, err := Check([]Record{f.Record}, nil)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestCorrectHistoryExercisesAndKeepsEveryPromise(t *testing.T) {
	report := checkFixture(t, newFixture())
	if len(report.ListViolated())+len(report.ListUnexercised()) > 0 {
		t.Errorf("expected every promise to be kept:\n%s", report)
	}
	if expected := []CheatResult{{Server: "s7", Kind: "drop-files", Duration: 989_010, DetectionDelay: 10_010, LastState: "x"}}; !slices.Equal(report.Cheats, expected) {
		t.Errorf("Cheats = %+v, expected %+v", report.Cheats, expected)
	}
	for figure, expected := range map[string]Millis{FigureExclusion: 1010, FigureDropToRepair: 3000, FigureFaultToRepair: 58_010, FigureCatch: 10_010} {
		if actual := report.Figures[figure]; !slices.Equal(actual, []Millis{expected}) {
			t.Errorf("%s = %v, expected %d", figure, actual, expected)
		}
	}
}

// editPayload edits the event at the given second that getPayload selects.
func editPayload[T any](seconds int, getPayload func(*Event) *T, edit func(*T)) func(*fixture) {
	return func(f *fixture) {
		f.editEvents(seconds, seconds+1, func(event *Event) {
			if payload := getPayload(event); payload != nil {
				edit(payload)
			}
		})
	}
}

func getRead(event *Event) *Read         { return event.Read }
func getWrite(event *Event) *Write       { return event.Write }
func getEpoch(event *Event) *Epoch       { return event.Epoch }
func getStatus(event *Event) *Status     { return event.Status }
func getListing(event *Event) *Listing   { return event.Listing }
func getHolders(event *Event) *Holders   { return event.Holders }
func getEvidence(event *Event) *Evidence { return event.Evidence }

func delayRepair(from, delaySeconds int) func(*fixture) {
	return func(f *fixture) {
		f.editEvents(from, 166, func(event *Event) {
			if event.Holders != nil {
				event.Start, event.End = event.Start+Millis(delaySeconds)*second, event.End+Millis(delaySeconds)*second
			}
		})
	}
}

func delayExclusion(untilSeconds int) func(*fixture) {
	return func(f *fixture) { f.editStatus(0, untilSeconds, 3, func(status *Status) { status.ExcludedCount = 0 }) }
}

// addFlooder makes offlineServer a cheat from 400 s, which is unverified from one time up to another.
func addFlooder(from, to int) func(*fixture) {
	return func(f *fixture) {
		f.addFault(FaultCheat, "flood", 400, fixtureSeconds, offlineServer)
		f.setState(from, to, offlineServer, StateProtocolViolation)
	}
}

// addReadFromMinority cuts server 1 off before d/a is saved, and reads d/a from it.
func addReadFromMinority(outcome string) func(*fixture) {
	return func(f *fixture) {
		f.addFault(FaultPartition, "2", 22, 38, 1)
		f.editStatus(22, 38, 1, func(status *Status) { status.Epoch = computeEpoch(22) })
		f.addRead(35, "", "d/a", outcome, 0)
	}
}

// doctoredHistories each break exactly one promise.
var doctoredHistories = []struct {
	name, expected string
	edit           func(*fixture)
}{
	{"offline server excluded", PromiseEvidence, func(f *fixture) { f.setState(990, fixtureSeconds, offlineServer, StateExcluded) }},
	{"no evidence", PromiseEvidence, func(f *fixture) { f.deleteEvents(func(event Event) bool { return event.Evidence != nil }) }},
	{"invalid evidence", PromiseEvidence, editPayload(20, getEvidence, func(found *Evidence) { found.Error = "invalid" })},
	{"more exclusions than cheats", PromiseEvidence, func(f *fixture) { f.editStatus(990, 991, 4, func(status *Status) { status.ExcludedCount = 2 }) }},
	{"late exclusion on an unobserved server", PromiseExclusion, delayExclusion(82)},
	{"late exclusion on a server with a slow disk", PromiseExclusion, func(f *fixture) {
		f.addFault(FaultImpaired, "slow-disk", 5, 90, 3)
		delayExclusion(82)(f)
	}},
	{"evidence held and not applied", PromiseExclusion, func(f *fixture) { f.setState(20, 82, cheatServer, StateFailedAudit) }},
	{"offline server verified", PromiseOffline, func(f *fixture) { f.setState(100, 150, offlineServer, StateVerified) }},
	{"two roots", PromiseOneRoot, editPayload(500, getStatus, func(status *Status) { status.Root = "fork" })},
	{"other root for an old epoch", PromiseOneRoot, editPayload(31, getEpoch, func(epoch *Epoch) { epoch.Root = "fork" })},
	{"broken parent hash", PromiseOneRoot, editPayload(31, getEpoch, func(epoch *Epoch) { epoch.Parent = "fork" })},
	{"too few signers", PromiseNoQuorum, editPayload(31, getEpoch, func(epoch *Epoch) { epoch.SignerCount = 4 })},
	{"epochs without a quorum", PromiseNoQuorum, func(f *fixture) { f.editStatus(930, partitionEnd, 5, func(status *Status) { status.Epoch += 2 }) }},
	{"saved file not listed", PromiseSaved, editPayload(90, getListing, func(listing *Listing) { delete(listing.Digests, "a") })},
	{"retired file listed", PromiseSaved, editPayload(90, getListing, func(listing *Listing) { listing.Digests["b"] = computeVersionDigest("d/b", 2) })},
	{"unpublished file listed", PromiseSaved, editPayload(90, getListing, func(listing *Listing) { listing.Digests["c"] = "00" })},
	{"saved file reported as retired", PromiseSaved, func(f *fixture) { f.addRead(400, "", "d/a", OutcomeRetired, 0) }},
	{"wrong save certificate", PromiseSaved, editPayload(50, getWrite, func(write *Write) { write.CertifiedDigest = "invalid" })},
	{"saved bytes lost", PromiseDurable, func(f *fixture) {
		f.addEvent(fixtureSeconds+1, Event{Read: &Read{Client: "0", Path: "d/a", Outcome: OutcomeError, IsFinal: true}})
	}},
	{"honest server failed for its conduct", PromiseConduct, func(f *fixture) { f.setState(500, 502, 4, StateProtocolViolation) }},
	{"cheat never detected", PromiseCheats, addFlooder(0, 0)},
	{"cheat detected late", PromiseCheats, addFlooder(540, fixtureSeconds)},
	{"cheat verified again", PromiseCheats, addFlooder(410, fixtureSeconds-17)},
	{"file-dropping cheat verified again", PromiseCheats, func(f *fixture) {
		f.addFault(FaultCheat, "drop-files-silent", 400, fixtureSeconds, offlineServer)
		f.setState(420, 800, offlineServer, StateFailedAudit)
	}},
	{"false repairer verified during its penalty", PromiseCheats, func(f *fixture) {
		f.Header.Acceleration = 2
		f.addFault(FaultCheat, "false-repair", 400, fixtureSeconds, offlineServer)
		f.setState(450, 600, offlineServer, StateFailedAudit)
	}},
	{"late repair", PromiseRepairStart, delayRepair(158, 119)},
	{"wrong bytes", PromiseRightBytes, editPayload(40, getRead, func(read *Read) { read.Digest = "00" })},
	{"shifted range", PromiseRightBytes, editPayload(40, getRead, func(read *Read) {
		read.Offset, read.Length, read.ByteCount, read.Digest = 1, 10, 10, ComputeDigest(GenerateContent("d/a", 1, 10))
	})},
	{"truncated success", PromiseRightBytes, editPayload(40, getRead, func(read *Read) { read.ByteCount, read.Digest = 10, ComputeDigest(GenerateContent("d/a", 1, 10)) })},
	{"other version for a hash", PromiseRightBytes, editPayload(60, getRead, func(read *Read) { read.Hash, read.Version = "sha256", 1 })},
	{"wrong bytes before an error", PromiseRightBytes, func(f *fixture) {
		f.addEvent(910, Event{Read: &Read{Server: 1, Path: "d/a", Outcome: OutcomeError, ByteCount: 10, Digest: "00"}})
	}},
	{"dropped files never caught", PromiseSampling, func(f *fixture) {
		f.addFault(FaultCheat, "drop-files-silent", 200, fixtureSeconds, offlineServer)
	}},
	{"two copies of one operator", PromiseHolderCredit, editPayload(40, getHolders, func(holders *Holders) { holders.Servers, holders.Count = append(holders.Servers, 1), 5 })},
	{"second copy on a rotated key", PromiseHolderCredit, editPayload(40, getHolders, func(holders *Holders) { holders.UnlistedOperators, holders.Count = []string{"o2"}, 5 })},
	{"excluded holder", PromiseHolderCredit, editPayload(165, getHolders, func(holders *Holders) { holders.Servers[3] = cheatServer })},
	{"404 after publish", PromiseReadAfterSave, func(f *fixture) { f.addRead(31, "", "d/a", OutcomeNotFound, 0) }},
	{"not found by a new client", PromiseReadAfterSave, func(f *fixture) {
		f.addEvent(31, Event{Read: &Read{Client: "new", Path: "d/a", Outcome: OutcomeNotFound}})
	}},
	{"bytes after retire", PromiseRetirement, func(f *fixture) { f.addRead(72, "", "d/b", OutcomeOK, 2) }},
	{"bytes after replace", PromiseRetirement, func(f *fixture) { f.addRead(52, "0", "d/b", OutcomeOK, 1) }},
	{"server returns to an older epoch", PromiseNoOlderEpoch, func(f *fixture) { f.editStatus(301, 302, offlineServer, func(status *Status) { status.Epoch = 2 }) }},
	{"client returns to an older epoch", PromiseNoOlderEpoch, editPayload(60, getRead, func(read *Read) { read.EpochAfter-- })},
	{"old version reported as retired", PromiseOldVersions, editPayload(44, getRead, func(read *Read) { read.Outcome, read.ByteCount = OutcomeRetired, 0 })},
	{"old version not found", PromiseReadAfterSave, editPayload(44, getRead, func(read *Read) { read.Outcome, read.ByteCount = OutcomeNotFound, 0 })},
	{"other version for an epoch", PromiseRightBytes, editPayload(60, getRead, func(read *Read) { read.Epoch, read.Version = 4, 1 })},
	{"old version after all are retired", PromiseRetirement, func(f *fixture) {
		f.addEvent(43, Event{Write: &Write{Path: "e/deleted", Version: 3, IsRetirement: true, RetiresAll: true, Epoch: 5}})
	}},
	{"410 for a deleted path", PromiseDeletion, editPayload(43, getRead, func(read *Read) { read.Outcome = OutcomeRetired })},
	{"bytes of a deleted path", PromiseRetirement, func(f *fixture) { f.addRead(45, "", "e/deleted", OutcomeOK, 1) }},
	{"404 from a server that is cut off", PromiseNoFalseMiss, addReadFromMinority(OutcomeNotFound)},
	{"cached piece after retire", PromiseCaches, func(f *fixture) { f.addEvent(72, Event{Piece: &Piece{Server: 5, Path: "d/b", ByteCount: 1}}) }},
	{"redirect to an unverified server", PromiseRedirects, func(f *fixture) { f.addEvent(168, Event{Redirect: &Redirect{Server: offlineServer}}) }},
	{"redirect to an excluded server", PromiseRedirects, func(f *fixture) { f.addEvent(82, Event{Redirect: &Redirect{Server: cheatServer}}) }},
	{"redirect to no member", PromiseRedirects, func(f *fixture) { f.addEvent(82, Event{Redirect: &Redirect{Server: -1}}) }},
	{"overloaded server unverified", PromiseOverload, func(f *fixture) { f.setState(overloadStart+20, overloadStart+21, 4, StateFailedAudit) }},
	{"repair during an overload", PromiseOverload, func(f *fixture) {
		f.addEvent(overloadStart+20, Event{Holders: &Holders{Subject: "e/full", Count: 7, ClaimedCount: 8}})
	}},
	{"stalled epochs", ProgressEpochs, func(f *fixture) {
		f.editStatus(400, 540, -1, func(status *Status) { status.Epoch = computeEpoch(400) })
	}},
	{"publish of replaced bytes is unchanged", PromiseTrueSuccess, addSharedOperation(440, SharedOperation{Kind: SharedPublish, Digest: "old", Epoch: 41})},
	{"republished path is absent", PromiseTrueAbsence, addSharedOperation(421, SharedOperation{Kind: SharedPlainRead})},
	{"retired version is unmarked", PromiseCurrentOrMarked, addSharedOperation(411, SharedOperation{Kind: SharedRead, Digest: "old"})},
	{"stalled write", ProgressWrites, func(f *fixture) {
		f.Events = append(f.Events, Event{Start: toMillis(400), End: toMillis(530), Write: &Write{Path: "d/c", Version: 1}})
	}},
	{"failed read", ProgressReads, func(f *fixture) { f.addRead(400, "", "d/a", OutcomeError, 0) }},
	{"failed library read without a quorum", ProgressReads, func(f *fixture) { f.addRead(930, "0", "d/a", OutcomeError, 0) }},
	{"unfinished repair", ProgressRepairs, delayRepair(165, 200)},
	{"honest server stays unverified", ProgressVerified, func(f *fixture) { f.setState(300, 500, offlineServer, StateUnverified) }},
}

func TestDoctoredHistoryBreaksItsPromise(t *testing.T) {
	uncovered := slices.Clone(promiseNames)
	for _, test := range doctoredHistories {
		uncovered = slices.DeleteFunc(uncovered, func(name string) bool { return name == test.expected })
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			f := newFixture()
			test.edit(f)
			if report := checkFixture(t, f); !slices.Equal(report.ListViolated(), []string{test.expected}) {
				t.Errorf("expected a violation of only %q:\n%s", test.expected, report)
			}
		})
	}
	if len(uncovered) > 0 {
		t.Errorf("no doctored history breaks %q", uncovered)
	}
}

// With no declared fault except the cheat and the overload, reachability comes from the answers alone.
func TestExternalFaultsAreDerivedFromTheRecord(t *testing.T) {
	checkExternal := func(edit func(*fixture)) *Report {
		f := newFixture()
		f.Header.HasExternalFaults = true
		f.deleteEvents(func(event Event) bool {
			return event.Fault != nil && event.Fault.Kind != FaultCheat && event.Fault.Kind != FaultOverload
		})
		edit(f)
		return checkFixture(t, f)
	}
	if report := checkExternal(func(f *fixture) {
		f.editStatus(15, 200, 3, func(status *Status) { status.Epoch, status.ExcludedCount = 2, 0 })
		f.addEvent(31, Event{Read: &Read{Server: 3, Path: "d/a", Outcome: OutcomeNotFound}})
		f.addEvent(400, Event{Read: &Read{Server: 1, Path: "d/a", Outcome: OutcomeError, Error: "connect: connection refused"}})
	}); len(report.ListViolated()) > 0 {
		t.Errorf("a server that is cut off or restarts broke a promise:\n%s", report)
	}
	for _, test := range doctoredHistories {
		// Only a declared fault proves a quorum loss, and a stall leaves reachability unknown.
		if test.name != "epochs without a quorum" {
			if report := checkExternal(test.edit); !slices.Contains(report.ListViolated(), test.expected) {
				t.Errorf("%s: expected a violation of %q:\n%s", test.name, test.expected, report)
			}
		}
	}
}

func TestKeyThatAnswersAtAnotherURLIsNotOffline(t *testing.T) {
	for lastAnswerSeconds, isViolated := range map[int]bool{300: false, 270: false, 200: true} {
		f := newFixture()
		f.setState(100, 305, offlineServer, StateVerified)
		f.editEvents(100, lastAnswerSeconds, func(event *Event) {
			if event.View != nil {
				event.View.Relocated = []int{offlineServer}
			}
		})
		if report := checkFixture(t, f); slices.Contains(report.ListViolated(), PromiseOffline) != isViolated {
			t.Errorf("lastAnswerSeconds=%d: expected isViolated=%t:\n%s", lastAnswerSeconds, isViolated, report)
		}
	}
}

func TestPermittedBehaviorIsAccepted(t *testing.T) {
	for name, edit := range map[string]func(*fixture){
		"exclusion just within its deadline": delayExclusion(80),
		"repair just within its deadline":    delayRepair(158, 116),
		"503 from a server that is cut off":  addReadFromMinority(OutcomeError),
		"server that is down during an overload": func(f *fixture) {
			f.addFault(FaultDown, "", overloadStart+10, overloadStart+20, 4)
			f.setState(overloadStart+15, overloadStart+25, 4, StateUnverified)
		},
		"late exclusion in a partition": func(f *fixture) {
			delayExclusion(150)(f)
			f.addFault(FaultPartition, "2", 15, 100, 3)
		},
		"holder of a newly admitted operator":     editPayload(40, getHolders, func(holders *Holders) { holders.UnlistedOperators, holders.Count = []string{"new"}, 5 }),
		"cheat detected within its deadline":      addFlooder(520, fixtureSeconds),
		"cheat verified in under 3% of the views": addFlooder(410, fixtureSeconds-15),
		"old version during a write":              func(f *fixture) { f.addRead(50, "", "d/b", OutcomeOK, 1) },
		"wrong bytes from a cheat":                editPayload(40, getRead, func(read *Read) { read.Server, read.Digest = cheatServer, "00" }),
		"unacknowledged write takes effect": func(f *fixture) {
			f.addEvent(400, Event{Write: &Write{Path: "d/a", Version: 2, Size: fixtureSize}})
			f.addRead(410, "", "d/a", OutcomeOK, 1)
			f.addRead(420, "", "d/a", OutcomeOK, 2)
		},
	} {
		f := newFixture()
		edit(f)
		if report := checkFixture(t, f); len(report.ListViolated()) > 0 {
			t.Errorf("%s: expected no violation:\n%s", name, report)
		}
	}
}

func TestRecordsAreCheckedTogether(t *testing.T) {
	first, other := newFixture(), &fixture{Record{Header: newFixture().Header}}
	other.addEvent(40, Event{Epoch: &Epoch{Server: -1, Number: 2, Root: "fork"}})
	if report, err := Check([]Record{first.Record, other.Record}, nil); err != nil || !slices.Equal(report.ListViolated(), []string{PromiseOneRoot}) {
		t.Errorf("error = %v, expected a violation of %q:\n%s", err, PromiseOneRoot, report)
	}
	other.Header.ArchiveID = "other"
	if _, err := Check([]Record{first.Record, other.Record}, nil); err == nil {
		t.Error("records of two archives were accepted")
	}
}
