package audit

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// fixture feeds a tracker the attestations of a mesh in which server 0 is the subject.
type fixture struct {
	*Tracker
	t          testing.TB
	archive    membershiptest.Archive
	now        time.Time
	statements []attestation.Statement
}

func newFixture(t testing.TB, operatorCount, serverCount int) *fixture {
	archive := membershiptest.New(operatorCount, serverCount)
	f := &fixture{Tracker: NewTracker(archive.Genesis.Members, archive.Genesis.Policy), t: t, archive: archive, now: time.Unix(1_800_000_100, 0)}
	for server := range serverCount {
		f.statements = append(f.statements, attestation.Statement{Epoch: 9, Inventory: attestation.Inventory{Epoch: 5, Shards: attestation.NewShardSet(0, 1)}})
		f.attest(server, func(*attestation.Statement) {})
	}
	f.Update(f.now)
	return f
}

func (f *fixture) sign(server int, edit func(*attestation.Statement)) attestation.Verified {
	statement := &f.statements[server]
	statement.Sequence, statement.UnixMilli = statement.Sequence+1, f.now.UnixMilli()
	edit(statement)
	verified, err := attestation.Sign(f.archive.ServerKeys[server], f.archive.ID, *statement)
	require.NoError(f.t, err)
	return verified
}

func (f *fixture) attest(server int, edit func(*attestation.Statement)) {
	f.ObserveAttestation(f.sign(server, edit), f.now)
}

func (f *fixture) listAuditors() []int {
	return NewRoster(f.members, f.policy, func(int) bool { return true }).AppendAuditors(nil, 0, ComputeWindow(f.policy, f.now))
}

// report makes servers attest outcome on the current inventory of server 0.
func (f *fixture) report(outcome attestation.Outcome, servers ...int) {
	inventory := f.statements[0].Inventory
	for _, server := range servers {
		f.attest(server, func(s *attestation.Statement) {
			s.Verdicts = []attestation.Verdict{{Outcome: outcome, Epoch: inventory.Epoch, Claim: inventory.Digest()}}
		})
	}
}

// advance lets time pass in steps of 10 s, while every server attests and keeps its verdicts' age.
func (f *fixture) advance(duration time.Duration) {
	for end := f.now.Add(duration); f.now.Before(end); f.Update(f.now) {
		f.now = f.now.Add(10 * time.Second)
		for server := range f.statements {
			f.attest(server, func(s *attestation.Statement) { s.Verdicts = nil })
		}
	}
}

func (f *fixture) checkCause(expected Cause) *ServerStatus {
	f.t.Helper()
	status := f.Update(f.now).Servers[0]
	if status.Cause != expected || status.Reason == "" || status.Remedy == "" {
		f.t.Fatalf("cause=%s reason=%q remedy=%q, expected %s with both", status.Cause, status.Reason, status.Remedy, expected)
	}
	return status
}

func (f *fixture) checkAudited(expected attestation.Inventory) {
	f.t.Helper()
	if actual := f.checkCause(CausePassing).Audited; actual.Epoch != expected.Epoch || !actual.HasSameClaim(&expected) {
		f.t.Fatalf("audited=%+v, expected %+v", actual, expected)
	}
}

func TestOnlyFreshPassesOfMostAssignedAuditorsVerify(t *testing.T) {
	f := newFixture(t, 12, 36)
	auditors := f.listAuditors()
	for server := range f.statements {
		if !slices.Contains(auditors[:4], server) {
			f.report(attestation.OutcomePass, server)
		}
	}
	f.checkCause(CauseAwaitingAudit)
	f.report(attestation.OutcomePass, auditors[0])
	f.checkCause(CausePassing)
	f.advance(80 * time.Second)
	f.checkCause(CausePassing)
	f.advance(10 * time.Second)
	f.checkCause(CauseAwaitingAudit)
	f.report(attestation.OutcomePass, auditors[:4]...)
	f.checkCause(CausePassing)
	f.report(attestation.OutcomePublicRead, auditors[0])
	f.checkCause(CauseAwaitingAudit)
	f.report(attestation.OutcomePublicRead, auditors[:3]...)
	f.checkCause(CausePublicRead)
}

func TestAccusationsAndSilenceNeverExclude(t *testing.T) {
	f := newFixture(t, 8, 8)
	for outcome, expected := range causeByOutcome {
		if outcome != 0 {
			f.report(outcome, f.listAuditors()...)
			if actual := f.checkCause(expected).State; actual != Unverified {
				t.Errorf("state=%s after %s, expected unverified", actual, outcome)
			}
		}
	}
	f.report(attestation.OutcomePass, f.listAuditors()...)
	f.now = f.now.Add(55 * time.Second)
	f.checkCause(CauseOffline)
	f.Exclude(f.archive.ServerKeys[0].Public())
	if status := f.checkCause(CauseEvidence); status.State != Excluded || len(f.snapshot.Claimants(content.ID{})) != 7 {
		t.Errorf("state=%s, expected excluded and no longer a claimant", status.State)
	}
}

func TestClaimCountsAsFarAsMostAuditorsSampledIt(t *testing.T) {
	f := newFixture(t, 8, 8)
	auditors, first := f.listAuditors(), f.statements[0].Inventory
	f.report(attestation.OutcomePass, auditors...)
	f.checkAudited(first)
	second := attestation.Inventory{Epoch: 7, Shards: attestation.NewShardSet(1, 2), Missing: []content.ID{{9}}}
	f.attest(0, func(s *attestation.Statement) { s.Inventory = second })
	f.checkAudited(first.Intersect(&second, f.policy.ShardBits))
	f.report(attestation.OutcomePass, auditors[:3]...)
	f.checkAudited(first.Intersect(&second, f.policy.ShardBits))
	f.report(attestation.OutcomePass, auditors[3])
	f.checkAudited(second)
	// A minority that names an old epoch or an unknown claim holds nothing back.
	for _, auditor := range auditors[4:] {
		f.attest(auditor, func(s *attestation.Statement) { s.Verdicts = []attestation.Verdict{{Outcome: attestation.OutcomePass}} })
	}
	f.checkAudited(second)
	f.attest(0, func(s *attestation.Statement) { s.Inventory.Missing = nil })
	f.checkAudited(second)
}

func TestPassesOnAnotherInventoryGiveNoCredit(t *testing.T) {
	f := newFixture(t, 8, 8)
	f.statements[0].Inventory.Shards = attestation.NewShardSet(7) // Shown to the auditors only.
	f.report(attestation.OutcomePass, f.listAuditors()...)
	f.checkAudited(attestation.Inventory{})
}

func TestTwoLiveIncarnationsAreToldFromRestarts(t *testing.T) {
	type step struct {
		incarnation      byte
		sequence, second int
	}
	for name, test := range map[string]struct {
		steps    []step
		expected Cause
	}{
		"restarts":                      {[]step{{1, 10, 0}, {2, 11, 5}, {3, 12, 10}, {4, 13, 15}, {5, 14, 20}, {5, 15, 25}}, CausePassing},
		"late last attestation":         {[]step{{1, 10, 0}, {2, 11, 9}, {1, 11, 5}, {2, 12, 20}, {1, 11, 5}, {1, 10, 0}}, CausePassing},
		"two attestations in transit":   {[]step{{1, 10, 0}, {2, 11, 9}, {1, 11, 4}, {1, 12, 5}, {2, 12, 10}, {2, 13, 11}}, CausePassing},
		"restart that lost its count":   {[]step{{1, 10, 0}, {2, 1, 5}, {2, 11, 10}, {2, 12, 20}}, CausePassing},
		"two restarts that lost counts": {[]step{{1, 10, 0}, {2, 10, 5}, {2, 11, 6}, {2, 12, 7}, {3, 11, 14}, {3, 12, 15}, {3, 13, 16}}, CausePassing},
		"replay of an earlier hour":     {[]step{{1, 90, 0}, {2, 5, -4000}, {3, 6, -3990}, {2, 7, -3980}, {4, 8, -3970}, {1, 91, 5}}, CausePassing},
		"interleaved":                   {[]step{{1, 10, 0}, {2, 11, 5}, {1, 12, 10}}, CauseDuplicate},
		"backdated":                     {[]step{{1, 10, 0}, {2, 11, 0}, {1, 12, 0}, {2, 13, 0}, {1, 14, 0}}, CauseDuplicate},
		"new incarnation for each peer": {[]step{{1, 10, 0}, {2, 10, 0}, {3, 10, 0}, {4, 10, 0}}, CauseDuplicate},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 8, 8)
			f.now = f.now.Add(time.Second)
			start := f.now
			f.advance(30 * time.Second)
			for _, step := range test.steps {
				f.attest(0, func(s *attestation.Statement) {
					s.Incarnation, s.Sequence = signing.Incarnation{step.incarnation}, uint64(step.sequence)
					s.UnixMilli = start.Add(time.Duration(30+step.second) * time.Second).UnixMilli()
				})
			}
			f.report(attestation.OutcomePass, f.listAuditors()...)
			f.checkCause(test.expected)
			f.statements[0].Incarnation, f.statements[0].Sequence = signing.Incarnation{9}, 100
			f.advance(90 * time.Second)
			f.report(attestation.OutcomePass, f.listAuditors()...)
			f.checkCause(CausePassing)
		})
	}
}

func TestLossAndConflictExpireAndTheirReplaysChangeNothing(t *testing.T) {
	f := newFixture(t, 8, 8)
	key, signedAt := f.archive.ServerKeys[0].Public(), f.now
	passAfter := func(duration time.Duration) {
		f.advance(duration)
		f.report(attestation.OutcomePass, f.listAuditors()...)
	}
	f.ObserveLoss(key, signedAt.Add(-time.Hour), f.now)
	passAfter(0)
	f.checkCause(CausePassing)
	f.ObserveLoss(key, signedAt, f.now)
	f.checkCause(CauseLoss)
	f.advance(60 * time.Second)
	f.checkCause(CauseLoss) // The earlier passes are still fresh, and void.
	f.ObserveLoss(key, signedAt, f.now)
	f.ObserveLoss(key, signedAt.Add(time.Second), f.now)
	passAfter(0)
	f.checkCause(CausePassing)

	f.ObserveConflict(key, 9, f.now)
	passAfter(80 * time.Second)
	f.checkCause(CauseVoteConflict)
	f.ObserveConflict(key, 9, f.now)
	passAfter(10 * time.Second)
	f.checkCause(CausePassing)
}

func TestSnapshotMatchesScanOfEveryServerAndIsImmutable(t *testing.T) {
	f, random := newFixture(t, 20, 150), rand.New(rand.NewPCG(1, 2))
	seen := map[*Snapshot][]int{}
	listClaimants := func(snapshot *Snapshot, shard uint32) (indexes []int) {
		for _, status := range snapshot.ShardClaimants(shard) {
			indexes = append(indexes, status.Index)
		}
		return indexes
	}
	for range 100 {
		before := f.Update(f.now)
		f.attest(random.IntN(150), func(s *attestation.Statement) {
			s.Inventory.Shards = attestation.NewShardSet(random.Uint32N(3), 60_000+uint32(s.Sequence))
		})
		snapshot := f.Update(f.now)
		if snapshot.Generation == before.Generation || f.Update(f.now).Generation != snapshot.Generation {
			t.Fatal("the generation must change exactly when a claim does")
		}
		for server, statement := range f.statements {
			if statement.Inventory.Shards.Contains(1) {
				seen[snapshot] = append(seen[snapshot], server)
			}
		}
	}
	for snapshot := range maps.Keys(seen) {
		if actual := listClaimants(snapshot, 1); !slices.Equal(actual, seen[snapshot]) {
			t.Fatalf("claimants=%v, expected %v", actual, seen[snapshot])
		}
	}
	if actual := CountOperators(f.snapshot.Servers); actual != 20 {
		t.Errorf("operatorCount=%d, expected 20", actual)
	}
}

func TestSlotsFollowEachChangeOfAvailability(t *testing.T) {
	f, random := newFixture(t, 20, 60), rand.New(rand.NewPCG(3, 4))
	for range 200 {
		f.now = f.now.Add(5 * time.Second)
		for range 12 {
			f.attest(random.IntN(60), func(*attestation.Statement) {})
		}
		f.Update(f.now)
		roster := NewRoster(f.members, f.policy, func(server int) bool { return f.records[server].isAvailable })
		for target := range f.records {
			var actual []int
			for _, s := range f.records[target].slots[:f.records[target].countCurrentSlots()] {
				actual = append(actual, s.auditor)
			}
			expected := roster.AppendAuditors(nil, target, ComputeWindow(f.policy, f.now))
			slices.Sort(actual)
			if !slices.Equal(actual, slices.Sorted(slices.Values(expected))) {
				t.Fatalf("target=%d has auditors %v, expected %v", target, actual, expected)
			}
		}
	}
}

func FuzzTrackerSurvivesAnyValidStatement(f *testing.F) {
	f.Add(signing.Encode(attestation.Statement{Sequence: 9, UnixMilli: 1_800_000_100_000, Verdicts: []attestation.Verdict{{Outcome: 1, AgeMillis: 1 << 31}, {Server: 1 << 31, Outcome: 2}}}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		statement, err := signing.Decode[attestation.Statement](payload)
		if err != nil || statement.Validate() != nil {
			return
		}
		f := newFixture(t, 4, 4)
		f.report(attestation.OutcomePass, 1, 2, 3)
		f.attest(1, func(s *attestation.Statement) { *s = statement })
		f.checkAudited(f.statements[0].Inventory)
	})
}

// newLargeFixture returns a verified mesh of 1,300 servers with 7 holders of each shard.
func newLargeFixture(b *testing.B) *fixture {
	f, random := newFixture(b, 150, 1300), rand.New(rand.NewPCG(1, 2))
	shards := make([][]uint32, 1300)
	for copyIndex := range uint32(7 << 14) {
		server := random.IntN(1300)
		shards[server] = append(shards[server], copyIndex/7)
	}
	f.policy.AuditorRotationInterval = 1 << 62 // These verdicts follow no rotation.
	roster := NewRoster(f.members, f.policy, func(int) bool { return true })
	for target := range f.statements {
		inventory := &f.statements[target].Inventory
		inventory.Shards = attestation.NewShardSet(shards[target]...)
		for _, auditor := range roster.AppendAuditors(nil, target, ComputeWindow(f.policy, f.now)) {
			f.statements[auditor].Verdicts = append(f.statements[auditor].Verdicts,
				attestation.Verdict{Server: uint32(target), Outcome: attestation.OutcomePass, Epoch: 5, Claim: inventory.Digest()})
		}
	}
	for server := range f.statements {
		f.attest(server, func(*attestation.Statement) {})
	}
	f.checkCause(CausePassing)
	return f
}

func BenchmarkHolders(b *testing.B) {
	snapshot, holderCount := newLargeFixture(b).snapshot, 0
	for b.Loop() {
		value := rand.Uint32()
		holderCount += len(snapshot.Holders(content.ID{byte(value), byte(value >> 8)}, 1))
	}
	b.ReportMetric(float64(holderCount)/float64(b.N), "holders/op")
}

// BenchmarkOneSecond is the tracker's work in one second of an idle mesh: 43 attestations and one update.
func BenchmarkOneSecond(b *testing.B) {
	for name, changesSlots := range map[string]bool{"steady": false, "auditor-change": true} {
		b.Run(name, func(b *testing.B) {
			f, next := newLargeFixture(b), 0
			batch := make([]attestation.Verified, 43)
			for b.Loop() {
				b.StopTimer()
				f.now = f.now.Add(time.Second)
				epoch := uint64(f.now.Unix() / 60)
				for index := range batch {
					next = (next + 1) % 1300
					batch[index] = f.sign(next, func(s *attestation.Statement) {
						s.Epoch, s.Inventory.Epoch, s.Verdicts = epoch, epoch, slices.Clone(s.Verdicts)
						for position := range s.Verdicts {
							s.Verdicts[position].Epoch = epoch
						}
					})
				}
				b.StartTimer()
				for _, verified := range batch {
					f.ObserveAttestation(verified, f.now)
				}
				if changesSlots {
					f.roster = nil
				}
				f.Update(f.now)
			}
			f.checkCause(CausePassing)
		})
	}
}

func TestExpiredPassesAreCountedOnlyWhileServerIsOffline(t *testing.T) {
	f := newFixture(t, 8, 8)
	auditors := f.listAuditors()
	f.report(attestation.OutcomePass, auditors...)
	requirePassCount := func(expected int) {
		t.Helper()
		f.Update(f.now)
		if actual := f.CountPasses(0); actual != expected {
			t.Fatalf("passCount=%d, expected %d", actual, expected)
		}
	}
	f.now = f.now.Add(f.policy.PassLifetime - time.Second)
	f.attest(0, func(*attestation.Statement) {})
	requirePassCount(len(auditors))
	f.now = f.now.Add(time.Second)
	requirePassCount(0)
	f.now = f.now.Add(computeOfflineAge(&f.policy))
	requirePassCount(len(auditors))
}

func TestEpochDeadlineStartsWhenMostAuditorsAttestTheEpoch(t *testing.T) {
	f := newFixture(t, 8, 8)
	auditors := f.listAuditors()
	f.report(attestation.OutcomePass, auditors...)
	f.checkCause(CausePassing)
	for _, auditor := range auditors {
		f.statements[auditor].Epoch++
	}
	// The passes are renewed for the same inventory, and server 0 does not attest.
	f.report(attestation.OutcomePass, auditors...)
	f.now = f.now.Add(f.policy.AttestationMinInterval)
	f.checkCause(CausePassing)
	f.advance(f.policy.PassLifetime)
	f.checkCause(CauseAwaitingAudit)
	f.advance(10 * time.Second)
	f.checkCause(CauseBehind)
}

func TestOperatorThatRotatesItsServersHasOneVerdict(t *testing.T) {
	f := newFixture(t, 4, 32)
	siblings := f.members.ActiveServers(f.members.Servers[f.listAuditors()[0]].OperatorIndex)
	f.report(attestation.OutcomeOpen, siblings...)
	for _, online := range siblings {
		for _, server := range siblings {
			f.attest(server, func(s *attestation.Statement) {
				if server != online {
					s.UnixMilli -= time.Minute.Milliseconds()
				}
			})
		}
		f.now = f.now.Add(time.Second)
		f.Update(f.now)
	}
	verdictCount := 0
	for range f.ListVerdicts(0) {
		verdictCount++
	}
	if verdictCount != 1 {
		t.Errorf("verdictCount=%d of one operator, expected 1", verdictCount)
	}
}
