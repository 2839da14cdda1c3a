package download

import (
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

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

type fakeLocator struct {
	candidates, servers []Mirror
	// isSilent makes FindCandidates wait until its context ends.
	isSilent  bool
	listCount atomic.Int64
}

func (l *fakeLocator) FindCandidates(ctx context.Context, _ content.Object) []Mirror {
	if l.isSilent {
		<-ctx.Done()
	}
	return slices.Clone(l.candidates)
}

func (l *fakeLocator) ListServers(context.Context, content.Object) []Mirror {
	l.listCount.Add(1)
	return slices.Clone(l.servers)
}

var sendNotFound = sendStatus(http.StatusNotFound)

func TestReadReachesTheOnlyHolderWhereverItIsListed(t *testing.T) {
	object := newTestObject(2*PieceSize + 5000)
	silent, _ := object.startMirrors(t, 40, neverRespond)
	empty, _ := object.startMirrors(t, 40, sendNotFound)
	holder := object.startMirror(t, sendBody).Mirror
	liars := []Mirror{
		object.startMirror(t, flipLastByte).Mirror, object.startMirror(t, sendStatus(http.StatusGone)).Mirror,
		object.startMirror(t, sendStatus(http.StatusTooManyRequests, "Retry-After", "1")).Mirror,
	}
	all := slices.Concat(silent, empty, liars, []Mirror{holder})
	for name, request := range map[string]Request{
		"candidate behind silent mirrors": {Mirrors: silent[:2], Locator: &fakeLocator{candidates: []Mirror{holder}}},
		"candidate without mirrors":       {Locator: &fakeLocator{candidates: []Mirror{holder}}},
		"search behind silent mirrors":    {Mirrors: silent[:7], Locator: &fakeLocator{candidates: silent[:14], servers: all}},
		"search behind empty mirrors":     {Mirrors: empty[:7], Locator: &fakeLocator{candidates: empty[:14], servers: all}},
		"search behind liars":             {Mirrors: liars, Locator: &fakeLocator{servers: all}},
		"search without candidates":       {Mirrors: empty[:1], Locator: &fakeLocator{isSilent: true, servers: all}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expectRead(t, newTestDownloader(t, Options{StallTimeout: time.Hour}), object, request)
		})
	}
}

// lateLocator answers ListServers only once release is closed.
type lateLocator struct {
	fakeLocator
	known   []Mirror
	release chan struct{}
}

func (l *lateLocator) ListKnownServers(content.ID) []Mirror { return slices.Clone(l.known) }

func (l *lateLocator) ListServers(ctx context.Context, object content.Object) []Mirror {
	select {
	case <-l.release:
	case <-ctx.Done():
	}
	return l.fakeLocator.ListServers(ctx, object)
}

func TestSearchAsksKnownServersWhileItWaitsForTheCompleteList(t *testing.T) {
	t.Parallel()
	object, locator := newTestObject(5000), &lateLocator{release: make(chan struct{})}
	releaseList := sync.OnceFunc(func() { close(locator.release) })
	locator.known, _ = object.startMirrors(t, 1, func(writer http.ResponseWriter, request *http.Request, body []byte) {
		sendNotFound(writer, request, body)
		releaseList()
	})
	locator.servers, _ = object.startMirrors(t, 1, sendBody)
	expectRead(t, newTestDownloader(t, Options{}), object, Request{Locator: locator})
}

func TestReadsOfALocatedObjectAskOnlyItsHolder(t *testing.T) {
	object := newTestObject(5000)
	empty, countRequests := object.startMirrors(t, 30, sendNotFound)
	var hasMoved atomic.Bool
	respondIf := func(isMoved bool) behavior {
		return func(writer http.ResponseWriter, request *http.Request, body []byte) {
			map[bool]behavior{true: sendBody, false: sendNotFound}[hasMoved.Load() == isMoved](writer, request, body)
		}
	}
	locator := &fakeLocator{servers: append(empty, object.startMirror(t, respondIf(false)).Mirror, object.startMirror(t, respondIf(true)).Mirror)}
	downloader, request := newTestDownloader(t, Options{HedgeDelay: time.Hour}), Request{Mirrors: empty[:7], Locator: locator}
	for range 20 {
		expectRead(t, downloader, object, request)
	}
	if actual := countRequests(); actual > int64(len(empty)) {
		t.Errorf("requestCount=%d on %d servers without the object, expected at most one each", actual, len(empty))
	}
	hasMoved.Store(true)
	expectRead(t, downloader, object, request)
}

func TestPopularLostObjectIsSearchedOnce(t *testing.T) {
	object := newTestObject(5000)
	listed, _ := object.startMirrors(t, 2, sendNotFound)
	others, countRequests := object.startMirrors(t, 40, sendNotFound)
	blocked := object.startMirror(t, sendBody)
	downloader := newTestDownloader(t, Options{IsBlocked: func(id signing.PublicKey) bool { return id == blocked.ID }})
	request := Request{Object: object.Object, Mirrors: listed, Locator: &fakeLocator{servers: append(others, blocked.Mirror)}}
	var reads sync.WaitGroup
	startTime := time.Now()
	for range 20 {
		reads.Go(func() {
			for range 10 {
				if _, err := downloader.Read(t.Context(), request, io.Discard); !errors.Is(err, ErrUnavailable) || strings.Count(err.Error(), "HTTP 404") > maxNamedMirrorCount {
					t.Errorf("err=%v, expected ErrUnavailable with at most %d mirrors", err, maxNamedMirrorCount)
				}
			}
		})
	}
	reads.Wait()
	searchCount := 1 + int64(time.Since(startTime)/(10*time.Second))
	if actual := countRequests(); actual < int64(len(others)) || actual > searchCount*int64(len(others)) {
		t.Errorf("requestCount=%d on %d servers, expected one each for at most %d searches", actual, len(others), searchCount)
	}
}

func TestWaitingReadLeadsTheSearchOfACancelledOne(t *testing.T) {
	object := newTestObject(5000)
	ctx, cancel := context.WithCancel(t.Context())
	downloader, isFirstRequest := newTestDownloader(t, Options{StallTimeout: time.Hour}), make(chan struct{})
	holder := object.startMirror(t, func(writer http.ResponseWriter, request *http.Request, body []byte) {
		if ctx.Err() == nil {
			close(isFirstRequest)
			<-request.Context().Done()
		}
		sendBody(writer, request, body)
	})
	request := Request{Object: object.Object, Locator: &fakeLocator{servers: []Mirror{holder.Mirror}}}
	var reads sync.WaitGroup
	reads.Go(func() { _, _ = downloader.Read(ctx, request, io.Discard) })
	<-isFirstRequest
	reads.Go(func() { expectRead(t, downloader, object, request) })
	waitUntil(t, func() bool { return downloader.Statistics().SearchCount == 2 })
	cancel()
	reads.Wait()
}

func TestSlowTransferCausesNoSearch(t *testing.T) {
	t.Parallel()
	object := newTestObject(5000)
	slow := object.startMirror(t, func(writer http.ResponseWriter, _ *http.Request, body []byte) {
		writer.(http.Flusher).Flush()
		time.Sleep(3 * time.Second) // Longer than the silence threshold of 2 s.
		_, _ = writer.Write(body)
	})
	locator := new(fakeLocator)
	expectRead(t, newTestDownloader(t, Options{HedgeDelay: time.Second / 2}), object, Request{Mirrors: []Mirror{slow.Mirror}, Locator: locator})
	if actual := locator.listCount.Load(); actual != 0 {
		t.Errorf("listCount=%d, expected no search", actual)
	}
}

func TestHolderThatWasBusyDuringTheSearchIsAskedAgain(t *testing.T) {
	t.Parallel()
	object := newTestObject(5000)
	request := Request{Locator: &fakeLocator{servers: []Mirror{object.startMirror(t, refuseFirstRequest()).Mirror}}}
	expectRead(t, newTestDownloader(t, Options{}), object, request)
}

func TestSearchReplacesALocationThatHasBeenBlocked(t *testing.T) {
	object := newTestObject(5000)
	blocked, holder := object.startMirror(t, sendBody), object.startMirror(t, sendBody)
	var isBlocked atomic.Bool
	downloader := newTestDownloader(t, Options{IsBlocked: func(id signing.PublicKey) bool { return isBlocked.Load() && id == blocked.ID }})
	expectRead(t, downloader, object, Request{Locator: &fakeLocator{servers: []Mirror{blocked.Mirror}}})
	isBlocked.Store(true)
	blocked.requestCount.Store(0)
	expectRead(t, downloader, object, Request{Locator: &fakeLocator{servers: []Mirror{holder.Mirror}}})
	if actual := downloader.Statistics().SearchCount; actual > 2 || blocked.requestCount.Load() > 0 {
		t.Errorf("searchCount=%d requestCount=%d on the blocked mirror, expected at most 2 and 0", actual, blocked.requestCount.Load())
	}
}
