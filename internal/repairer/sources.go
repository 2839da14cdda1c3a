package repairer

import (
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/placement"
)

const (
	// maxSourcesPerOperator bounds the unverified claimants that one operator makes a job try.
	maxSourcesPerOperator = 3
	// searchGroupSize is the number of servers that one goroutine of a search asks.
	searchGroupSize = 8
)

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
		if claimCounts[server.OperatorIndex]++; server.State == audit.Verified || claimCounts[server.OperatorIndex] <= maxSourcesPerOperator {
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

func newMirror(server *audit.ServerStatus, isPreferred bool) download.Mirror {
	return download.Mirror{ID: server.Key, Operator: server.OperatorIndex, URL: server.PublicURL, Verified: isPreferred}
}

// listMirrors prefers the verified sources that claim object.
func listMirrors(sources []source, object content.Object) []download.Mirror {
	mirrors := make([]download.Mirror, len(sources))
	for index, source := range sources {
		server := source.server
		mirrors[index] = newMirror(server, source.isClaimant && server.State == audit.Verified && !server.Claimed.IsMissing(object.ID))
	}
	return mirrors
}

// searchOtherServers asks every verified server that is not in tried for the first byte of object,
// and returns a small group that includes one that has it. It returns nil after timeout.
func (s *Service) searchOtherServers(ctx context.Context, object content.Object, tried []download.Mirror, timeout time.Duration) (found []download.Mirror) {
	var mirrors []download.Mirror
	for _, server := range s.config.Snapshot().Servers {
		isTried := slices.ContainsFunc(tried, func(mirror download.Mirror) bool { return mirror.ID == server.Key })
		if server.State == audit.Verified && server.Key != s.config.Server && !isTried {
			mirrors = append(mirrors, newMirror(server, false))
		}
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var searches sync.WaitGroup
	var first sync.Once
	for group := range slices.Chunk(mirrors, searchGroupSize) {
		searches.Go(func() {
			if _, err := s.config.Downloader.Read(ctx, download.Request{Object: object, Length: 1, Mirrors: group}, io.Discard); err == nil {
				first.Do(func() { found = group })
				cancel()
			}
		})
	}
	searches.Wait()
	return found
}
