package download

import (
	"bytes"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/usage"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

// splitObjectBytes is above the initial TCP window of loopback, and its last group is short.
const splitObjectBytes = PieceSize - 1000

// newSplittingDownloader returns a Downloader that has measured its link, and takes the region "us" for distant.
func newSplittingDownloader(t *testing.T) *Downloader {
	downloader, large := newTestDownloader(t, Options{HedgeDelay: time.Minute}), newTestObject(16*PieceSize)
	_, err := downloader.Read(t.Context(), Request{Object: large.Object, Mirrors: []Mirror{large.startMirror(t, sendBody).Mirror}}, io.Discard)
	require.NoError(t, err)
	downloader.UseScheduler(func(scheduler *schedule.Scheduler) { scheduler.AssumeRoundTrip("us", time.Second) })
	return downloader
}

func isLaterPart(request *http.Request) bool { return request.URL.Query().Get("offset") != "0" }

// countBytes returns sendBody, after it has added what a server counts to byteCount.
func countBytes(byteCount *atomic.Int64) behavior {
	return func(writer http.ResponseWriter, request *http.Request, body []byte) {
		if length, err := strconv.ParseInt(request.URL.Query().Get("length"), 10, 64); err == nil && request.Header.Get(usage.UncountedHeader) == "" {
			byteCount.Add(usage.ParseCountedBytes(request.Header.Get(usage.CountedBytesHeader), length, PieceSize))
		}
		sendBody(writer, request, body)
	}
}

func TestSplitRequestDeliversItsPartsInOrderAndCountsAll(t *testing.T) {
	object, laterSent := newTestObject(splitObjectBytes), make(chan struct{}, 8)
	var countedBytes atomic.Int64
	distant := object.startMirror(t, func(writer http.ResponseWriter, request *http.Request, body []byte) {
		if isLaterPart(request) {
			defer func() { laterSent <- struct{}{} }()
		} else {
			select {
			case <-laterSent:
			case <-request.Context().Done():
			}
		}
		countBytes(&countedBytes)(writer, request, body)
	})
	distant.Region = "us"
	var output bytes.Buffer
	_, err := newSplittingDownloader(t).Read(t.Context(), Request{Object: object.Object, Mirrors: []Mirror{distant.Mirror}}, &output)
	require.NoError(t, err)
	if !bytes.Equal(output.Bytes(), object.data) || distant.requestCount.Load() < 2 || countedBytes.Load() != object.Size {
		t.Errorf("byteCount=%d requestCount=%d countedBytes=%d, expected the object from several requests, counted once", output.Len(), distant.requestCount.Load(), countedBytes.Load())
	}
}

func TestRefusedPartChangesNoByteCount(t *testing.T) {
	object := newTestObject(splitObjectBytes)
	for _, refusesLater := range []bool{false, true} {
		var countedBytes atomic.Int64
		answered := make(chan struct{}, 8)
		distant := object.startMirror(t, func(writer http.ResponseWriter, request *http.Request, body []byte) {
			if isLaterPart(request) != refusesLater {
				countBytes(&countedBytes)(writer, request, body)
				answered <- struct{}{}
				return
			}
			select {
			case <-answered:
			case <-request.Context().Done():
			}
			sendStatus(http.StatusNotFound)(writer, request, body)
			answered <- struct{}{}
		})
		distant.Region = "us"
		mirrors := []Mirror{distant.Mirror, object.startMirror(t, countBytes(&countedBytes)).asUnverified()}
		_, err := newSplittingDownloader(t).Read(t.Context(), Request{Object: object.Object, Mirrors: mirrors}, io.Discard)
		if err != nil || countedBytes.Load() != object.Size {
			t.Errorf("refusesLater=%t: countedBytes=%d err=%v, expected %d", refusesLater, countedBytes.Load(), err, object.Size)
		}
	}
}

func TestReadSurvivesTheFailureOfAnyPart(t *testing.T) {
	object := newTestObject(splitObjectBytes)
	for name, fail := range map[string]behavior{"wrong": flipLastByte, "truncated": truncateBody, "refused": sendStatus(http.StatusNotFound)} {
		for _, failsLater := range []bool{false, true} {
			distant := object.startMirror(t, func(writer http.ResponseWriter, request *http.Request, body []byte) {
				if isLaterPart(request) == failsLater {
					fail(writer, request, body)
				} else {
					sendBody(writer, request, body)
				}
			})
			distant.Region = "us"
			mirrors := []Mirror{distant.Mirror, object.startMirror(t, sendBody).asUnverified()}
			var output bytes.Buffer
			_, err := newSplittingDownloader(t).Read(t.Context(), Request{Object: object.Object, Mirrors: mirrors}, &output)
			if err != nil || !bytes.Equal(output.Bytes(), object.data) {
				t.Errorf("%s, failsLater=%t: byteCount=%d err=%v, expected the object", name, failsLater, output.Len(), err)
			}
		}
	}
}

func TestCacheFillIsNotSplit(t *testing.T) {
	object := newTestObject(splitObjectBytes)
	distant := object.startMirror(t, sendBody)
	distant.Region = "us"
	require.NoError(t, newSplittingDownloader(t).ReadWithProof(t.Context(), Request{Object: object.Object, Mirrors: []Mirror{distant.Mirror}}, io.Discard))
	if actual := distant.requestCount.Load(); actual != 1 {
		t.Errorf("requestCount=%d, expected 1, whose proof covers the piece", actual)
	}
}

// The first part is refused only after the client has read the wrong bytes and closed their connection.
func TestKnownIssueFailedPartHidesWrongBytesOfALaterOne(t *testing.T) {
	object, rejected := newTestObject(splitObjectBytes), make(chan struct{}, 8)
	var hasRefused atomic.Bool
	distant := object.startMirror(t, func(writer http.ResponseWriter, request *http.Request, body []byte) {
		if isLaterPart(request) {
			body[len(body)/2] ^= 1
			writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
			_, _ = writer.Write(body[:len(body)-1]) // The last byte keeps the response open.
			writer.(http.Flusher).Flush()
			<-request.Context().Done()
			rejected <- struct{}{}
			return
		}
		select {
		case <-rejected:
			hasRefused.Store(true)
			sendStatus(http.StatusNotFound)(writer, request, body)
		case <-request.Context().Done():
		}
	})
	distant.Region = "us"
	var reportCount atomic.Int64
	downloader := newSplittingDownloader(t)
	downloader.options.OnWrongBytes = func(Mirror, content.Object, int64) { reportCount.Add(1) }
	mirrors := []Mirror{distant.Mirror, object.startMirror(t, sendBody).asUnverified()}
	_, err := downloader.Read(t.Context(), Request{Object: object.Object, Mirrors: mirrors}, io.Discard)
	require.NoError(t, err)
	require.Equal(t, "hasRefused", hasRefused.Load(), true)
	knownissue.ExpectFailure(t, reportCount.Load() > 0, "reportCount=%d after wrong bytes in a later part", reportCount.Load())
}
