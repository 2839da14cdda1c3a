package read

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/sitecache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	// maxPendingCount bounds the files of one call that are requested and not yet received.
	maxPendingCount = 8192
	// maxOrderedBytes bounds the bytes of those files if they are received in order, or come from the site cache.
	maxOrderedBytes      = 64 << 20
	defaultReceiverCount = 64
)

// fileReader is the state of one call of StreamFiles.
type fileReader struct {
	ctx    context.Context
	client *session.Client
	queue  *download.Queue
	// siteQueue and progress are nil without a site cache. With one, a failure in queue is final, and finishRead repeats the read.
	siteQueue     *sitecache.Queue
	progress      *sharedProgress
	outageTimeout time.Duration
	// pending has maxOrderedBytes, of which each file takes its cost. That is at least minCost.
	pending   *semaphore.Weighted
	minCost   int64
	isOrdered bool
	// Files wait in fetched once they are in memory, and in streamed if they are larger than a piece. Each channel has
	// its own receivers, since a large file needs the queue, which waits for the others. In order, all use streamed.
	fetched, streamed chan *fileContent
}

// StreamFiles implements client.Client.ReadFiles.
func StreamFiles(ctx context.Context, c *session.Client, requests iter.Seq2[model.FileRequest, error], options model.ReadFilesOptions) error {
	if options.ReceiverCount < 0 || options.MaxPendingCount < 0 {
		return fmt.Errorf("%w: receiverCount=%d and maxPendingCount=%d must not be negative", model.ErrInvalidArgument, options.ReceiverCount, options.MaxPendingCount)
	}
	receiverCount := cmp.Or(options.ReceiverCount, defaultReceiverCount)
	if options.IsOrdered {
		receiverCount = 1
	}
	group, ctx := errgroup.WithContext(ctx)
	r := &fileReader{
		ctx: ctx, client: c, pending: semaphore.NewWeighted(maxOrderedBytes), isOrdered: receiverCount == 1,
		minCost:       maxOrderedBytes / int64(min(cmp.Or(options.MaxPendingCount, maxPendingCount), maxPendingCount)),
		outageTimeout: cmp.Or(options.OutageTimeout, download.DefaultOutageTimeout),
		fetched:       make(chan *fileContent, maxPendingCount), streamed: make(chan *fileContent, maxPendingCount),
	}
	queueOptions := download.QueueOptions{OutageTimeout: r.outageTimeout}
	if c.Site != nil {
		queueOptions.OutageTimeout = 0
	}
	r.queue = c.Downloader.StartQueue(ctx, queueOptions)
	defer r.queue.Close()
	if c.Site != nil {
		r.siteQueue, r.progress = c.Site.StartQueue(ctx), new(sharedProgress)
		defer r.siteQueue.Close()
	}
	finished := make(chan struct{})
	for index := range receiverCount {
		files := []chan *fileContent{r.streamed, r.fetched}[index%2]
		group.Go(func() error { return r.receiveFiles(files, finished) })
	}
	group.Go(func() error {
		if err := r.requestFiles(requests); err != nil {
			return err
		}
		defer close(finished)
		return r.pending.Acquire(ctx, maxOrderedBytes)
	})
	return group.Wait()
}

func (r *fileReader) requestFiles(requests iter.Seq2[model.FileRequest, error]) error {
	holderMapDone := r.client.RequestHolderMap()
	for request, err := range requests {
		if err != nil {
			return err
		}
		file := &fileContent{reader: r, request: request, cost: r.minCost}
		file.transfer, file.err = newDownloadRequest(request.File, model.ReadOptions{Range: request.Range})
		isStreamed := file.err == nil && file.transfer.Length > download.PieceSize
		isFetched := file.err == nil && file.transfer.Length > 0 && !isStreamed
		usesSite := isFetched && r.client.Site.IsUsable()
		if usesSite || (r.isOrdered && isFetched) {
			file.cost = max(file.cost, file.transfer.Length)
		}
		if r.isOrdered && isFetched {
			file.arrived = make(chan struct{})
		}
		if err := r.pending.Acquire(r.ctx, file.cost); err != nil {
			return err
		}
		session.WaitForTask(r.ctx, holderMapDone)
		if usesSite {
			fetchFromSite(r, file)
		} else if isFetched {
			fetchFromMirrors(r, file)
		}
		if r.isOrdered || isStreamed {
			r.streamed <- file
		} else if !isFetched {
			r.fetched <- file
		}
	}
	return nil
}

func fetchFromSite(r *fileReader, file *fileContent) {
	r.siteQueue.Fetch(newSiteSpan(file.request.File, file.transfer), func(fetched *sitecache.Fetched, _ bool) {
		if fetched != nil {
			file.takeResult(fetched)
		} else if r.ctx.Err() == nil {
			fetchFromMirrors(r, file)
		}
	})
}

func fetchFromMirrors(r *fileReader, file *fileContent) {
	waitForHolderMap(r)
	r.queue.Fetch(file.addSources(), r.isOrdered, func(fetched *download.Fetched) { file.takeResult(fetched) })
}

// waitForHolderMap precedes a request to the mirrors by a client with a site cache, which has had no need for the map.
func waitForHolderMap(r *fileReader) {
	if r.siteQueue != nil && r.client.Holders.Load() == nil {
		session.WaitForTask(r.ctx, r.client.RequestHolderMap())
	}
}

func (r *fileReader) receiveFiles(files <-chan *fileContent, finished <-chan struct{}) error {
	for {
		select {
		case file := <-files:
			if err := file.receive(); err != nil {
				return err
			}
			if err := r.checkOutage(); err != nil {
				return fmt.Errorf("no server answers: %w", err)
			}
			r.pending.Release(file.cost)
		case <-finished:
			return nil
		case <-r.ctx.Done():
			return r.ctx.Err()
		}
	}
}

// checkOutage returns an error once any further read would probably fail too.
func (r *fileReader) checkOutage() error {
	if r.progress == nil {
		return r.queue.CheckOutage()
	}
	if err := r.progress.outageError.Load(); err != nil {
		return *err
	}
	return nil
}
