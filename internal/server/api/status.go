package api

import (
	"context"
	"net/http"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/voter"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// pathsPerShard is the number of paths that the status names for each shard at risk.
const pathsPerShard = 5

// VoterStatus is this server's part in certifying the next epoch.
type VoterStatus = voter.Status

// getStatus waits for the voters before it takes a slot for large requests.
func (h *Handler) getStatus(request *http.Request) (any, error) {
	freshness := h.CheckFreshness(request.Context())
	return h.limitConcurrency(func(*http.Request) (any, error) {
		report, err := h.BuildStatus()
		report.Freshness = freshness
		return report, err
	})(request)
}

// BuildStatus returns the answer of /v1/status, without the result of [Handler.CheckFreshness].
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
	if err := h.config.Catchup.CheckHalted(); err != nil {
		report.HaltReason = err.Error()
	}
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

// listMissingSigners returns those of keys that are silent in a stall, offline, excluded, behind or unable to write.
// One that only fails its audits still votes.
func listMissingSigners(keys []signing.PublicKey, status VoterStatus, snapshot *audit.Snapshot) []protocol.ServerReport {
	var missing []*audit.ServerStatus
	for _, key := range keys {
		server := snapshot.Find(key)
		if server == nil {
			continue
		}
		isSilent := status.IsStalled && slices.Contains(status.MissingVoters, key)
		if isSilent || isMissing(server) || server.Cause == audit.CauseBehind || slices.Contains(status.FailedVoters, key) {
			missing = append(missing, server)
		}
	}
	missingVoters := audit.DescribeServers(snapshot, missing...)
	for index, server := range missing {
		if slices.Contains(status.FailedVoters, server.Key) {
			missingVoters[index].Reason = "It cannot write to its disk."
			missingVoters[index].Remedy = "Check the disk and its free space. The server then votes again by itself."
		} else if server.State == audit.Verified {
			missingVoters[index].Reason = "It does not answer in this epoch."
		}
	}
	return missingVoters
}

func (h *Handler) describeConsensus(state *ledger.State, snapshot *audit.Snapshot) protocol.ConsensusReport {
	status := h.config.VoterStatus()
	hasReceiptQuorum, fullOperators, unavailableOperators := h.checkReceiptQuorum(state, snapshot)
	report := protocol.ConsensusReport{
		Phase: string(status.Phase), Round: status.Round, IsStalled: status.IsStalled, Explanation: status.Explanation,
		PendingChangeCount: status.PendingCount, VoterCount: len(state.Voters), QuorumSize: state.Voters.QuorumSize(),
		MissingVoters: listMissingSigners(state.Voters, status, snapshot),
		WitnessCount:  len(state.Members.Witnesses), MissingWitnesses: listMissingSigners(state.Members.Witnesses, status, snapshot),
		LacksReceiptQuorum: !hasReceiptQuorum, FullOperators: fullOperators, UnavailableOperators: unavailableOperators,
	}
	report.QuorumMargin = report.VoterCount - len(report.MissingVoters) - report.QuorumSize - report.CountLackingWitnesses()
	return report
}

func isMissing(server *audit.ServerStatus) bool {
	return server.State == audit.Excluded || server.Cause == audit.CauseOffline || server.Cause == audit.CauseNeverAttested
}

// checkReceiptQuorum reports whether the receipts of the operators that are online would save a file.
// If so, it also returns the lists FullOperators and UnavailableOperators of the report.
func (h *Handler) checkReceiptQuorum(state *ledger.State, snapshot *audit.Snapshot) (hasQuorum bool, fullOperators, unavailableOperators []string) {
	listOperators := func(isIncluded func(*audit.ServerStatus) bool) (indexes []int) {
		for _, member := range state.Members.Servers {
			server := snapshot.Find(member.Key)
			if member.State == membership.ServerActive && (server == nil || (!isMissing(server) && isIncluded(server))) && !slices.Contains(indexes, member.OperatorIndex) {
				indexes = append(indexes, member.OperatorIndex)
			}
		}
		return indexes
	}
	rule := changeset.NewReceiptRule(state.Members.ResolvePolicy(h.config.Ledger.Genesis().Policy), state.Members)
	onlineIndexes := listOperators(func(*audit.ServerStatus) bool { return true })
	if !rule.Accepts(onlineIndexes) {
		return false, nil, nil
	}
	listNeededNames := func(indexes, subset []int) (names []string) {
		if rule.Accepts(subset) {
			return nil
		}
		for _, index := range indexes {
			if !slices.Contains(subset, index) {
				names = append(names, state.Members.Operators[index].Name)
			}
		}
		return names
	}
	writableIndexes := listOperators(func(server *audit.ServerStatus) bool { return !server.Full })
	availableIndexes := listOperators(func(server *audit.ServerStatus) bool {
		return !server.Full && !server.Draining && server.Cause != audit.CausePublicRead
	})
	return true, listNeededNames(onlineIndexes, writableIndexes), listNeededNames(writableIndexes, availableIndexes)
}

// shardPaths holds the objects that the last status named for each shard that is at risk as a whole, under manifestRoot.
type shardPaths struct {
	manifestRoot signing.Hash
	records      map[uint32][]ledger.ObjectRecord
}

// addPaths returns a copy of the first shards of report, with some of their paths at risk.
func (h *Handler) addPaths(snapshot *audit.Snapshot, report protocol.RepairReport) ([]protocol.ShardReport, error) {
	shards := append([]protocol.ShardReport{}, report.Shards[:min(len(report.Shards), protocol.MaxReportedShardCount)]...)
	previous, current := h.shardPaths.Load(), &shardPaths{h.config.Ledger.Current().Header.ManifestRoot, map[uint32][]ledger.ObjectRecord{}}
	if previous == nil || previous.manifestRoot != current.manifestRoot {
		previous = current
	}
	ctx, cancel := context.WithTimeout(context.Background(), audit.QueryWaitLimit)
	defer cancel()
	resolver := audit.NewResolver(ctx, snapshot, audit.QueryWaitLimit)
	for index, shard := range shards {
		isWholeShard := isWholeShardAtRisk(h.config.Ledger, shard)
		records, isKnown := previous.records[shard.Shard]
		if !isKnown || !isWholeShard {
			var err error
			records, err = ListObjectsAtRisk(h.config.Ledger, resolver, shard, report.SafeHolderCount, pathsPerShard)
			if err != nil {
				return nil, err
			}
		}
		if isWholeShard {
			current.records[shard.Shard] = records
		}
		paths, versionEpochs := []string{}, []uint64{}
		for _, record := range records {
			paths, versionEpochs = append(paths, record.Path), append(versionEpochs, record.VersionEpoch)
		}
		shards[index].Paths, shards[index].VersionEpochs = paths, versionEpochs
	}
	h.shardPaths.Store(current)
	return shards, nil
}
