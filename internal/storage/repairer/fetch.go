package repairer

import (
	"context"
	"io"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// fetch reads object from the sources of its shard until ctx ends.
func (p *puller) fetch(ctx context.Context, object content.Object, output io.Writer) error {
	if object.Size == 0 {
		return nil
	}
	s, shard := p.service, p.service.getShard(object)
	p.mutex.Lock()
	if p.sources[shard] == nil {
		p.sources[shard] = s.listSources(shard)
	}
	sources := p.sources[shard]
	p.mutex.Unlock()
	startedAt := time.Now()
	request := download.Request{Object: object, Mirrors: listMirrors(sources, object), OnProgress: func() { p.stalls.recordActivity(0) }}
	result, err := p.readObject(ctx, request, output)
	s.metrics.fetchedBytes.Add(float64(result.ByteCount))
	if err != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.failureCounts[shard]++
		if ctx.Err() != nil || time.Since(startedAt) > p.timeout {
			p.failureCounts[shard] += maxShardFailureCount
		}
		return err
	}
	s.metrics.fetchedObjects.Inc()
	return nil
}

// readObject also searches the other servers in a retry. If no search is free, it asks the sources first and then waits for one.
func (p *puller) readObject(ctx context.Context, request download.Request, output io.Writer) (download.Result, error) {
	downloader := p.service.config.Downloader
	maySearch := func() bool { return p.isRetry() && p.failedSearchCount.Load() < maxSearchCount }
	if !maySearch() || !p.searches.TryAcquire(1) {
		result, err := downloader.Read(ctx, request, output)
		if err == nil || result.ByteCount > 0 || !maySearch() || p.searches.Acquire(ctx, 1) != nil {
			return result, err
		}
		if !maySearch() {
			p.searches.Release(1)
			return result, err
		}
	}
	defer p.searches.Release(1)
	request.Locator = p.service.config.Locator
	result, err := downloader.Read(ctx, request, output)
	if err == nil {
		p.failedSearchCount.Store(0)
	} else {
		p.failedSearchCount.Add(1)
	}
	return result, err
}
