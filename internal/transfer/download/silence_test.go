package download

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// startMirrors returns count mirrors with one behavior, and a function that sums their requests.
func (o *testObject) startMirrors(t testing.TB, count int, respond behavior) (mirrors []Mirror, countRequests func() int64) {
	var started []*mockMirror
	for range count {
		mirror := o.startMirror(t, respond)
		started, mirrors = append(started, mirror), append(mirrors, mirror.Mirror)
	}
	return mirrors, func() (total int64) {
		for _, mirror := range started {
			total += mirror.requestCount.Load()
		}
		return total
	}
}

// expectRead fails if request does not deliver object within the 30 s that plain clients often allow.
func expectRead(t *testing.T, downloader *Downloader, object *testObject, request Request) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	var output bytes.Buffer
	request.Object = object.Object
	if _, err := downloader.Read(ctx, request, &output); err != nil || !bytes.Equal(output.Bytes(), object.data) {
		t.Errorf("Read wrote %d of %d bytes, err=%v", output.Len(), object.Size, err)
	}
}

// With one mirror for each delay of 8 × 250 ms, the read would take 46 s.
func TestExhaustedHedgeBudgetDoesNotAddUpOverSilentMirrors(t *testing.T) {
	t.Parallel()
	object := newTestObject(5000)
	silent, _ := object.startMirrors(t, 23, neverRespond)
	downloader := newTestDownloader(t, Options{HedgeDelay: 250 * time.Millisecond, StallTimeout: time.Hour})
	downloader.hedges.debt.Store(1 << 30)
	expectRead(t, downloader, object, Request{Mirrors: append(silent, object.startMirror(t, sendBody).asUnverified())})
}

// refuseFirstRequest answers once with 503 and Retry-After.
func refuseFirstRequest() behavior {
	var hasRefused atomic.Bool
	return func(writer http.ResponseWriter, request *http.Request, body []byte) {
		if hasRefused.Swap(true) {
			sendBody(writer, request, body)
		} else {
			sendStatus(http.StatusServiceUnavailable, "Retry-After", "1")(writer, request, body)
		}
	}
}

func TestBusyMirrorIsAskedAgainWhileAnotherIsSilent(t *testing.T) {
	t.Parallel()
	object := newTestObject(5000)
	mirrors := []Mirror{object.startMirror(t, refuseFirstRequest()).Mirror, object.startMirror(t, neverRespond).Mirror}
	expectRead(t, newTestDownloader(t, Options{StallTimeout: time.Hour}), object, Request{Mirrors: mirrors})
}

func TestRetirementClaimEndsTheWaitForASilentMirror(t *testing.T) {
	object := newTestObject(5000)
	mirrors := []Mirror{object.startMirror(t, sendStatus(http.StatusGone)).Mirror, object.startMirror(t, neverRespond).Mirror}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	request := Request{Object: object.Object, Mirrors: mirrors, StopsAtRetirement: true}
	if _, err := newTestDownloader(t, Options{StallTimeout: time.Hour}).Read(ctx, request, io.Discard); !errors.Is(err, ErrRetired) {
		t.Errorf("err=%v, expected ErrRetired", err)
	}
}

func TestReadsWaitForASilentMirrorWithoutRequests(t *testing.T) {
	t.Parallel()
	const readCount = 200
	object, resumed := newTestObject(100), make(chan struct{})
	mirror := object.startMirror(t, waitForResume(resumed))
	downloader := newTestDownloader(t, Options{StallTimeout: time.Hour})
	health := downloader.health.lookup(mirror.URL)
	health.silence.recordTimeout(time.Now().Add(-time.Hour), time.Now(), minSilenceTime)
	var reads sync.WaitGroup
	startReads := func(count int) {
		for range count {
			reads.Go(func() { expectRead(t, downloader, object, Request{Mirrors: []Mirror{mirror.Mirror}}) })
		}
	}
	startReads(maxSilentInFlight)
	waitUntil(t, func() bool { return mirror.requestCount.Load() == maxSilentInFlight })
	startReads(readCount)
	time.Sleep(time.Second)
	if actual := mirror.requestCount.Load(); actual != maxSilentInFlight {
		t.Errorf("requestCount=%d after %d further reads, expected %d", actual, readCount, maxSilentInFlight)
	}
	close(resumed)
	reads.Wait()
	if downloader.IsSilent(mirror.URL) {
		t.Error("the mirror counts as silent after a response")
	}
}

func TestDeadlineErrorNamesTheSilentMirror(t *testing.T) {
	t.Parallel()
	object := newTestObject(100)
	mirror := object.startMirror(t, neverRespond)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := newTestDownloader(t, Options{}).Read(ctx, Request{Object: object.Object, Mirrors: []Mirror{mirror.Mirror}}, io.Discard)
	if !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), mirror.URL) {
		t.Errorf("err=%v, expected context.DeadlineExceeded and %s", err, mirror.URL)
	}
}

func TestHedgeDelayFollowsASlowLinkButNotAPause(t *testing.T) {
	const latency = 5 * time.Second
	for interval, expected := range map[time.Duration]time.Duration{time.Millisecond: initialHedgeDelay, latency: maxHedgeDelay} {
		downloader, start := newTestDownloader(t, Options{}), time.Now()
		for range 32 {
			done := &attempt{start: start, latency: latency, health: new(mirrorHealth)}
			done.health.silence.recordTimeout(start, start.Add(latency), minSilenceTime)
			done.health.silence.recordResponse(start.Add(latency))
			downloader.recordSuccess(done)
			start = start.Add(interval)
		}
		if actual := downloader.computeHedgeDelay(); actual != expected {
			t.Errorf("hedge delay after requests at interval=%v with latency=%v is %v, expected %v", interval, latency, actual, expected)
		}
	}
}

func TestMirrorThatAnswersOtherRequestsIsNotSilent(t *testing.T) {
	var state silence
	start := time.Now().Add(-time.Minute)
	state.recordResponse(start.Add(time.Second))
	state.recordTimeout(start, time.Now(), minSilenceTime)
	if state.isSuspected() {
		t.Error("a late request made a mirror suspected that has responded since its start")
	}
	state.recordTimeout(start.Add(2*time.Second), time.Now(), minSilenceTime)
	if !state.isConfirmed.Load() {
		t.Error("the mirror is not silent after a request was unanswered for 58 s")
	}
}

func TestHedgeSkipsSilentMirrorsWhoseBackoffHasEnded(t *testing.T) {
	var table healthTable
	mirrors := []Mirror{{URL: "silent", Verified: true}, {URL: "unverified"}}
	table.lookup("silent").silence.recordTimeout(time.Now().Add(-time.Minute), time.Now(), minSilenceTime)
	var actual []string
	for _, isFirst := range []bool{false, true} {
		selected, _ := table.selectBest(mirrors, time.Now(), false, isFirst)
		actual = append(actual, selected.URL)
	}
	if expected := []string{"unverified", "silent"}; !slices.Equal(actual, expected) {
		t.Errorf("selectBest for a hedge and for a first attempt = %v, expected %v", actual, expected)
	}
}

func waitForResume(resumed <-chan struct{}) behavior {
	return func(writer http.ResponseWriter, request *http.Request, body []byte) {
		select {
		case <-resumed:
			sendBody(writer, request, body)
		case <-request.Context().Done():
		}
	}
}

func waitUntil(t *testing.T, isMet func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !isMet(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Error("the condition was not met within 20 s")
			return
		}
	}
}
