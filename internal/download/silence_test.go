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

func TestBusyMirrorIsAskedAgainWhileAnotherIsSilent(t *testing.T) {
	t.Parallel()
	object := newTestObject(5000)
	var hasRefused atomic.Bool
	busy := object.startMirror(t, func(writer http.ResponseWriter, request *http.Request, body []byte) {
		if hasRefused.Swap(true) {
			sendBody(writer, request, body)
		} else {
			sendStatus(http.StatusServiceUnavailable, "Retry-After", "1")(writer, request, body)
		}
	})
	mirrors := []Mirror{busy.Mirror, object.startMirror(t, neverRespond).Mirror}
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

func TestSilentMirrorHoldsFewSocketsAndServesAllReadsAfterItResumes(t *testing.T) {
	t.Parallel()
	const readCount = 200
	object, resumed := newTestObject(100), make(chan struct{})
	mirror := object.startMirror(t, func(writer http.ResponseWriter, request *http.Request, body []byte) {
		<-resumed
		sendBody(writer, request, body)
	})
	downloader := newTestDownloader(t, Options{StallTimeout: time.Hour})
	target, err := downloader.pool.findEndpoint(mirror.URL)
	if err != nil {
		t.Fatal(err)
	}
	target.gate.unansweredSince = time.Now().Add(-time.Hour)
	var reads sync.WaitGroup
	for range readCount {
		reads.Go(func() { expectRead(t, downloader, object, Request{Mirrors: []Mirror{mirror.Mirror}}) })
	}
	for deadline := time.Now().Add(20 * time.Second); !downloader.IsSilent(mirror.URL) && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
	if actual := mirror.requestCount.Load(); actual != reservedPendingCount || !downloader.IsSilent(mirror.URL) {
		t.Errorf("requestCount=%d isSilent=%v after %d reads, expected %d and true", actual, downloader.IsSilent(mirror.URL), readCount, reservedPendingCount)
	}
	close(resumed)
	if reads.Wait(); downloader.IsSilent(mirror.URL) || target.gate.pendingCount != 0 {
		t.Errorf("isSilent=%v pendingCount=%d after the reads, expected false and 0", downloader.IsSilent(mirror.URL), target.gate.pendingCount)
	}
}

func TestPendingConnectionsOfAllDownloadersShareOneLimit(t *testing.T) {
	pools, targets := [2]*connectionPool{newConnectionPool(Options{}), newConnectionPool(Options{})}, [2]*endpoint{{}, {}}
	var pendingCounts [2]int
	for index, target := range targets {
		for target.gate.tryAcquire(time.Hour) {
			pendingCounts[index]++
		}
	}
	if expected := [2]int{reservedPendingCount + maxSharedPendingCount, reservedPendingCount}; pendingCounts != expected {
		t.Errorf("pendingCounts=%v, expected %v", pendingCounts, expected)
	}
	for index, target := range targets {
		for range pendingCounts[index] {
			pools[index].releasePending(target, false)
		}
	}
	if actual := sharedPendingCount.Load(); actual != 0 {
		t.Errorf("sharedPendingCount=%d after every release, expected 0", actual)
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

func TestMirrorThatAnswersOtherRequestsIsNotSilent(t *testing.T) {
	var state silence
	start := time.Now().Add(-time.Minute)
	state.recordResponse(start.Add(time.Second))
	if state.recordTimeout(start, time.Now(), minSilenceTime); state.isSuspected() {
		t.Error("a late request made a mirror suspected that has responded since its start")
	}
	if state.recordTimeout(start.Add(2*time.Second), time.Now(), minSilenceTime); !state.isConfirmed.Load() {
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
