package schedule

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// startSearch returns a job that has reached its last stage, whose candidates are servers.
func (f *fixture) startSearch(id content.ID, servers []Mirror) *Job {
	job, _ := f.startJob(Task{Object: id, ByteCount: 1, Waits: true, CanLocate: true}, nil)
	job.AddMirrors(Located, nil)
	if job.Poll(f.now).Locate == Searched {
		job.AddMirrors(Searched, servers)
	}
	return job
}

func TestSearchPastTheLimitAsksOnlyTheFirstRanks(t *testing.T) {
	f, servers := newFixture(), newMirrors("eu", 256)
	countRequests := func(id byte) (requestCount int, limitError error) {
		job := f.startSearch(content.ID{1, id}, servers)
		defer job.Close(f.now)
		for step := job.Poll(f.now); step.State != Exhausted; step = job.Poll(f.now) {
			for _, started := range step.Start {
				requestCount++
				f.refuse(started, Header{}, Absent)
			}
		}
		_, limitError = job.ListFailures()
		return requestCount, limitError
	}
	for id := range maxSearchRequestCount / len(servers) {
		_, _ = countRequests(byte(id))
	}
	if requestCount, err := countRequests(100); requestCount != unreservedServerCount || !errors.Is(err, errTooManySearches) {
		t.Errorf("requestCount=%d err=%v past the limit, expected a refusal after %d requests", requestCount, err, unreservedServerCount)
	}
	if requestCount, err := countRequests(100); requestCount != 0 || !errors.Is(err, errTooManySearches) {
		t.Errorf("requestCount=%d err=%v for the same object, expected a refusal and no request", requestCount, err)
	}
	f.advance(searchLifetime)
	if requestCount, err := countRequests(100); requestCount != len(servers) || err != nil {
		t.Errorf("requestCount=%d err=%v after searchLifetime, expected one request to each server", requestCount, err)
	}
}

func TestSearchAsksAServerThatWasSilentOnceItIsBack(t *testing.T) {
	f, servers := newFixture(), newMirrors("eu", 81)
	first := f.startSearch(content.ID{1}, servers)
	var lastProbe Probe
	f.pollUntil(first, func(step Step) bool {
		for _, probe := range step.Probes {
			if probe.URL == servers[80].URL {
				lastProbe = probe
			}
		}
		return lastProbe.URL != ""
	})
	second := f.startSearch(content.ID{1}, servers)
	first.Close(f.now)
	if step := second.Poll(f.now); step.State != Waiting || hasStart(step) {
		t.Fatalf("step=%+v, expected a wait for the silent servers", step)
	}
	lastProbe.Finish(f.now, Result{})
	if step := second.Poll(f.now); len(step.Start) != 1 || step.Start[0].Mirror.URL != servers[80].URL {
		t.Errorf("step=%+v, expected a request to the server that is back", step)
	}
}

func TestSearchReachesTheLastOfFortySilentServersWithinTenSeconds(t *testing.T) {
	const holderCount, maxDuration = 7, 10 * time.Second
	f, servers := newFixture(), newMirrors("eu", 40)
	last := servers[len(servers)-1]
	f.measure(testRoundTrip, last)
	f.budget.balance = -1 << 40 // Each batch then waits for minUnresponsiveTime.
	job, _ := f.startJob(Task{Object: content.ID{2}, ByteCount: 1, Waits: true, CanLocate: true}, servers[:holderCount])
	duration := f.pollUntil(job, func(step Step) bool {
		if mirrors, isLocating := map[Stage][]Mirror{Located: servers[:holderCount], Searched: servers}[step.Locate]; isLocating {
			job.AddMirrors(step.Locate, mirrors)
		}
		return slices.ContainsFunc(step.Start, func(started *Attempt) bool { return started.Mirror.URL == last.URL })
	})
	if duration >= maxDuration {
		t.Errorf("the last server is asked after duration=%v, expected less than %v", duration, maxDuration)
	}
}

func TestEarlyStartOfASearchHidesNoRankedServer(t *testing.T) {
	f, servers := newFixture(), newMirrors("eu", 2*unreservedServerCount)
	job, _ := f.startJob(Task{Object: content.ID{2}, ByteCount: 1, Waits: true, CanLocate: true}, nil)
	job.scheduler.searches = searchTable{{1}: {reservedCount: maxSearchRequestCount, expiresAt: f.now.Add(searchLifetime)}}
	job.AddMirrors(Located, nil)
	job.Poll(f.now)
	job.StartSearchEarly(servers[1:])
	step := job.Poll(f.now)
	for ; hasStart(step); step = job.Poll(f.now) {
		for _, started := range step.Start {
			f.refuse(started, Header{}, Absent)
		}
	}
	if step.State != Waiting || job.attemptCount != unreservedServerCount {
		t.Fatalf("step=%+v attemptCount=%d, expected a wait for the complete list after %d requests", step, job.attemptCount, unreservedServerCount)
	}
	job.AddMirrors(Searched, servers)
	if step = job.Poll(f.now); len(step.Start) != 1 || step.Start[0].Mirror.URL != servers[0].URL {
		t.Errorf("step=%+v, expected a request to the best-ranked server only", step)
	}
}

func TestSearchTableIsBounded(t *testing.T) {
	f, servers := newFixture(), newMirrors("eu", 1)
	for index := range maxSharedSearchCount + 10 {
		job := f.startSearch(content.ID{1, byte(index), byte(index >> 8)}, servers)
		step := job.Poll(f.now)
		if !hasStart(step) {
			t.Fatalf("index=%d: step=%+v, expected a request", index, step)
		}
		f.deliver(step.Start[0])
	}
	if actual := len(f.searches); actual != maxSharedSearchCount {
		t.Errorf("searchCount=%d, expected %d", actual, maxSharedSearchCount)
	}
}

func TestSearchesOfDistinctObjectsHaveABoundedRequestCount(t *testing.T) {
	const objectCount = 200
	f, servers, requestCount := newFixture(), newMirrors("eu", 256), 0
	for index := range 2 * objectCount {
		job := f.startSearch(content.ID{1, byte(index % objectCount)}, servers)
		for step := job.Poll(f.now); step.State != Exhausted; step = job.Poll(f.now) {
			for _, started := range step.Start {
				requestCount++
				f.refuse(started, Header{}, Absent)
			}
		}
		job.Close(f.now)
	}
	// 16 searches reserve the 4,096 requests, each other object gets 32, and a repeated search sends none.
	if expected := 4096 + (objectCount-16)*32; requestCount != expected {
		t.Errorf("requestCount=%d, expected %d", requestCount, expected)
	}
}
