package download

import (
	"context"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"
)

// The mirror answers nothing until every read has arrived, so the reads beyond the limit can start
// only after the first ones have stopped counting.
func TestReadsBeyondTheLimitWaitAndAStalledMirrorDoesNotStopTheQueue(t *testing.T) {
	const admittedCount, readCount = maxAdmittedBytes / minAdmittedBytes, maxAdmittedBytes/minAdmittedBytes + 8
	object := newTestObject(100)
	arrivals, allArrived := make(chan time.Time, readCount), make(chan struct{})
	mirror := object.startMirror(t, func(writer http.ResponseWriter, request *http.Request, body []byte) {
		arrivals <- time.Now()
		select {
		case <-allArrived:
			sendBody(writer, request, body)
		case <-request.Context().Done():
		}
	})
	downloader := newTestDownloader(t, Options{StallTimeout: time.Minute})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	var reads sync.WaitGroup
	defer reads.Wait()
	startTime := time.Now()
	for range readCount {
		reads.Go(func() {
			if _, err := downloader.Read(ctx, Request{Object: object.Object, Mirrors: []Mirror{mirror.Mirror}}, io.Discard); err != nil {
				t.Error(err)
			}
		})
	}
	for index := range readCount {
		select {
		case arrival := <-arrivals:
			if delay := arrival.Sub(startTime); index >= admittedCount && delay < maxAdmissionTime {
				t.Errorf("request %d arrived after %v, expected at least maxAdmissionTime=%v", index, delay, maxAdmissionTime)
			}
		case <-ctx.Done():
			t.Fatalf("%d of %d requests arrived", index, readCount)
		}
	}
	close(allArrived)
	reads.Wait()
	if !downloader.admissions.TryAcquire(maxAdmittedBytes) {
		t.Error("a finished read still counts against maxAdmittedBytes")
	}
}
