package catalog

import (
	"context"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

const (
	maxCandidateCount = 64
	// maxCandidatesPerOperator keeps an operator whose servers claim every shard from displacing others.
	maxCandidatesPerOperator = 4
	// addressTimeout bounds the wait for the attestations that carry other servers' addresses.
	addressTimeout      = 5 * time.Second
	addressPollInterval = 100 * time.Millisecond
)

// Locator is the download.Locator of a server. It lists verified and unverified servers other
// than Self, and sends no request. All fields are required.
type Locator struct {
	Self      signing.PublicKey
	ShardBits int
	Snapshot  func() *audit.Snapshot
}

// FindCandidates returns the servers that claim or are repairing the shard of object, also several
// of one operator, and those that placement ranks best for it.
func (l *Locator) FindCandidates(_ context.Context, object content.Object) []download.Mirror {
	snapshot, shard := l.Snapshot(), content.Shard(object.ID, l.ShardBits)
	servers := snapshot.ShardClaimants(shard)
	for _, index := range placement.New(snapshot.Members, l.ShardBits).Rank(shard) {
		servers = append(servers, snapshot.Servers[index])
	}
	for _, server := range snapshot.Servers {
		if server.IsRepairing(shard) {
			servers = append(servers, server)
		}
	}
	countByOperator := map[int]int{}
	mirrors := slices.DeleteFunc(l.convertServers(servers), func(mirror download.Mirror) bool {
		countByOperator[mirror.Operator]++
		return countByOperator[mirror.Operator] > maxCandidatesPerOperator
	})
	return mirrors[:min(len(mirrors), maxCandidateCount)]
}

// ListServers returns one server of each operator in the order of placement, and then the others.
// A server that has just started knows few addresses, so it first waits for most of them.
func (l *Locator) ListServers(ctx context.Context, object content.Object) []download.Mirror {
	ctx, cancel := context.WithTimeout(ctx, addressTimeout)
	defer cancel()
	snapshot := l.Snapshot()
	for lacksMostAddresses(snapshot) && wakeup.Sleep(ctx, addressPollInterval) == nil {
		snapshot = l.Snapshot()
	}
	var ranked []*audit.ServerStatus
	for _, index := range placement.New(snapshot.Members, l.ShardBits).RankAll(content.Shard(object.ID, l.ShardBits)) {
		ranked = append(ranked, snapshot.Servers[index])
	}
	return l.convertServers(append(ranked, snapshot.Servers...))
}

func lacksMostAddresses(snapshot *audit.Snapshot) bool {
	activeCount, unknownCount := 0, 0
	for _, server := range snapshot.Servers {
		if server.IsActive() {
			activeCount++
			if server.PublicURL == "" {
				unknownCount++
			}
		}
	}
	return 2*unknownCount >= activeCount
}

// convertServers omits repeated servers and those that must not or cannot be asked.
func (l *Locator) convertServers(servers []*audit.ServerStatus) (mirrors []download.Mirror) {
	isListed := map[signing.PublicKey]bool{l.Self: true}
	for _, server := range servers {
		if server.IsActive() && server.PublicURL != "" && !isListed[server.Key] {
			isListed[server.Key] = true
			mirror := schedule.ConvertMirror(server.DescribeMirror())
			mirror.Verified = false // It is not known to hold the object.
			mirrors = append(mirrors, mirror)
		}
	}
	return mirrors
}
