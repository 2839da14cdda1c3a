package repairer

import (
	"context"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/repair"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// Failed searches for files without a verified claimant may cover failedSearchBurst servers, and failedSearchRate more each
// second. In a partition every server lacks a source for thousands of files, and such searches would saturate its side.
const (
	failedSearchBurst = 4096
	failedSearchRate  = 256
	// failedSearchLifetime is how long the failed search for a file is remembered after its last fetch.
	failedSearchLifetime = 10 * time.Minute
)

// searchBudget limits the failed searches. A file's first search, and a repeated one that is due, may overdraw it by
// failedSearchBurst. Repeats become due at half of failedSearchRate in total, so lost files starve no other.
type searchBudget struct {
	limiter *rate.Limiter

	mutex sync.Mutex
	// failures holds the files whose last search failed, by shard.
	failures     map[uint32]map[content.ID]failedSearch
	failureCount int
	prunedAt     time.Time
	// reservedCount is the number of servers that the running repeats cover. They will probably fail too.
	reservedCount int
}

type failedSearch struct {
	failedAt, requestedAt time.Time
	serverCount           int
}

func newSearchBudget() *searchBudget {
	return &searchBudget{limiter: rate.NewLimiter(failedSearchRate, failedSearchBurst), failures: map[uint32]map[content.ID]failedSearch{}}
}

// admitSearch reports whether a search for id may start. The caller passes reservedCount to finishSearch.
func (b *searchBudget) admitSearch(shard uint32, id content.ID) (reservedCount int, isAdmitted bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	last, isRepeat := b.failures[shard][id]
	if isRepeat {
		last.requestedAt = time.Now()
		b.failures[shard][id] = last
	}
	availableCount := b.limiter.Tokens() - float64(b.reservedCount)
	if !isRepeat || time.Since(last.failedAt).Seconds()*failedSearchRate >= 2*float64(b.failureCount*last.serverCount) {
		availableCount += failedSearchBurst
	}
	if availableCount < 1 {
		return 0, false
	}
	b.reservedCount += last.serverCount
	return last.serverCount, true
}

// finishSearch records a search of serverCount servers. A success suggests a source for the other files of shard too.
func (b *searchBudget) finishSearch(shard uint32, id content.ID, reservedCount, serverCount int, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.reservedCount -= reservedCount
	b.failureCount -= len(b.failures[shard])
	if err == nil {
		delete(b.failures, shard)
		return
	}
	now := time.Now()
	b.limiter.ReserveN(now, min(serverCount, failedSearchBurst))
	if b.failures[shard] == nil {
		b.failures[shard] = map[content.ID]failedSearch{}
	}
	b.failures[shard][id] = failedSearch{failedAt: now, requestedAt: now, serverCount: serverCount}
	b.failureCount += len(b.failures[shard])
	if now.Sub(b.prunedAt) < failedSearchLifetime {
		return
	}
	b.prunedAt, b.failureCount = now, 0
	for _, failures := range b.failures {
		maps.DeleteFunc(failures, func(_ content.ID, last failedSearch) bool { return now.Sub(last.requestedAt) > failedSearchLifetime })
		b.failureCount += len(failures)
	}
}

// budgetedLocator serves one read. It lists only the probable holders unless budget admits a search.
type budgetedLocator struct {
	download.Locator
	budget *searchBudget
	shard  uint32

	mutex                      sync.Mutex
	isAdmitted, isFinished     bool
	reservedCount, serverCount int
}

func (l *budgetedLocator) ListServers(ctx context.Context, object content.Object) []download.Mirror {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isAdmitted && !l.isFinished {
		l.reservedCount, l.isAdmitted = l.budget.admitSearch(l.shard, object.ID)
	}
	if !l.isAdmitted {
		return nil
	}
	servers := l.Locator.ListServers(ctx, object)
	l.serverCount = len(servers)
	return servers
}

// finishRead takes the result of the read of id.
func (l *budgetedLocator) finishRead(id content.ID, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isAdmitted {
		l.budget.finishSearch(l.shard, id, l.reservedCount, l.serverCount, err)
	}
	l.isAdmitted, l.isFinished = false, true
}

// outageLocator names no further server for a file whose holders are only unreachable. In a partition that is true
// of thousands of files, which no other server of that side has.
type outageLocator struct {
	download.Locator
	config *Config
}

// FindCandidates returns only the claimants that are not offline, if the holders are awaited.
func (l outageLocator) FindCandidates(ctx context.Context, object content.Object) []download.Mirror {
	candidates := l.Locator.FindCandidates(ctx, object)
	if !l.awaitsHolders(object.ID) {
		return candidates
	}
	claimants := l.config.Snapshot().Claimants(object.ID)
	return slices.DeleteFunc(candidates, func(candidate download.Mirror) bool {
		return !slices.ContainsFunc(claimants, func(server *audit.ServerStatus) bool {
			return server.Key == candidate.ID && server.Cause != audit.CauseOffline
		})
	})
}

func (l outageLocator) ListServers(ctx context.Context, object content.Object) []download.Mirror {
	if l.awaitsHolders(object.ID) {
		return nil
	}
	return l.Locator.ListServers(ctx, object)
}

// awaitsHolders reports whether as many operators as a save needs claim id, and have just become unreachable.
// Fewer could be lying, to keep a stranded file from being found.
func (l outageLocator) awaitsHolders(id content.ID) bool {
	snapshot, policy := l.config.Snapshot(), &l.config.Policy
	awaited := slices.DeleteFunc(snapshot.Claimants(id), func(server *audit.ServerStatus) bool {
		if server.State == audit.Verified {
			return !l.config.Downloader.IsDown(server.PublicURL)
		}
		return server.Cause == audit.CauseAwaitingAudit || !repair.IsOutageTransient(server, snapshot.Time, policy)
	})
	if len(awaited) < policy.ReceiptCount {
		return false
	}
	record, isKnown, err := l.config.Ledger.LookupID(id)
	awaited = slices.DeleteFunc(awaited, func(server *audit.ServerStatus) bool {
		return !server.Claimed.Covers(id, record.AddedEpoch, policy.ShardBits)
	})
	return err == nil && isKnown && audit.CountOperators(awaited) >= policy.ReceiptCount
}

// readFromPeers sends request to the verified claimants of its object, and then to further servers.
func (s *Service) readFromPeers(ctx context.Context, request download.Request, output io.Writer) (download.Result, error) {
	request.Mirrors, request.IsRepair = s.listMirrors(request.Object), true
	locator := &budgetedLocator{Locator: s.config.Locator, budget: s.searchBudget, shard: s.getShard(request.Object)}
	request.Locator = outageLocator{s.config.Locator, &s.config}
	if len(request.Mirrors) == 0 {
		request.Locator = outageLocator{locator, &s.config}
	}
	result, err := s.config.Downloader.Read(ctx, request, output)
	locator.finishRead(request.Object.ID, err)
	return result, err
}
