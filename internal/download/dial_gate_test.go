package download

import (
	"errors"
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

func TestMirrorThatIsDownIsDialedOnceInEachRefusalLifetime(t *testing.T) {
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
	pool.recordDial(target, nil)
	expectRefusal("after a connection", nil)
}
