package repairer

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/blocklist"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/repair"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// surplusHoldings stores shards 1 and 2.
type surplusHoldings struct {
	Holdings
	assigned attestation.ShardSet
}

func (h *surplusHoldings) SetAssignedShards(assigned attestation.ShardSet) { h.assigned = assigned }

func (h *surplusHoldings) SurplusShards() []uint32 {
	return slices.Collect(attestation.NewShardSet(1, 2).Subtract(h.assigned).All())
}

func TestSurplusCopyIsAssignedWhileItsShardIsAtRisk(t *testing.T) {
	holdings, state := &surplusHoldings{}, &pollState{}
	s := &Service{config: Config{Holdings: holdings}}
	s.metrics = newMetrics(nil, s)
	atRisk, stored := attestation.NewShardSet(2, 3), attestation.NewShardSet(2)
	for index, step := range []struct{ atRisk, expected attestation.ShardSet }{{}, {atRisk, stored}, {atRisk, stored}, {}} {
		s.assignShards(repair.Plan{AtRisk: step.atRisk}, state)
		if holdings.assigned != step.expected {
			t.Errorf("step %d: assigned=%v, expected %v", index, slices.Collect(holdings.assigned.All()), slices.Collect(step.expected.All()))
		}
	}
}

// knownObjects is a ledger that has every object.
type knownObjects struct{ Ledger }

func (knownObjects) LookupID(content.ID) (ledger.ObjectRecord, bool, error) {
	return ledger.ObjectRecord{}, true, nil
}

func TestNothingIsEvictedUntilHoldersCanReportTheirLinks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var snapshot *audit.Snapshot
		s := &Service{config: Config{Ledger: knownObjects{}, Now: time.Now, Snapshot: func() *audit.Snapshot { return snapshot }}}
		isReleasable := func(archive membershiptest.Archive) bool {
			members, inventory := archive.Genesis.Members, attestation.Inventory{Shards: attestation.NewShardSet(0)}
			s.config.Policy = archive.Genesis.Policy
			s.config.Server = members.Servers[placement.New(members, s.config.Policy.ShardBits).Rank(0)[7]].Key
			var servers []*audit.ServerStatus
			for index := range members.Servers {
				servers = append(servers, &audit.ServerStatus{Index: index, OperatorIndex: index, State: audit.Verified, Claimed: inventory, Audited: inventory})
			}
			snapshot = audit.NewSnapshot(time.Now(), members, s.config.Policy.ShardBits, servers)
			return s.isReleasable(content.ID{})
		}
		if !isReleasable(membershiptest.New(8, 8)) {
			t.Error("not releasable by a current snapshot")
		}
		time.Sleep(time.Hour)
		if s.isReleasable(content.ID{}) {
			t.Error("releasable by a snapshot from before a pause")
		}
	})
}

func TestDamagedCopyIsSentOnlyWhileItIsLiveAndNotBlocked(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 20)
	objects := f.publish(40)
	index := slices.IndexFunc(objects, func(object content.Object) bool { return f.getRank(f.getShard(object), 0) >= 7 })
	object := objects[index]
	expected := bytes.Repeat([]byte{1}, int(object.Size))
	path := filepath.Join(f.dataDirectory, "quarantine", object.ID.String()[:2], object.ID.String())
	if os.MkdirAll(filepath.Dir(path), 0o755) != nil || os.WriteFile(path, expected, 0o644) != nil {
		t.Fatalf("cannot write %s", path)
	}
	isSent := func(blockedEntries ...string) bool {
		blocked, err := blocklist.Parse(blockedEntries)
		require.NoError(t, err)
		f.SetBlocked(blocked)
		actual, _ := f.HandleReadDamaged(t.Context(), f.config.Server, object.ID[:])
		return bytes.Equal(actual, expected)
	}
	record, _, _ := f.ledger.LookupID(object.ID)
	isLiveSent, isBlockedSent := isSent(), isSent(record.Path)
	f.ledger.Retire("test", record.Path)
	if isRetiredSent := isSent(); !isLiveSent || isBlockedSent || isRetiredSent {
		t.Errorf("sent: live=%v blocked=%v retired=%v, expected only the live copy", isLiveSent, isBlockedSent, isRetiredSent)
	}
}
