package dashboard

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/history"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	pathPrefix = "/mirror"
	// hostileText would add an element, end an attribute and run a command if it were not escaped.
	hostileText   = `"'><img src=x id=injected>$(id) #?&%41`
	hostilePath   = hostileText + "/" + hostileText
	excludedIndex = 1
)

// fixture is a dashboard over a real ledger, on a bad day: a cheat, an offline voter and a repair.
// Every name that another party chooses has an instance that is hostileText.
type fixture struct {
	http.Handler
	ledger   *ledgertest.Ledger
	status   protocol.StatusReport
	snapshot *audit.Snapshot
	// confirmLedger is Config.ConfirmLedger.
	confirmLedger func() error
	freshness     protocol.Freshness
	view          *history.View
}

func newFixture(t testing.TB, operatorCount, serverCount int) *fixture {
	archive := membershiptest.New(operatorCount, serverCount)
	f := &fixture{ledger: ledgertest.Open(t, archive), confirmLedger: func() error { return nil }}
	f.ledger.Publish(map[string][]byte{hostilePath: []byte("hostile"), "surveys/results.csv": []byte("a,b"), "withdrawn": nil})
	f.ledger.Retire(hostileText, "withdrawn")
	snapshot, archiveID := buildSnapshot(archive.Genesis), archive.Genesis.ArchiveID()
	f.snapshot, f.view = snapshot, buildView(snapshot, 1)
	f.status = protocol.StatusReport{
		Archive: "Open Climate Data " + hostileText, ArchiveID: archiveID, OperatorCount: operatorCount,
		Server:       protocol.ServerReport{Name: hostileText, Operator: hostileText, State: "verified"},
		EpochReport:  protocol.EpochReport{Epoch: 1204, Time: snapshot.Time.Add(-9 * time.Second), FileCount: 2_000_000, ByteCount: 3 << 40, SignerCount: 7, VoterCount: 9},
		ServerCounts: map[string]int{"verified": serverCount - 2, "unverified": 1, "excluded": 1},
		Consensus: protocol.ConsensusReport{VoterCount: 9, QuorumSize: 7, QuorumMargin: 1, MissingVoters: []protocol.ServerReport{
			{ID: snapshot.Servers[serverCount-1].Key, Name: hostileText, Operator: hostileText, State: "unverified", Reason: snapshot.Servers[serverCount-1].Reason},
		}},
		Repair: protocol.RepairReport{
			HolderTarget: 7, SafeHolderCount: 5, FilesByHolderCount: []int64{0, 0, 0, 0, 122, 14_000, 385_878, 1_600_000}, AtRiskFileCount: 122,
			Shards:      f.reportShards([]byte("hostile"), []byte("a,b")),
			RepairCount: 1, EstimatedFinish: snapshot.Time.Add(4 * time.Minute),
		},
	}
	signVote := func(headerHash signing.Hash) evidence.SignedVote {
		return signing.Sign(archive.ServerKeys[excludedIndex], archiveID, certificate.Vote{Type: certificate.Commit, Epoch: 9, HeaderHash: headerHash})
	}
	doubleVote := evidence.NewDoubleVote(archiveID, signVote(archiveID), signVote(f.ledger.Current().HeaderHash))
	routes := http.NewServeMux()
	if err := Register(routes, Config{
		Logger:    slog.New(slog.DiscardHandler),
		PublicURL: "https://www.example.org" + pathPrefix, Ledger: f.ledger.Ledger,
		Status: func() (protocol.StatusReport, error) {
			status := f.status
			status.Repair.Shards = status.Repair.Shards[:min(len(status.Repair.Shards), protocol.MaxReportedShardCount)]
			return status, nil
		},
		ConfirmLedger:  func(context.Context) error { return f.confirmLedger() },
		CheckFreshness: func(context.Context) protocol.Freshness { return f.freshness },
		RepairStatus:   func() protocol.RepairReport { return f.status.Repair },
		FetchHistory:   func() *history.View { return f.view },
		Snapshot:       func() *audit.Snapshot { return snapshot },
		Evidence:       func(signing.PublicKey) (evidence.Evidence, bool) { return doubleVote, true },
	}); err != nil {
		t.Fatal(err)
	}
	f.Handler = http.StripPrefix(pathPrefix, routes)
	return f
}

// reportShards reports the shard of each of contents as wholly at risk.
func (f *fixture) reportShards(contents ...[]byte) (shards []protocol.ShardReport) {
	for _, data := range contents {
		shard := content.Shard(content.DescribeBytes(data).ID, f.ledger.Genesis().Policy.ShardBits)
		if !slices.ContainsFunc(shards, func(other protocol.ShardReport) bool { return other.Shard == shard }) {
			shards = append(shards, protocol.ShardReport{Shard: shard, HolderCount: 4, FileCount: f.ledger.ShardSummary(shard).FileCount})
		}
	}
	return shards
}

// buildSnapshot gives each shard to 7 consecutive servers.
func buildSnapshot(genesis membership.Genesis) *audit.Snapshot {
	now := time.Now()
	members := &membership.Membership{Operators: slices.Clone(genesis.Members.Operators), Servers: slices.Clone(genesis.Members.Servers)}
	members.Operators[members.Servers[excludedIndex].OperatorIndex].Name, members.Servers[excludedIndex].Name, members.Servers[0].Name = hostileText, hostileText, hostileText
	shards := make([][]uint32, len(members.Servers))
	for shard := range genesis.Policy.ShardCount() {
		for offset := range 7 {
			index := (shard + offset) % len(shards)
			shards[index] = append(shards[index], uint32(shard))
		}
	}
	statuses := make([]*audit.ServerStatus, len(members.Servers))
	for index, server := range members.Servers {
		inventory := attestation.Inventory{Epoch: manifest.NewestEpoch, Shards: attestation.NewShardSet(shards[index]...)}
		statuses[index] = &audit.ServerStatus{
			Index: index, Key: server.Key, OperatorIndex: server.OperatorIndex, State: audit.Verified, Cause: audit.CausePassing,
			PublicURL: "http://" + hostileText, LastPassAt: now.Add(-12 * time.Second), PassCount: 7, AuditorCount: 7, Claimed: inventory, Audited: inventory,
		}
	}
	statuses[0].Repairs = []attestation.Repair{{Shard: 77, StartUnixMilli: now.Add(-time.Minute).UnixMilli(), StoredCount: 30, TotalCount: 122, RemainingBytes: 150 << 20}}
	excluded, offline := statuses[excludedIndex], statuses[len(statuses)-1]
	excluded.State, excluded.Cause, excluded.Reason = audit.Excluded, audit.CauseEvidence, "It signed a false statement."
	offline.State, offline.Cause, offline.PassCount, offline.LastPassAt = audit.Unverified, audit.CauseOffline, 0, now.Add(-time.Hour)
	offline.Reason, offline.Remedy = "It has sent no attestation for an hour.", "Start the server, and check that its peer port is reachable."
	excluded.Claimed, excluded.Audited, offline.Audited = attestation.Inventory{}, attestation.Inventory{}, attestation.Inventory{}
	return audit.NewSnapshot(now, members, genesis.Policy.ShardBits, statuses)
}

// publishDirectory adds the files large/000000 and following.
func (f *fixture) publishDirectory(fileCount int) {
	files := map[string][]byte{}
	for index := range fileCount {
		files[fmt.Sprintf("large/%06d", index)] = fmt.Append(nil, index)
	}
	f.ledger.Publish(files)
}

// fetchPage returns the body of target, which includes the path prefix.
func (f *fixture) fetchPage(t testing.TB, target string, expectedStatus int) string {
	t.Helper()
	response := httptest.NewRecorder()
	f.ServeHTTP(response, httptest.NewRequest(http.MethodGet, target, nil))
	if response.Code != expectedStatus {
		t.Fatalf("GET %s: status = %d, expected %d\n%s", target, response.Code, expectedStatus, response.Body)
	}
	return response.Body.String()
}
