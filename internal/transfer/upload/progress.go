package upload

import (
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

// pollInterval is the time without a write after which a holder is asked how much it has read.
const pollInterval = time.Second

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
		if t.batch.pace.isLagging(t.sentByteCount.Load(), time.Since(startTime)-waitedDuration) {
			reportStall()
		}
		switch idleTime, byteCount := t.batch.Link.MeasureIdleTime(progressTime), t.sentByteCount.Load()+t.readByteCount.Load(); {
		case byteCount >= progressByteCount+progressQuantum:
			progressTime, progressByteCount = time.Now(), byteCount
		case idleTime > failureTimeout+2*diskTime:
			cancel(fmt.Errorf("no progress for %v", time.Since(progressTime).Round(time.Second)))
		case idleTime > t.batch.pace.computeStallTimeout(stallTimeout+diskTime):
			reportStall()
		}
	}
}

// pollHolder asks the holder how much of the request with id it has read, whenever no write shows
// progress. Socket buffers and proxies take megabytes at once. It ends if the holder cannot say.
func (t *transfer) pollHolder(ctx context.Context, flow *Flow, id string) {
	for readBytes := int64(0); readBytes < flow.size; {
		sentByteCount := t.sentByteCount.Load()
		if wakeup.Sleep(ctx, pollInterval) != nil {
			return
		}
		if t.sentByteCount.Load() > sentByteCount {
			continue
		}
		byteCount, err := t.batch.FetchProgress(ctx, t.batch.HTTPClient, t.mirror, id)
		if _, isRefusal := errors.AsType[*download.StatusError](err); isRefusal {
			return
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
