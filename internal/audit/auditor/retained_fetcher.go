package auditor

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// A server needs at most one range of 10 bytes for two files of the archive. The limit on the ranges of
// one server leaves room for a ledger that is behind, and that on all servers for twelve such copies.
const (
	maxServerRangeBytesPerFile = 8
	maxTotalRangeBytesPerFile  = 64
	minRangeBytes              = 1 << 20
)

var errRangeMemory = errors.New("the retained ranges of all servers exceed their limit")

// retainedFetcher delays an attestation that has the hash of its retained ranges until the signer has sent them, for at most
// Policy.AuditTimeout. The tracker then gets the attestation with the ranges, or as it is, which credits no retained file.
type retainedFetcher struct {
	service *Service
	inbox   inbox[[]attestation.Verified]
	// mutex guards lists and their usedAt.
	mutex sync.Mutex
	lists map[signing.PublicKey]*retainedList
}

// retainedList is what one server has sent for its latest hash.
type retainedList struct {
	usedAt    time.Time
	byteCount atomic.Int64
	// semaphore admits one fetch, which owns the fields below.
	semaphore    chan struct{}
	hash, ranges attestation.IDRanges
	isComplete   bool
}

func newRetainedFetcher(service *Service) *retainedFetcher {
	f := &retainedFetcher{service: service, lists: map[signing.PublicKey]*retainedList{}}
	f.inbox.wake = make(chan struct{}, 1)
	return f
}

// takeIfHashed reports whether the fetcher will pass verified to the tracker. It does not block.
func (f *retainedFetcher) takeIfHashed(verified attestation.Verified) bool {
	if verified.Statement().Inventory.Retained.IsHash() {
		f.inbox.add(func(queued *[]attestation.Verified) { *queued = append(*queued, verified) })
		return true
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.lists, verified.Signer())
	return false
}

func (f *retainedFetcher) run(ctx context.Context) {
	var fetches sync.WaitGroup
	defer fetches.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.inbox.wake:
		}
		for _, verified := range f.inbox.take() {
			fetches.Go(func() {
				resolved := f.fetchRanges(ctx, verified)
				f.service.addObservation(func(tracker *audit.Tracker, now time.Time) { tracker.ObserveAttestation(resolved, now) })
			})
		}
	}
}

func (f *retainedFetcher) fetchRanges(ctx context.Context, verified attestation.Verified) attestation.Verified {
	config, server, hash := &f.service.config, verified.Signer(), verified.Statement().Inventory.Retained
	ctx, cancel := context.WithTimeout(ctx, config.Policy.AuditTimeout)
	defer cancel()
	list := f.findList(server)
	select {
	case list.semaphore <- struct{}{}:
		defer func() { <-list.semaphore }()
	case <-ctx.Done():
		return verified
	}
	if !bytes.Equal(list.hash, hash) {
		list.hash, list.ranges, list.isComplete = hash, nil, false
	}
	if !list.isComplete {
		var err error
		fileCount := countFiles(config)
		list.byteCount.Store(int64(len(list.ranges)))
		list.ranges, err = hash.Fetch(list.ranges, minRangeBytes+maxServerRangeBytesPerFile*fileCount, func(request []byte) ([]byte, error) {
			page, err := config.Network.Call(ctx, server, methodRetained, request)
			list.byteCount.Add(int64(len(page)))
			if f.countBytes() > minRangeBytes+maxTotalRangeBytesPerFile*fileCount {
				return nil, errRangeMemory
			}
			return page, err
		})
		list.byteCount.Store(int64(len(list.ranges)))
		if list.isComplete = err == nil; err != nil {
			f.service.logger.Debug("cannot fetch retained ranges", "server", server, "error", err)
			return verified
		}
	}
	return verified.ReplaceRetained(list.ranges)
}

func (f *retainedFetcher) findList(server signing.PublicKey) *retainedList {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.lists[server] == nil {
		f.lists[server] = &retainedList{semaphore: make(chan struct{}, 1)}
	}
	f.lists[server].usedAt = time.Now()
	return f.lists[server]
}

// countBytes totals the lists, and deletes those of servers that have stopped attesting.
func (f *retainedFetcher) countBytes() (byteCount int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for server, list := range f.lists {
		if time.Since(list.usedAt) > f.service.config.Policy.PassLifetime {
			delete(f.lists, server)
		} else {
			byteCount += int(list.byteCount.Load())
		}
	}
	return byteCount
}

func countFiles(config *Config) (fileCount int) {
	for shard := range uint32(config.Policy.ShardCount()) {
		fileCount += int(config.Ledger.ShardSummary(shard).FileCount)
	}
	return fileCount
}
