package repairer

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// drainFixture is server 0 of a mesh in which every server votes and is an audited holder of shard 0.
type drainFixture struct {
	*Service
	now     time.Time
	servers []audit.ServerStatus
}

func newDrainFixture(operatorCount int) *drainFixture {
	genesis := membershiptest.New(operatorCount, operatorCount).Genesis
	f := &drainFixture{now: time.Unix(1e9, 0)}
	inventory := attestation.Inventory{Shards: attestation.NewShardSet(0)}
	for index, server := range genesis.Members.Servers {
		f.servers = append(f.servers, audit.ServerStatus{
			Index: index, Key: server.Key, OperatorIndex: index, State: audit.Verified, AttestedAt: f.now, Claimed: inventory, Audited: inventory,
		})
	}
	f.Service = &Service{config: Config{Ledger: uniformLedger{}, Server: f.servers[0].Key, Policy: genesis.Policy, Now: func() time.Time { return f.now }, Snapshot: func() *audit.Snapshot {
		var servers []*audit.ServerStatus
		for _, server := range f.servers {
			servers = append(servers, &server)
		}
		return audit.NewSnapshot(f.now, genesis.Members, genesis.Policy.ShardBits, servers)
	}}}
	f.RecordDrainStart()
	return f
}

func (f *drainFixture) attestAfter(delay time.Duration, indexes ...int) {
	f.now = f.now.Add(delay)
	for _, index := range indexes {
		f.servers[index].AttestedAt = f.now
	}
}

func (f *drainFixture) requireHeld(t *testing.T, expected bool, description string) {
	t.Helper()
	if actual := f.CheckDrain().IsHeldElsewhere(content.ID{}, 0); actual != expected {
		t.Errorf("%s: IsHeldElsewhere = %v, expected %v", description, actual, expected)
	}
}

func TestDrainReliesOnlyOnLaterAttestations(t *testing.T) {
	f := newDrainFixture(3)
	f.requireHeld(t, false, "attestations from before the drain")
	f.attestAfter(time.Second, 1, 2)
	f.requireHeld(t, false, "attestations within the tolerance of the clocks")
	f.attestAfter(30*time.Second, 1)
	f.requireHeld(t, false, "one holder has stopped")
	f.attestAfter(0, 2)
	f.requireHeld(t, true, "both holders have attested")

	f.servers[2].AttestedAt = f.now.Add(time.Minute)
	f.RecordDrainStart()
	f.attestAfter(30*time.Second, 1)
	f.requireHeld(t, false, "an earlier attestation of a clock that is ahead")

	f.servers[1].Draining, f.servers[2].Draining = true, true
	f.attestAfter(time.Minute, 1, 2)
	f.requireHeld(t, false, "every other holder drains")
}

func TestDrainCountsTheQuorumWithoutThisServer(t *testing.T) {
	requireCheck := func(f *drainFixture, missingVoterCount int, isVoteRequired bool) {
		t.Helper()
		if actual := f.CheckDrain(); actual.MissingVoterCount != missingVoterCount || actual.IsVoteRequired != isVoteRequired {
			t.Errorf("check = %+v, expected missingVoterCount=%d isVoteRequired=%v", actual, missingVoterCount, isVoteRequired)
		}
	}
	f := newDrainFixture(3)
	f.attestAfter(time.Minute, 1, 2)
	requireCheck(f, 1, true)

	f = newDrainFixture(4)
	f.attestAfter(time.Minute, 1, 2)
	requireCheck(f, 1, false)
	f.attestAfter(0, 3)
	requireCheck(f, 0, false)
	f.servers[3].Draining = true
	requireCheck(f, 1, false)
}

func TestDrainCountsTheReceiptsWithoutThisServer(t *testing.T) {
	requireCheck := func(f *drainFixture, lacksReceipts, isReceiptRequired bool) {
		t.Helper()
		if actual := f.CheckDrain(); actual.LacksReceipts != lacksReceipts || actual.IsReceiptRequired != isReceiptRequired {
			t.Errorf("check = %+v, expected lacksReceipts=%v isReceiptRequired=%v", actual, lacksReceipts, isReceiptRequired)
		}
	}
	f := newDrainFixture(3)
	f.attestAfter(time.Minute, 1, 2)
	requireCheck(f, true, true)

	f = newDrainFixture(4)
	f.attestAfter(time.Minute, 1, 2)
	requireCheck(f, true, false)
	f.attestAfter(0, 3)
	requireCheck(f, false, false)
	f.servers[3].Draining = true
	requireCheck(f, true, false)
	f.servers[3].Draining, f.servers[3].Full = false, true
	requireCheck(f, true, false)
}

func TestDrainOmitsVoterWithDiskFailure(t *testing.T) {
	f := newDrainFixture(4)
	f.attestAfter(time.Minute, 1, 2, 3)
	f.config.HasDiskFailure = func(voter signing.PublicKey) bool { return voter == f.servers[3].Key }
	if actual := f.CheckDrain().MissingVoterCount; actual != 1 {
		t.Errorf("missingVoterCount=%d, expected 1", actual)
	}
}

// Every shard has 4 MiB. Each holder could send any one of the three that it shares with the draining server.
func TestCappedHolderCountsForMoreThanItCanSend(t *testing.T) {
	f := newDrainFixture(4)
	for index := range f.servers {
		f.servers[index].Claimed.Shards = attestation.NewShardSet(0, 1, 2)
		f.servers[index].Budget = attestation.Budget{IsCapped: true, RemainingBytes: 5 << 20}
	}
	f.attestAfter(time.Minute, 1, 2, 3)
	f.requireHeld(t, false, "no holder can send every shared shard")
	if actual := f.CheckDrain().CappedServerCount; actual != 3 {
		t.Errorf("cappedServerCount=%d, expected 3", actual)
	}
	f.servers[2].Budget.RemainingBytes = 12 << 20
	f.requireHeld(t, true, "one holder can, and no other can provide a copy")
}

func TestDrainNamesTheDelayOfAnAbsentServer(t *testing.T) {
	f := newDrainFixture(5)
	absent := &f.servers[4]
	absent.State, absent.AttestedAt, absent.Audited = audit.Unverified, time.Time{}, attestation.Inventory{}
	absent.UnverifiedSince, absent.PriorUnverified = f.now, 20*time.Minute
	f.servers[0].Draining = true
	f.attestAfter(time.Minute, 1, 2, 3)
	if check := f.CheckDrain(); check.AbsentServerCount != 1 || check.AbsenceDelay != 9*time.Minute {
		t.Errorf("absentServerCount=%d absenceDelay=%v, expected 1 and 9m", check.AbsentServerCount, check.AbsenceDelay)
	}
	f.requireHeld(t, false, "the absent server may return")
	f.attestAfter(9*time.Minute, 1, 2, 3)
	f.requireHeld(t, true, "the delay has passed, in two processes")
}

func TestDrainWaitsWhileTheServerIsAWitness(t *testing.T) {
	f := newDrainFixture(4)
	f.attestAfter(time.Minute, 1, 2, 3)
	f.config.Snapshot().Members.Witnesses = []signing.PublicKey{f.config.Server}
	if actual := f.CheckDrain().MissingVoterCount; actual != 1 {
		t.Errorf("missingVoterCount=%d, expected 1", actual)
	}
}
