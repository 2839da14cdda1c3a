package repairer

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// fetch writes object to output, and counts a failure against its shard.
func (p *puller) fetch(ctx context.Context, object content.Object, output io.Writer) error {
	if object.Size == 0 {
		return nil
	}
	s, startedAt := p.service, time.Now()
	damaged, err := s.config.Holdings.OpenDamaged(object)
	if err == nil {
		err = p.restoreDamaged(ctx, object, damaged, output)
		damaged.Close()
	} else {
		_, err = p.downloadRange(ctx, object, 0, object.Size, output)
	}
	if err == nil {
		s.metrics.fetchedObjects.Inc()
		return nil
	}
	if isBlockedByAll(err, s.listMirrors(object)) {
		p.job.blocked.Store(object.ID, true) // It counts as no failure, which would hide the shard's further objects.
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.failureCounts[s.getShard(object)]++
	if ctx.Err() != nil || time.Since(startedAt) > p.timeout {
		p.failureCounts[s.getShard(object)] += maxShardFailureCount
	}
	return err
}

// isBlockedByAll reports whether err has the status 451 of each of claimants, of which there is at least one.
func isBlockedByAll(err error, claimants []download.Mirror) bool {
	readErr, isReadError := errors.AsType[*download.Error](err)
	return isReadError && len(claimants) > 0 && !slices.ContainsFunc(claimants, func(claimant download.Mirror) bool {
		return !slices.ContainsFunc(readErr.Failures, func(failure download.Failure) bool {
			refusal, isRefusal := errors.AsType[*download.StatusError](failure.Err)
			return failure.Mirror.ID == claimant.ID && isRefusal && refusal.Status == http.StatusUnavailableForLegalReasons
		})
	})
}

// downloadRange returns the number of bytes that it wrote to output.
func (p *puller) downloadRange(ctx context.Context, object content.Object, offset, length int64, output io.Writer) (int64, error) {
	return p.service.config.Inbound.Download(ctx, p.readRange, download.Request{Object: object, Offset: offset, Length: length}, output)
}

// readRange leaves the choice of sources and every retry to the downloader. Only its own time
// counts toward a stall, and not the wait for the receive cap.
func (p *puller) readRange(ctx context.Context, request download.Request, output io.Writer) (download.Result, error) {
	s := p.service
	request.Queue = p.queue
	request.OnProgress = func() { p.stalls.recordActivity(0) }
	p.stalls.recordActivity(1)
	defer p.stalls.recordActivity(-1)
	result, err := s.readFromPeers(ctx, request, output)
	s.metrics.fetchedBytes.Add(float64(result.ByteCount))
	return result, err
}

// listMirrors returns the other verified servers that claim object. The locator names all further ones.
func (s *Service) listMirrors(object content.Object) (mirrors []download.Mirror) {
	snapshot := s.config.Snapshot()
	for _, server := range snapshot.Claimants(object.ID) {
		if server.State == audit.Verified && server.Key != s.config.Server && server.PublicURL != "" {
			member := &snapshot.Members.Servers[server.Index]
			mirrors = append(mirrors, download.Mirror{
				ID: server.Key, Operator: server.OperatorIndex, URL: server.PublicURL, Verified: true, Region: member.Region, LinkMbit: member.LinkMbit,
			})
		}
	}
	return mirrors
}
