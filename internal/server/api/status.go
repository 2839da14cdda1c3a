package api

import (
	"net/http"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/voter"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

// pathsPerShard is the number of paths that the status names for each shard at risk.
const pathsPerShard = 5

// VoterStatus is this server's part in certifying the next epoch.
type VoterStatus = voter.Status

func (h *Handler) getStatus(*http.Request) (any, error) { return h.BuildStatus() }

// BuildStatus returns the answer of /v1/status.
func (h *Handler) BuildStatus() (protocol.StatusReport, error) {
	state, snapshot := h.config.Ledger.Current(), h.config.Snapshot()
	epoch, err := h.describeEpoch(state, state.Certificate)
	if err != nil {
		return protocol.StatusReport{}, err
	}
	report := protocol.StatusReport{
		Archive: h.config.Ledger.Genesis().Name, ArchiveID: h.config.Ledger.ArchiveID(), EpochReport: epoch,
		Server: protocol.ServerReport{ID: h.config.ServerKey, PublicURL: h.config.PublicURL}, Consensus: h.describeConsensus(state, snapshot),
		ServerCounts:  map[string]int{},
		OperatorCount: state.Members.StoringOperatorCount(), Repair: h.config.RepairStatus(),
	}
	report.SupersededFileCount, report.SupersededByteCount = h.config.Ledger.MeasureSuperseded()
	if epoch.Epoch > 0 {
		report.AgeSeconds = max(0, h.config.Gossip.Now().Sub(epoch.Time).Seconds())
	}
	if own := snapshot.Find(h.config.ServerKey); own != nil {
		report.Server = audit.DescribeServers(snapshot, own)[0]
	}
	for _, state := range audit.ListStates() {
		report.ServerCounts[string(state)] = 0
	}
	for _, status := range snapshot.Servers {
		report.ServerCounts[string(status.State)]++
	}
	report.Repair.Shards, err = h.addPaths(report.Repair.Shards)
	return report, err
}

// describeConsensus counts a voter as missing if it is silent in a stall, offline or excluded.
// One that only fails its audits still votes.
func (h *Handler) describeConsensus(state *ledger.State, snapshot *audit.Snapshot) protocol.ConsensusReport {
	status := h.config.VoterStatus()
	var missing []*audit.ServerStatus
	for _, key := range state.Voters {
		server := snapshot.Find(key)
		if server == nil {
			continue
		}
		isSilent := status.IsStalled && slices.Contains(status.MissingVoters, key)
		if isSilent || server.State == audit.Excluded || server.Cause == audit.CauseOffline || server.Cause == audit.CauseNeverAttested {
			missing = append(missing, server)
		}
	}
	return protocol.ConsensusReport{
		Phase: string(status.Phase), Round: status.Round, IsStalled: status.IsStalled, Explanation: status.Explanation,
		PendingChangeCount: status.PendingCount, VoterCount: len(state.Voters), QuorumSize: state.Voters.QuorumSize(),
		QuorumMargin: len(state.Voters) - len(missing) - state.Voters.QuorumSize(), MissingVoters: audit.DescribeServers(snapshot, missing...),
	}
}

// addPaths returns a copy of the first shards with some of their live paths.
func (h *Handler) addPaths(shards []protocol.ShardReport) ([]protocol.ShardReport, error) {
	shards = append([]protocol.ShardReport{}, shards[:min(len(shards), protocol.MaxReportedShardCount)]...)
	for index := range shards {
		paths := []string{}
		err := h.config.Ledger.ScanShard(shards[index].Shard, func(record ledger.ObjectRecord) bool {
			if record.IsLive() {
				paths = append(paths, record.Path)
			}
			return len(paths) < pathsPerShard
		})
		if err != nil {
			return nil, err
		}
		shards[index].Paths = paths
	}
	return shards, nil
}
