package download

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"
)

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func TestReadContinuesAfterAMirrorFailsMidSegment(t *testing.T) {
	object := newTestObject(SegmentSize - 7)
	sendHalf := func(writer http.ResponseWriter, request *http.Request, body []byte) {
		writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
		_, _ = writer.Write(body[:len(body)/2])
		<-request.Context().Done()
	}
	// It has a newer epoch, in which the path has changed.
	sendUnlessPath := func(writer http.ResponseWriter, request *http.Request, body []byte) {
		if request.URL.Query().Has("path") {
			sendStatus(http.StatusConflict, EpochHeader, "9")(writer, request, body)
		} else {
			sendBody(writer, request, body)
		}
	}
	for _, fault := range []behavior{flipLastByte, truncateBody, sendHalf} {
		mirrors := []Mirror{object.startMirror(t, fault).Mirror, object.startMirror(t, sendUnlessPath).asUnverified()}
		var output bytes.Buffer
		request := Request{Object: object.Object, Offset: 100, Path: "f", Mirrors: mirrors}
		result, err := newTestDownloader(t, Options{}).Read(t.Context(), request, &output)
		if errors.Is(err, ErrStale) && output.Len() == 0 {
			continue // The hedge answered before the first mirror did.
		}
		if err != nil || result.ByteCount != object.Size-100 || !bytes.Equal(output.Bytes(), object.data[100:]) {
			t.Errorf("Read = %d bytes, %v; expected each byte once", output.Len(), err)
		}
	}
}

func TestOutputErrorEndsTheReadAndBlamesNoMirror(t *testing.T) {
	expected := errors.New("disk full")
	for _, size := range []int{100, SegmentSize, 3 * SegmentSize} {
		object, writeCount := newTestObject(size), 0
		downloader := newTestDownloader(t, Options{})
		request := Request{Object: object.Object, Mirrors: []Mirror{object.startMirror(t, sendBody).Mirror, object.startMirror(t, sendBody).Mirror}}
		_, err := downloader.Read(t.Context(), request, writerFunc(func([]byte) (int, error) {
			writeCount++
			return 0, expected
		}))
		if !errors.Is(err, expected) || writeCount != 1 || downloader.Statistics().FailureCount != 0 {
			t.Errorf("size=%d: error = %v after %d writes, %+v", size, err, writeCount, downloader.Statistics())
		}
	}
}

func TestSlowOutputIsNotAReasonToHedge(t *testing.T) {
	downloader, start := New(Options{HedgeDelay: time.Second}), time.Now().Add(-time.Minute)
	writing, resumed := &attempt{start: start}, &attempt{start: start}
	writing.isWriting.Store(true)
	resumed.outputTime.Store(int64(2 * time.Minute))
	for current, expected := range map[*attempt]bool{writing: false, resumed: false, {start: start}: true} {
		if actual := downloader.computeHedgeTime([]*attempt{current}).Before(time.Now()); actual != expected {
			t.Errorf("isWriting=%v outputTime=%d: hedge is due = %v", current.isWriting.Load(), current.outputTime.Load(), actual)
		}
	}
}

func TestHedgesAreLimitedToOneInTenRequestsAfterABurst(t *testing.T) {
	var budget hedgeBudget
	hedgeCount := 0
	for range 1000 {
		budget.earn()
		if budget.isAvailable() {
			budget.spend(1)
			hedgeCount++
		}
	}
	if expected := maxHedgeBurst + 1000/requestsPerHedge; hedgeCount != expected {
		t.Errorf("%d hedges in 1000 late requests, expected %d", hedgeCount, expected)
	}
}

func TestSmallReadsKeepToConnectedMirrorsAndStillExplore(t *testing.T) {
	var table healthTable
	now := time.Now()
	mirrors := []Mirror{{URL: "new", Verified: true}, {URL: "connected", Verified: true}, {URL: "unverified"}}
	for _, url := range []string{"connected", "unverified"} {
		table.lookup(url).addLatency(time.Millisecond)
		table.lookup(url).succeededAt.Store(now.UnixNano())
	}
	for inFlight := range maxPreferredInFlight {
		if actual, _ := table.selectBest(mirrors, now, true, true); actual.URL != "connected" {
			t.Errorf("selectBest with inFlight=%d = %s, expected the connected mirror", inFlight, actual.URL)
		}
	}
	if actual, _ := table.selectBest(mirrors, now, true, true); actual.URL != "new" {
		t.Errorf("selectBest beside a busy mirror = %s, expected the new verified mirror", actual.URL)
	}
	if !table.startExploration(now) || table.startExploration(now.Add(explorationInterval/2)) || !table.startExploration(now.Add(explorationInterval)) {
		t.Error("startExploration must return true once in each explorationInterval")
	}
}

func TestCancellationEndsAReadOnAReusedConnection(t *testing.T) {
	object := newTestObject(100)
	ctx, cancel := context.WithCancel(t.Context())
	var isWarm atomic.Bool
	mirror := object.startMirror(t, func(writer http.ResponseWriter, request *http.Request, body []byte) {
		if !isWarm.Swap(true) {
			sendBody(writer, request, body)
			return
		}
		cancel()
		neverRespond(writer, request, body)
	})
	downloader := newTestDownloader(t, Options{StallTimeout: time.Hour, HedgeDelay: time.Hour})
	for _, expected := range []error{nil, context.Canceled} {
		if _, err := downloader.Read(ctx, Request{Object: object.Object, Mirrors: []Mirror{mirror.Mirror}}, io.Discard); !errors.Is(err, expected) {
			t.Errorf("Read: error = %v, expected %v", err, expected)
		}
	}
}

func TestHedgeOfAWholeSegmentCostsTenSmallOnes(t *testing.T) {
	var budget hedgeBudget
	hedgeCount := 0
	for ; budget.isAvailable(); hedgeCount++ {
		budget.spend(SegmentSize)
	}
	if expected := maxHedgeBurst / 10; hedgeCount != expected {
		t.Errorf("the burst has %d hedges of whole segments, expected %d", hedgeCount, expected)
	}
}
