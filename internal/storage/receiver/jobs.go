package receiver

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/inbound"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/relay"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/repair"
)

const (
	// maxJobCount bounds the running jobs, and maxEndedJobCount the results that wait for their publishers.
	maxJobCount      = 64
	maxEndedJobCount = 512
	// jobPollTimeout is how long the question about a running job waits for its end.
	jobPollTimeout = 500 * time.Millisecond
	// defaultSlowJobTimeout leaves a job the time to replace several silent sources.
	defaultSlowJobTimeout = 15 * time.Second
	// saturatedShare of the link or the cap is what jobs get of it beside repairs and readers.
	saturatedShare = 0.25
)

// job is an upload whose bytes come from other holders. It outlasts the publisher's request.
type job struct {
	id          string
	objectsHash signing.Hash
	progress    relay.Progress
	cancel      context.CancelFunc
	// done is closed once result and err are set.
	done   chan struct{}
	result protocol.UploadResult
	err    error
}

// requireRepairRate returns a context that ends when progress has been below the minimum rate of a repair for Config.SlowJobTimeout,
// once offer has expired or repair could do better: the objects are live, the server is not full, and its own link or cap is not the
// cause. The publisher may be gone, and repair waits for the job. The caller calls stop.
func requireRepairRate(ctx context.Context, config *Config, offer protocol.UploadOffer, progress *relay.Progress) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	isIgnoredByRepair := func(object content.Object) bool {
		record, found, _ := config.Ledger.LookupID(object.ID) // After an error the next interval asks again.
		return !found || !record.IsLive()
	}
	interval := cmp.Or(config.SlowJobTimeout, defaultSlowJobTimeout)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for {
			startBytes, startTotalBytes := progress.ReceivedBytes.Load(), config.Fetcher.ReceivedBytes.Load()
			if wakeup.Sleep(ctx, interval) != nil {
				return
			}
			isSlow := float64(progress.ReceivedBytes.Load()-startBytes) < repair.MinBytesPerSecond*interval.Seconds() && progress.DiskTaskCount.Load() == 0
			isSaturated := float64(config.Fetcher.ReceivedBytes.Load()-startTotalBytes) >= saturatedShare*config.Fetcher.GetCapacity()*interval.Seconds()
			isExpired := config.Ledger.Current().Header.Epoch >= offer.LastValidEpoch // A publisher that still runs sends a new offer.
			if isSlow && (isExpired || !isSaturated && !config.Storage.IsFull() && !slices.ContainsFunc(offer.Objects, isIgnoredByRepair)) {
				cancel()
			}
		}
	})
	return ctx, func() { cancel(); watcher.Wait() }
}

// jobTable holds the jobs, oldest first. The zero value is usable.
type jobTable struct {
	mutex          sync.Mutex
	running, ended []*job
	isClosed       bool
}

// startJob runs store in the background.
func (t *jobTable) startJob(id string, objectsHash signing.Hash, store func(context.Context, *relay.Progress) (protocol.UploadResult, error)) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isClosed || len(t.running) == maxJobCount {
		return newUploadError(http.StatusServiceUnavailable, "server is stopping, or busy with %d relayed uploads", maxJobCount)
	}
	ctx, cancel := context.WithCancel(context.Background())
	started := &job{id: id, objectsHash: objectsHash, cancel: cancel, done: make(chan struct{})}
	t.running = append(t.running, started)
	go func() {
		defer close(started.done)
		defer cancel()
		started.result, started.err = store(ctx, &started.progress)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.running = slices.DeleteFunc(t.running, func(other *job) bool { return other == started })
		t.ended = append(t.ended[max(0, len(t.ended)+1-maxEndedJobCount):], started)
	}()
	return nil
}

// stopJobs returns once the running jobs that isSelected accepts have committed what they have.
func (t *jobTable) stopJobs(isSelected func(*job) bool) {
	t.mutex.Lock()
	selected := slices.DeleteFunc(slices.Clone(t.running), func(running *job) bool { return !isSelected(running) })
	t.mutex.Unlock()
	for _, running := range selected {
		running.cancel()
	}
	for _, running := range selected {
		<-running.done
	}
}

func (t *jobTable) close() {
	t.mutex.Lock()
	t.isClosed = true
	t.mutex.Unlock()
	t.stopJobs(func(*job) bool { return true })
}

// pollJob answers [protocol.JobParameter].
func (t *jobTable) pollJob(ctx context.Context, id string) (protocol.UploadResult, error) {
	t.mutex.Lock()
	jobs := slices.Concat(t.running, t.ended)
	t.mutex.Unlock()
	index := slices.IndexFunc(jobs, func(known *job) bool { return known.id == id })
	if index < 0 {
		return protocol.UploadResult{}, newUploadError(http.StatusConflict, "this server has no such job")
	}
	polled := jobs[index]
	inbound.ReportAdmission(ctx) // Only the publisher knows id.
	select {
	case <-polled.done:
	case <-time.After(jobPollTimeout):
	case <-ctx.Done():
	}
	if wakeup.IsClosed(polled.done) {
		return polled.result, polled.err
	}
	return protocol.UploadResult{ReceivedBytes: new(polled.progress.ReceivedBytes.Load()), IsDiskBusy: polled.progress.DiskTaskCount.Load() > 0}, nil
}
