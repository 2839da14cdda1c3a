package client

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/trustfile"
)

// failureBackoff is how long a server that failed or was too slow is asked last.
const failureBackoff = 30 * time.Second

// server is a source of metadata.
type server struct {
	url      string
	failedAt atomic.Pointer[time.Time]
}

func (s *server) markFailed() {
	now := time.Now()
	s.failedAt.Store(&now)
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

	mutex   sync.Mutex
	learned []*server
}

func newServerPool(firstURL string, seedURLs []string) (*serverPool, error) {
	pool := new(serverPool)
	if firstURL != "" {
		var err error
		if firstURL, err = trustfile.ParseServerURL(firstURL); err != nil {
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
	for _, known := range slices.Concat(p.seeds, p.learned) {
		existing[known.url] = known
	}
	p.learned = make([]*server, len(mirrors))
	for index, mirror := range mirrors {
		if p.learned[index] = existing[mirror.URL]; p.learned[index] == nil {
			p.learned[index] = &server{url: mirror.URL}
		}
	}
}

// selectNext returns a server that is not in tried, or nil: the preferred one if usePreferred is
// set, then learned servers and seeds alternately at random, and those with a recent failure last.
func (p *serverPool) selectNext(tried []*server, usePreferred bool) *server {
	if preferred := p.preferred.Load(); usePreferred && len(tried) == 0 && preferred != nil && !preferred.hasRecentFailure() {
		return preferred
	}
	p.mutex.Lock()
	groups := [2][]*server{p.learned, p.seeds}
	p.mutex.Unlock()
	if len(tried)%2 == 1 {
		groups[0], groups[1] = groups[1], groups[0]
	}
	var fallback *server
	for _, group := range groups {
		start := rand.IntN(max(1, len(group)))
		for offset := range group {
			candidate := group[(start+offset)%len(group)]
			switch {
			case slices.Contains(tried, candidate):
			case !candidate.hasRecentFailure():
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
	if p.hedgeDebt.Load() > 0 {
		p.hedgeDebt.Add(-1)
	}
	if plan.isSmall {
		average := cmp.Or(p.latency.Load(), int64(elapsed))
		p.latency.Store(average + (int64(elapsed)-average)/8)
	}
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
