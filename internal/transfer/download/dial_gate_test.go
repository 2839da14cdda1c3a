package download

import (
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"
)

func TestSilentMirrorHoldsFewSocketsAndServesAllReadsAfterItResumes(t *testing.T) {
	t.Parallel()
	const readCount = 200
	object, resumed := newTestObject(100), make(chan struct{})
	mirror := object.startMirror(t, waitForResume(resumed))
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
	waitUntil(t, func() bool { return downloader.IsSilent(mirror.URL) })
	if actual := mirror.requestCount.Load(); actual != reservedPendingCount || !downloader.IsSilent(mirror.URL) {
		t.Errorf("requestCount=%d isSilent=%v after %d reads, expected %d and true", actual, downloader.IsSilent(mirror.URL), readCount, reservedPendingCount)
	}
	close(resumed)
	reads.Wait()
	if downloader.IsSilent(mirror.URL) || target.gate.pendingCount != 0 {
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

func TestRepeatedRefusalIsRememberedOnlyForItsLifetime(t *testing.T) {
	pool, target, refusal := newConnectionPool(Options{}), new(endpoint), errors.New("connection refused")
	expectRefusal := func(step string, expected error) {
		t.Helper()
		if actual := target.gate.findRefusal(); !errors.Is(actual, expected) {
			t.Errorf("findRefusal %s = %v, expected %v", step, actual, expected)
		}
	}
	for range minRefusalCount {
		expectRefusal("before minRefusalCount", nil)
		pool.recordDial(target, refusal)
	}
	target.gate.refusedAt = time.Now().Add(time.Hour)
	expectRefusal("within refusalLifetime", refusal)
	target.gate.refusedAt = time.Now().Add(-refusalLifetime)
	expectRefusal("after refusalLifetime", nil)
	expectRefusal("beside the first dial after refusalLifetime", nil)
	pool.recordDial(target, nil)
	expectRefusal("after a connection", nil)
}

func TestOldRefusalDoesNotFailAReadFromARestartedMirror(t *testing.T) {
	object, downloader := newTestObject(8*SegmentSize), newTestDownloader(t, Options{})
	holder := object.startMirror(t, sendBody)
	address, request := holder.server.Listener.Addr().String(), Request{Object: object.Object, Mirrors: []Mirror{holder.Mirror}}
	holder.server.Close()
	for range minRefusalCount {
		_, _ = downloader.Read(t.Context(), request, io.Discard)
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	restarted := &http.Server{Handler: object.newHandler(t, holder, sendBody)}
	go func() { _ = restarted.Serve(listener) }()
	defer func() { _ = restarted.Close() }()
	time.Sleep(refusalLifetime)
	expectRead(t, downloader, object, request)
}
