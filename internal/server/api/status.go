package api

import (
	"net/http"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/voter"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/repair"
)

const (
	// pathsPerShard is the number of paths that the status names for each shard at risk.
	pathsPerShard = 5
	// maxScannedObjectCount bounds the search for them in one shard.
	maxScannedObjectCount = 1024
)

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
	report.Repair.Health = report.Repair.ClassifyHealth()
	report.Repair.Shards, err = h.addPaths(snapshot, report.Repair)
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
	missingVoters := audit.DescribeServers(snapshot, missing...)
	for index, server := range missing {
		if server.State == audit.Verified {
			missingVoters[index].Reason = "It does not answer in this epoch."
		}
	}
	return protocol.ConsensusReport{
		Phase: string(status.Phase), Round: status.Round, IsStalled: status.IsStalled, Explanation: status.Explanation,
		PendingChangeCount: status.PendingCount, VoterCount: len(state.Voters), QuorumSize: state.Voters.QuorumSize(),
		QuorumMargin: len(state.Voters) - len(missing) - state.Voters.QuorumSize(), MissingVoters: missingVoters,
	}
}

// shardPaths holds the paths that the last status named for each shard that is at risk as a whole, under manifestRoot.
type shardPaths struct {
	manifestRoot signing.Hash
	paths        map[uint32][]string
}

// addPaths returns a copy of the first shards of report, with some of their paths at risk.
func (h *Handler) addPaths(snapshot *audit.Snapshot, report protocol.RepairReport) ([]protocol.ShardReport, error) {
	shards := append([]protocol.ShardReport{}, report.Shards[:min(len(report.Shards), protocol.MaxReportedShardCount)]...)
	previous, current := h.shardPaths.Load(), &shardPaths{h.config.Ledger.Current().Header.ManifestRoot, map[uint32][]string{}}
	if previous == nil || previous.manifestRoot != current.manifestRoot {
		previous = current
	}
	for index, shard := range shards {
		paths, scannedCount := []string{}, 0
		isWholeShard := shard.FileCount >= h.config.Ledger.ShardSummary(shard.Shard).FileCount
		if known, isKnown := previous.paths[shard.Shard]; isKnown && isWholeShard {
			shards[index].Paths, current.paths[shard.Shard] = known, known
			continue
		}
		isAtRisk := func(record ledger.ObjectRecord) bool {
			return isWholeShard || repair.CountFileHolders(snapshot, record.Object.ID, record.AddedEpoch, report.SafeHolderCount) < report.SafeHolderCount
		}
		err := h.config.Ledger.ScanShard(shard.Shard, func(record ledger.ObjectRecord) bool {
			scannedCount++
			if record.IsLive() && isAtRisk(record) {
				paths = append(paths, record.Path)
			}
			return len(paths) < pathsPerShard && scannedCount < maxScannedObjectCount
		})
		if err != nil {
			return nil, err
		}
		shards[index].Paths = paths
		if isWholeShard {
			current.paths[shard.Shard] = paths
		}
	}
	h.shardPaths.Store(current)
	return shards, nil
}
