package upload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	// pollInterval is the time without a write after which a holder is asked how much it has read.
	pollInterval = time.Second
	// Other holders depend on a transfer with a relayed item, so it is stalled after unresponsiveTimeout without progress or an answer.
	unresponsiveTimeout = 2500 * time.Millisecond
)

func (t *transfer) watchProgress(ctx context.Context, diskTime time.Duration, reportStall func(), cancel context.CancelCauseFunc) {
	ticker := time.NewTicker(stallTimeout / 4)
	defer ticker.Stop()
	startTime := time.Now()
	progressTime, progressByteCount, waitedDuration := startTime, int64(0), time.Duration(0)
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if waited := time.Duration(t.waitedDuration.Load()); t.isQueued.Load() || waited > waitedDuration {
			progressTime, waitedDuration = time.Now(), waited
			continue
		}
		if byteCount := t.sentByteCount.Load() + t.readByteCount.Load(); byteCount >= progressByteCount+progressQuantum {
			progressTime, progressByteCount = time.Now(), byteCount
		}
		idleTime, silentTime := t.batch.Link.MeasureIdleTime(progressTime), t.batch.Link.MeasureIdleTime(getLatest(progressTime, *cmp.Or(t.aliveTime.Load(), &startTime)))
		if t.hasRelayedItem && t.batch.FetchProgress != nil && silentTime > unresponsiveTimeout && !t.isSilent.Swap(true) {
			t.batch.Link.loads.recordOutcome(t.mirror.ID, true)
			reportStall()
		}
		if t.sources != nil { // awaitJob judges the rest.
			idleTime, diskTime = silentTime, 0
		} else if idleTime > t.batch.pace.computeStallTimeout(stallTimeout+diskTime) || t.batch.pace.isLagging(t.sentByteCount.Load(), time.Since(startTime)-waitedDuration) {
			reportStall()
		}
		if idleTime > failureTimeout+2*diskTime {
			cancel(fmt.Errorf("no progress for %v", idleTime.Round(time.Second)))
		}
	}
}

// pollHolder asks the holder how much of the request with id it has read, whenever no write shows
// progress. Socket buffers and proxies take megabytes at once. It cancels the request to a slow feeder.
func (t *transfer) pollHolder(ctx context.Context, flow *Flow, id string, cancel context.CancelCauseFunc) {
	isFeederSlow := t.newFeederCheck(flow)
	for readBytes := int64(0); readBytes < flow.size || t.hasRelayedItem; {
		sentByteCount := t.sentByteCount.Load()
		if wakeup.Sleep(ctx, pollInterval) != nil {
			return
		}
		if isFeederSlow() {
			cancel(errSlowFeeder)
		}
		if t.sentByteCount.Load() > sentByteCount {
			continue
		}
		byteCount, err := t.batch.FetchProgress(ctx, t.batch.HTTPClient, t.mirror, id)
		if _, isRefusal := errors.AsType[*download.StatusError](err); isRefusal || err == nil {
			t.aliveTime.Store(new(time.Now()))
		}
		addedBytes := flow.recordRead(byteCount)
		readBytes += addedBytes
		t.readByteCount.Add(addedBytes)
	}
}

// FetchProgress is the value of Batch.FetchProgress for holders that are reached over HTTP.
func FetchProgress(ctx context.Context, httpClient *http.Client, mirror download.Mirror, id string) (int64, error) {
	const maxAnswerBytes = 16
	ctx, cancel := context.WithTimeout(ctx, failureTimeout/2)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, mirror.URL+protocol.UploadRoute+"?"+protocol.ProgressParameter+"="+id, nil)
	if err != nil {
		return 0, err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return 0, err
	}
	defer func() { _ = response.Body.Close() }()
	data, err := download.ReadResponse(response, maxAnswerBytes)
	if err != nil {
		return 0, err
	}
	return signing.Decode[int64](data)
}
