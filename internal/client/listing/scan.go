package listing

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// See journal/listing-in-parts.md.
const (
	// concurrentPartCount parts of a scan are requested ahead of its caller.
	concurrentPartCount = 12
	// The parts that follow a full answer are cut at firstPartFileCount files, and at twice as many each up to maxPartFileCount.
	firstPartFileCount = 512
	maxPartFileCount   = 4096
	// maxPartRangeBytes bounds the paths of one query's ranges.
	maxPartRangeBytes = 64 << 10
)

// part is one query of a scan.
type part struct {
	scan protocol.Scan
	// previous is the answer to the same query, if that ended before any leaf.
	previous *session.View
	// done is nil until the query starts, and is closed once view and err are set.
	done chan struct{}
	view *session.View
	err  error
}

// fetch sets view and err. A scan that has begun outlasts an outage, as the download that it feeds does.
func (p *part) fetch(ctx context.Context, c *session.Client, query protocol.Query, hasBegun *atomic.Bool) {
	startedAt := time.Now()
	_, p.err = c.Downloader.RepeatDuringOutage(ctx, func() (err error) {
		p.view, err = c.ContinueWalk(ctx, query, p.previous)
		return err
	}, func(err error) bool {
		return hasBegun.Load() && errors.Is(err, download.ErrUnavailable) && time.Since(startedAt) < download.DefaultOutageTimeout
	})
}

// ScanManifest runs query.Scan, with any number of ranges, to its end or until visit returns false. The interior pages of
// a full answer divide the rest into parts, which are requested concurrently. It holds concurrentPartCount answers for
// each level of that division.
func ScanManifest(ctx context.Context, c *session.Client, query protocol.Query, visit func(manifest.Entry) bool) error {
	var fetches sync.WaitGroup
	defer fetches.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	parts, prefix := splitRanges(*query.Scan), query.Scan.Prefix
	var hasBegun atomic.Bool
	startParts := func() {
		for _, next := range parts[:min(len(parts), concurrentPartCount)] {
			if query := query; next.done == nil {
				query.Scan, next.done = &next.scan, make(chan struct{})
				fetches.Go(func() {
					defer close(next.done)
					next.fetch(ctx, c, query, &hasBegun)
				})
			}
		}
	}
	for len(parts) > 0 {
		startParts()
		current := parts[0]
		if <-current.done; current.err != nil {
			return fmt.Errorf("scan %q: %w", prefix, current.err)
		}
		hasBegun.Store(true)
		trace := current.view.Trace
		c.Pages.AddPages(trace.Pages) // The reads of its files need them now, and a distant part arrived long ago.
		parts = slices.Replace(parts, 0, 1, splitRest(current)...)
		visitedCount, isOpen := 0, true
		query.Scan = &current.scan
		err := query.RunScan(current.view.Tree(), func(entry manifest.Entry) bool {
			if isOpen = visit(entry); isOpen && visitedCount == trace.ScannedCount/2 {
				startParts() // A caller that needs only the first entries causes no further request.
			}
			visitedCount++
			return isOpen
		})
		if !isOpen || (err != nil && trace.Interruption == nil) {
			return err
		}
	}
	return nil
}

// splitRanges returns scan as parts whose ranges fit in one query each. Only the first may be short.
func splitRanges(scan protocol.Scan) (parts []*part) {
	for ranges := scan.Ranges; len(parts) == 0 || len(ranges) > 0; scan.IsShort = false {
		count := 0
		for byteCount := 0; count < min(len(ranges), protocol.MaxScanRangeCount) && byteCount < maxPartRangeBytes; count++ {
			byteCount += len(ranges[count].Start) + len(ranges[count].End)
		}
		scan.Ranges, ranges = ranges[:count], ranges[count:]
		parts = append(parts, &part{scan: scan})
	}
	return parts
}

// splitRest returns the parts that continue current, if its answer was full. Each but the last ends where a
// remaining subtree begins, and never between the versions of a path.
func splitRest(current *part) (parts []*part) {
	scan, interrupted := current.scan, current.view.Trace.Interruption
	if interrupted == nil {
		return nil
	}
	scan.AfterPath, scan.AfterAddedEpoch, scan.IsShort = interrupted.After.Path, interrupted.After.AddedEpoch, false
	if scan.AfterPath == current.scan.AfterPath && scan.AfterAddedEpoch == current.scan.AfterAddedEpoch {
		return []*part{{scan: scan, previous: current.view}}
	}
	ranges, start := scan.Ranges, scan.AfterPath
	if len(ranges) == 0 {
		ranges = []manifest.PathRange{{}}
	}
	addPart := func(end string) {
		if scan.Ranges = (manifest.PathRange{Start: start, End: end}).Intersect(ranges); len(scan.Ranges) > 0 {
			parts = append(parts, &part{scan: scan})
		}
		start = end
	}
	var fileCount uint64
	for _, subtree := range interrupted.Remaining {
		isFull := fileCount >= min(uint64(firstPartFileCount)<<len(parts), maxPartFileCount)
		if isFull && subtree.FirstKey.Path > start && len(parts) < concurrentPartCount-1 {
			addPart(subtree.FirstKey.Path)
			fileCount = 0
		}
		fileCount += subtree.Summary.FileCount
	}
	addPart("")
	return parts
}
