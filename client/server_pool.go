package client

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	// failureBackoff is how long a server that failed or was too slow is asked last.
	failureBackoff       = 30 * time.Second
	maxFormerServerCount = 1024
)

// server is a source of metadata.
type server struct {
	url      string
	failedAt atomic.Pointer[time.Time]
	// respondedAt is when the header of the last answer to a small query arrived, in Unix nanoseconds.
	respondedAt atomic.Int64
	// failed, if not nil, is closed by the next failure.
	failed atomic.Pointer[chan struct{}]
}

func (s *server) hasRespondedSince(start time.Time) bool {
	return s.respondedAt.Load() >= start.UnixNano()
}

// watchFailure returns a channel that is closed when another request to s fails or is overtaken.
func (s *server) watchFailure() <-chan struct{} {
	for {
		if failed := s.failed.Load(); failed != nil {
			return *failed
		}
		created := make(chan struct{})
		s.failed.CompareAndSwap(nil, &created)
	}
}

func (s *server) markFailed() {
	now := time.Now()
	s.failedAt.Store(&now)
	if failed := s.failed.Swap(nil); failed != nil {
		close(*failed)
	}
}

func (s *server) hasRecentFailure() bool {
	failedAt := s.failedAt.Load()
	return failedAt != nil && time.Since(*failedAt) < failureBackoff
}

// serverPool orders the servers to ask. It keeps the seeds, which the user supplied, apart from
// the servers that a holder map named, so that a false map cannot displace the seeds.
type serverPool struct {
	seeds []*server
	// preferred is the last server to answer. It has the root that it sent, which a server that
	// skipped that epoch lacks, and asking it again reuses its connection.
	preferred atomic.Pointer[server]
	// latency is a moving average of the time of small queries, in nanoseconds.
	latency atomic.Int64
	// hedgeDebt grows with each hedge and shrinks with each answered request.
	hedgeDebt atomic.Int32
	// sweep is closed when the running sweep ends. It is nil if none runs.
	sweep atomic.Pointer[chan struct{}]
	// outageAt is when a request last asked every server and reached none, in Unix nanoseconds. An answer resets it.
	outageAt atomic.Int64
	// isSilent reports whether the server at a URL leaves reads unanswered.
	isSilent func(url string) bool

	mutex sync.Mutex
	// former holds servers of earlier holder maps. In a partition, a map lists few servers or none.
	learned, former []*server
}

func newServerPool(firstURL string, seedURLs []string) (*serverPool, error) {
	pool := &serverPool{isSilent: func(string) bool { return false }}
	if firstURL != "" {
		var err error
		firstURL, err = trustfile.ParseServerURL(firstURL)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
		}
		pool.seeds = append(pool.seeds, &server{url: firstURL})
		pool.preferred.Store(pool.seeds[0])
	}
	for _, url := range seedURLs {
		if url != firstURL {
			pool.seeds = append(pool.seeds, &server{url: url})
		}
	}
	return pool, nil
}

// setLearned replaces the learned servers.
func (p *serverPool) setLearned(mirrors []download.Mirror) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	existing := make(map[string]*server, len(p.seeds)+len(p.learned))
	previous := slices.Concat(p.learned, p.former)
	for _, known := range slices.Concat(p.seeds, previous) {
		existing[known.url] = known
	}
	p.learned = make([]*server, len(mirrors))
	for index, mirror := range mirrors {
		p.learned[index] = existing[mirror.URL]
		if p.learned[index] == nil {
			p.learned[index] = &server{url: mirror.URL}
		}
	}
	for _, current := range slices.Concat(p.seeds, p.learned) {
		delete(existing, current.url)
	}
	previous = slices.DeleteFunc(previous, func(known *server) bool { return existing[known.url] != known })
	p.former = previous[:min(len(previous), maxFormerServerCount)]
}

// listURLs returns the URLs of all servers. One may occur twice.
func (p *serverPool) listURLs() (urls []string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, known := range slices.Concat(p.seeds, p.learned, p.former) {
		urls = append(urls, known.url)
	}
	return urls
}

func (p *serverPool) isHealthy(candidate *server) bool {
	return !candidate.hasRecentFailure() && !p.isSilent(candidate.url)
}

// findPreferred returns the last server to answer, or nil if it has failed since.
func (p *serverPool) findPreferred() *server {
	if preferred := p.preferred.Load(); preferred != nil && !preferred.hasRecentFailure() {
		return preferred
	}
	return nil
}

// selectNext returns a server that is not in tried, or nil: the preferred one if usePreferred is
// set, then learned servers and seeds alternately at random, then former ones, and unhealthy ones last.
func (p *serverPool) selectNext(tried []*server, usePreferred bool) *server {
	if preferred := p.findPreferred(); usePreferred && preferred != nil && !slices.Contains(tried, preferred) {
		return preferred
	}
	p.mutex.Lock()
	groups := [3][]*server{p.learned, p.seeds, p.former}
	p.mutex.Unlock()
	if len(tried)%2 == 1 {
		groups[0], groups[1] = groups[1], groups[0]
	}
	isTried := make(map[*server]bool, len(tried))
	for _, earlier := range tried {
		isTried[earlier] = true
	}
	var fallback *server
	for _, group := range groups {
		start := rand.IntN(max(1, len(group)))
		for offset := range group {
			candidate := group[(start+offset)%len(group)]
			switch {
			case isTried[candidate]:
			case p.isHealthy(candidate):
				return candidate
			case fallback == nil:
				fallback = candidate
			}
		}
	}
	return fallback
}

// recordWinner notes which server answered a request, and how soon.
func (p *serverPool) recordWinner(plan askPlan, winner *server, elapsed time.Duration) {
	p.preferred.Store(winner)
	if winner.failedAt.Load() != nil {
		winner.failedAt.Store(nil)
	}
	p.endOutage()
	if p.hedgeDebt.Load() > 0 {
		p.hedgeDebt.Add(-1)
	}
	if plan.isSmall {
		average := cmp.Or(p.latency.Load(), int64(elapsed))
		p.latency.Store(average + (int64(elapsed)-average)/8)
	}
}

// recordFailure starts an outage if a request has asked every server and reached none.
func (p *serverPool) recordFailure(failed *askError) {
	if failed.hasAskedAll && !slices.ContainsFunc(failed.failures, func(failure serverFailure) bool { return isRefusal(failure.err) }) {
		p.outageAt.Store(time.Now().UnixNano())
	}
}

func (p *serverPool) endOutage() {
	if p.outageAt.Load() != 0 {
		p.outageAt.Store(0)
	}
}

func (p *serverPool) isInOutage() bool {
	return time.Since(time.Unix(0, p.outageAt.Load())).Abs() < outageLifetime
}

// startSweep makes the caller's request the pool's one sweep, until it calls finish. If another
// request has that role, finish is nil, and ended is closed when that request ends.
func (p *serverPool) startSweep() (finish func(), ended <-chan struct{}) {
	done := make(chan struct{})
	for !p.sweep.CompareAndSwap(nil, &done) {
		if running := p.sweep.Load(); running != nil {
			return nil, *running
		}
	}
	return func() {
		p.sweep.Store(nil)
		close(done)
	}, nil
}

// takeHedgeToken reports whether an early hedge is within the budget. Without one, overload would
// cause hedges, and those more overload.
func (p *serverPool) takeHedgeToken() bool {
	if p.hedgeDebt.Load() >= hedgeBurstCount*requestsPerHedge {
		return false
	}
	p.hedgeDebt.Add(requestsPerHedge)
	return true
}

// computeHedgeDelay returns how long a request runs before another server is asked too.
func (p *serverPool) computeHedgeDelay(plan askPlan) time.Duration {
	delay := min(max(cmp.Or(3*time.Duration(p.latency.Load()), initialHedgeDelay), minHedgeDelay), maxHedgeDelay)
	if !plan.isSmall {
		return max(delay, largeHedgeDelay, plan.expectedDuration)
	}
	return delay
}
