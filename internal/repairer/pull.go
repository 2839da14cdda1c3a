package repairer

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/placement"
)

const (
	// The storage reads one object at a time, so a job fetches small objects ahead of it:
	// at most prefetchCount of them, in at most prefetchBytes. Larger objects are streamed.
	prefetchBytes      = 4 << 20
	prefetchCount      = 16
	maxPrefetchedBytes = prefetchBytes / 2
	// maxShardFailureCount is the number of failed objects after which a step skips their shard.
	maxShardFailureCount = 2 * prefetchCount
	// maxFailedSearchCount bounds the objects for which a step asks every server in vain.
	maxFailedSearchCount = 2
	// maxSourcesPerOperator bounds the unverified claimants that one operator makes a job try.
	maxSourcesPerOperator = 3
)

var (
	errShardSkipped = errors.New("too many objects of the shard were unavailable")
	errAbandoned    = errors.New("the sources of an object timed out")
)

// puller fetches the objects of one call of [Holdings.Store].
type puller struct {
	service    *Service
	ctx        context.Context
	goroutines sync.WaitGroup
	window     *semaphore.Weighted
	// prefetches holds the result of each small object.
	prefetches map[content.ID]chan prefetch

	mutex         sync.Mutex
	failureCounts map[uint32]int
	sources       map[uint32][]source
	// isAbandoned is set when a fetch has failed slowly. The job then starts no further fetch, so
	// that the queue can separate the shards whose sources are cut off from the others.
	isAbandoned bool

	failedSearchCount atomic.Int32
}

type prefetch struct {
	data []byte
	err  error
}

// source is a server that may have files of a shard.
type source struct {
	server     *audit.ServerStatus
	isClaimant bool
}

// pullObjects stores objects, and marks in failed the shards of those that it could not store.
// After [errAbandoned], it marks only those with a failed fetch.
func (s *Service) pullObjects(ctx context.Context, objects []content.Object, failed map[uint32]bool) error {
	pullCtx, cancel := context.WithCancel(ctx)
	p := &puller{
		service: s, ctx: pullCtx, window: semaphore.NewWeighted(prefetchBytes),
		prefetches: map[content.ID]chan prefetch{}, failureCounts: map[uint32]int{}, sources: map[uint32][]source{},
	}
	for _, object := range objects {
		if object.Size <= maxPrefetchedBytes {
			p.prefetches[object.ID] = make(chan prefetch, 1)
		}
	}
	p.goroutines.Go(func() { p.prefetchObjects(objects) })
	err := s.config.Holdings.Store(ctx, objects, p.open)
	cancel()
	p.goroutines.Wait()
	if p.isAbandoned {
		for shard := range p.failureCounts {
			failed[shard] = true
		}
		return errors.Join(errAbandoned, err)
	}
	if err != nil {
		// Store does not say which objects failed, so every shard is checked.
		checked := map[uint32]bool{}
		for _, object := range objects {
			if shard := s.getShard(object); !checked[shard] && !failed[shard] {
				missing, scanErr := s.config.Holdings.MissingObjects(shard, 1)
				if checked[shard] = true; scanErr != nil || len(missing) > 0 {
					failed[shard] = true
				}
			}
		}
	}
	return err
}

func countWindowBytes(object content.Object) int64 {
	return max(object.Size, prefetchBytes/prefetchCount)
}

func (p *puller) prefetchObjects(objects []content.Object) {
	for _, object := range objects {
		result := p.prefetches[object.ID]
		if result == nil {
			continue
		}
		if p.window.Acquire(p.ctx, countWindowBytes(object)) != nil {
			return
		}
		releaseSlot, err := p.service.pacer.acquireSlot(p.ctx)
		if err != nil {
			return
		}
		p.goroutines.Go(func() {
			defer releaseSlot()
			buffer := bytes.NewBuffer(make([]byte, 0, object.Size))
			err := p.fetch(object, buffer)
			result <- prefetch{buffer.Bytes(), err}
		})
	}
}

// open must be called once for each object, in order, until the caller stops.
func (p *puller) open(object content.Object) (io.ReadCloser, error) {
	result := p.prefetches[object.ID]
	if result == nil {
		reader, writer := io.Pipe()
		p.goroutines.Go(func() { writer.CloseWithError(p.fetch(object, writer)) })
		return reader, nil
	}
	select {
	case fetched := <-result:
		p.window.Release(countWindowBytes(object))
		if fetched.err != nil {
			return nil, fetched.err
		}
		return io.NopCloser(bytes.NewReader(fetched.data)), nil
	case <-p.ctx.Done():
		return nil, p.ctx.Err()
	}
}

func (p *puller) fetch(object content.Object, output io.Writer) error {
	if object.Size == 0 {
		return nil
	}
	s, shard := p.service, p.service.getShard(object)
	p.mutex.Lock()
	if p.sources[shard] == nil {
		p.sources[shard] = s.listSources(shard)
	}
	sources, failureCount, isAbandoned := p.sources[shard], p.failureCounts[shard], p.isAbandoned
	p.mutex.Unlock()
	if isAbandoned {
		return errAbandoned
	}
	if failureCount >= maxShardFailureCount {
		return errShardSkipped
	}
	mirrors := make([]download.Mirror, len(sources))
	for index, source := range sources {
		server := source.server
		isPreferred := source.isClaimant && server.State == audit.Verified && !server.Claimed.IsMissing(object.ID)
		mirrors[index] = download.Mirror{ID: server.Key, Operator: server.OperatorIndex, URL: server.PublicURL, Verified: isPreferred}
	}
	startedAt := time.Now()
	result, err := s.config.Downloader.Read(p.ctx, download.Request{Object: object, Mirrors: mirrors}, output)
	isSlow := time.Since(startedAt) > s.config.Policy.RepairStartTimeout/3
	if err != nil && result.ByteCount == 0 && !isSlow {
		result, err = p.searchOtherServers(object, mirrors, output, err)
	}
	s.metrics.fetchedBytes.Add(float64(result.ByteCount))
	if err != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.failureCounts[shard]++
		p.isAbandoned = p.isAbandoned || isSlow
		return err
	}
	s.metrics.fetchedObjects.Inc()
	return nil
}

// searchOtherServers asks every verified server that is not in tried, after those failed with
// cause. A publisher that reached few servers may have got its receipts from any of them.
func (p *puller) searchOtherServers(object content.Object, tried []download.Mirror, output io.Writer, cause error) (download.Result, error) {
	// The count includes running searches, so that files which nobody has cost few requests.
	if p.failedSearchCount.Add(1) > maxFailedSearchCount {
		p.failedSearchCount.Add(-1)
		return download.Result{}, cause
	}
	var mirrors []download.Mirror
	for _, server := range p.service.config.Snapshot().Servers {
		isTried := slices.ContainsFunc(tried, func(mirror download.Mirror) bool { return mirror.ID == server.Key })
		if server.State == audit.Verified && server.Key != p.service.config.Server && !isTried {
			mirrors = append(mirrors, download.Mirror{ID: server.Key, Operator: server.OperatorIndex, URL: server.PublicURL})
		}
	}
	if len(mirrors) == 0 {
		return download.Result{}, cause
	}
	result, err := p.service.config.Downloader.Read(p.ctx, download.Request{Object: object, Mirrors: mirrors}, output)
	if err != nil {
		return result, cause
	}
	p.failedSearchCount.Add(-1)
	return result, nil
}

// listSources returns every other server that claims shard, verified or not, and the ranked
// servers that do not: they may hold uploads or a copy that they have retracted.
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
	for _, index := range placement.New(snapshot.Members, s.config.Policy.ShardBits).RankFirst(shard, s.config.Policy.RankedHolderCount) {
		if server := snapshot.Servers[index]; !server.Claimed.Shards.Contains(shard) {
			add(server, false)
		}
	}
	return sources
}
