package cachedread

import (
	"context"
	"io"
	"iter"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/blockcache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/listing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/read"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

const (
	// prefetchOutageTimeout is short, since a reader that waits for a prefetch must get its own error.
	prefetchOutageTimeout = time.Second
	// prefetchReceiverCount is small, since the system runs one write to a file at a time.
	prefetchReceiverCount = 8
	// unansweredPeriod is the time after a lookup without an answer in which reads use only the cached pages, unless a certificate arrives.
	unansweredPeriod = 30 * time.Second
	// retirementCheckInterval is how soon the blocks of a retired file are erased if nobody tries to read it.
	retirementCheckInterval = 5 * time.Minute
	// A check reads one changed entry for each bytesPerCheckedEntry in the cache, and minCheckedEntryCount more.
	// After more changes it clears the cache, which costs less.
	bytesPerCheckedEntry, minCheckedEntryCount = 4 << 10, 10_000
)

// Archive is the Source of a client.
type Archive struct {
	*session.Client
	Cache *blockcache.Cache
	// checkRequests wakes EraseRetired. hasRead is set by the first read.
	checkRequests chan struct{}
	hasRead       atomic.Bool
	unansweredAt  atomic.Pointer[time.Time]
	// FetchedBytes counts the content that has been downloaded or, by a prefetch, requested.
	FetchedBytes atomic.Int64
}

// NewArchive returns the source of a Reader with cache.
func NewArchive(c *session.Client, cache *blockcache.Cache) *Archive {
	return &Archive{Client: c, Cache: cache, checkRequests: make(chan struct{}, 1)}
}

// NewReader returns a Reader with read-ahead.
func (a *Archive) NewReader() *Reader {
	claims := blockcache.Claims{Cache: a.Cache}
	if a.Site != nil {
		claims.Namespace = 1 // The site cache may use the same file, and must not wait for its own reader.
	}
	return NewReader(a, claims)
}

// Done implements [Source].
func (a *Archive) Done() <-chan struct{} { return a.Lifetime.Done() }

// CheckFile implements [Source].
func (a *Archive) CheckFile(ctx context.Context, file model.File) error {
	startedAt, maxWait := time.Now(), session.MaxCertificateWait
	if unansweredAt := a.unansweredAt.Load(); unansweredAt != nil && startedAt.Sub(*unansweredAt) < unansweredPeriod && a.Freshness.IsMarked() {
		maxWait = 0 // Otherwise an outage would delay every read of a cached block.
	}
	isAnswered, err := read.CheckNotRetired(ctx, a.Client, file, maxWait)
	if !isAnswered && maxWait > 0 && ctx.Err() == nil {
		a.unansweredAt.Store(new(time.Now()))
		a.Freshness.RecordMark()
	}
	if err != nil || (!a.hasRead.Load() && !a.hasRead.Swap(true)) {
		wakeup.Signal(a.checkRequests)
	}
	return err
}

// recordEpoch precedes a fetch, so that the first check covers its retirement.
func (a *Archive) recordEpoch() {
	a.Cache.RaiseEpoch(a.ArchiveID, a.Epochs.Newest.Load().Header.Epoch, true)
}

// ReadRange implements [Source].
func (a *Archive) ReadRange(ctx context.Context, file model.File, selected model.Range, output io.Writer) (int64, error) {
	a.recordEpoch()
	result, err := read.StreamFile(ctx, a.Client, file, model.ReadOptions{Range: selected}, output)
	a.FetchedBytes.Add(result.ByteCount)
	return result.ByteCount, err
}

// ReadFiles implements [Source].
func (a *Archive) ReadFiles(ctx context.Context, requests iter.Seq2[model.FileRequest, error]) error {
	a.recordEpoch()
	counted := func(yield func(model.FileRequest, error) bool) {
		requests(func(request model.FileRequest, err error) bool {
			a.FetchedBytes.Add(request.Range.Length)
			return yield(request, err)
		})
	}
	return read.StreamFiles(ctx, a.Client, counted, model.ReadFilesOptions{OutageTimeout: prefetchOutageTimeout, ReceiverCount: prefetchReceiverCount})
}

// ListAfter implements [Source].
func (a *Archive) ListAfter(ctx context.Context, tree Tree, path string, visit func(model.File) bool) {
	epoch := model.Epoch{Number: tree.Epoch}
	if epoch.Number == 0 {
		epoch.Number = a.Checkpoint().Header.Epoch
	}
	after := listing.Directory{Path: tree.Directory, After: path[len(manifest.FormatPrefix(tree.Directory)):]}
	// After a failure, a later miss starts again.
	_ = listing.ScanDirectory(ctx, a.Client, epoch, after, func(child model.Child) bool { return visit(child.File) })
}

// EraseRetired erases the blocks of retired files until ctx ends: after the first read, after a read of a retired file, and periodically.
func (a *Archive) EraseRetired(ctx context.Context) {
	for {
		select {
		case <-a.checkRequests:
		case <-time.After(retirementCheckInterval):
			_, _ = a.FindNewestEpoch(ctx) // After a failure, the known epoch is checked.
		case <-ctx.Done():
			return
		}
		a.checkChanges(ctx)
	}
}

// FinishErasure completes the check that follows the first read, which a short process would otherwise always cancel.
func (a *Archive) FinishErasure(ctx context.Context) {
	if a.hasRead.Load() {
		a.checkChanges(ctx) // It sends no request if EraseRetired has covered the epoch.
	}
}

// checkChanges scans the changes since the last check by any process. After a failure the next check repeats them.
func (a *Archive) checkChanges(ctx context.Context) {
	epoch := a.Checkpoint().Header.Epoch
	checkedEpoch := a.Cache.RaiseEpoch(a.ArchiveID, epoch, true)
	if checkedEpoch >= epoch {
		return
	}
	if checkedEpoch != 0 && membership.GetGeneration(checkedEpoch) != membership.GetGeneration(epoch) {
		a.Cache.Clear() // No scan finds the files of a lost history, or starts from a skipped epoch.
		a.Cache.RaiseEpoch(a.ArchiveID, epoch, false)
		return
	}
	_, usedBytes := a.Cache.GetSpace()
	retired, remainingCount := map[content.ID]bool{}, minCheckedEntryCount+usedBytes/bytesPerCheckedEntry
	err := listing.ScanManifest(ctx, a.Client, protocol.Query{AsOf: checkedEpoch, Scan: &protocol.Scan{ChangedOnly: true}}, func(entry manifest.Entry) bool {
		if entry.RetiredEpoch > checkedEpoch {
			retired[entry.Object.ID] = true
		}
		remainingCount--
		return remainingCount > 0
	})
	if remainingCount == 0 {
		a.Cache.Clear()
	} else if len(retired) > 0 {
		a.Cache.EraseObjects(retired)
	}
	if err == nil {
		a.Cache.RaiseEpoch(a.ArchiveID, epoch, false)
	}
}
