package repairer

import (
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// maxSourcesPerOperator bounds the unverified claimants that one operator makes a job try.
const maxSourcesPerOperator = 3

// source is a server that may have files of a shard.
type source struct {
	server     *audit.ServerStatus
	isClaimant bool
}

// listSources returns every other server that claims shard, verified or not, and the servers
// of its placement window that do not: they may hold uploads or a copy that they have retracted.
func (s *Service) listSources(shard uint32) []source {
	snapshot := s.config.Snapshot()
	sources := []source{}
	add := func(server *audit.ServerStatus, isClaimant bool) {
		if server.Key != s.config.Server && server.PublicURL != "" && server.State != audit.Excluded {
			sources = append(sources, source{server, isClaimant})
		}
	}
	claimCounts := map[int]int{}
	for _, server := range snapshot.ShardClaimants(shard) {
		claimCounts[server.OperatorIndex]++
		if server.State == audit.Verified || claimCounts[server.OperatorIndex] <= maxSourcesPerOperator {
			add(server, true)
		}
	}
	for _, index := range placement.New(snapshot.Members, s.config.Policy.ShardBits).FindWindow(shard, &s.config.Policy, snapshot.MarkVerified()) {
		if server := snapshot.Servers[index]; !server.Claimed.Shards.Contains(shard) {
			add(server, false)
		}
	}
	return sources
}

// listMirrors prefers the verified sources that claim object.
func listMirrors(sources []source, object content.Object) []download.Mirror {
	mirrors := make([]download.Mirror, len(sources))
	for index, source := range sources {
		server := source.server
		isPreferred := source.isClaimant && server.State == audit.Verified && !server.Claimed.IsMissing(object.ID)
		mirrors[index] = download.Mirror{ID: server.Key, Operator: server.OperatorIndex, URL: server.PublicURL, Verified: isPreferred}
	}
	return mirrors
}
