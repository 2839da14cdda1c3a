package catchup

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/membership/membershiptest"
)

const quorumTestVoterCount = 40

// startOutsideQuorum returns a voter at epoch 0. A bare quorum of the others has epoch 1 and answers
// after quorumDelay. The rest have seen nothing, and answer at once.
func startOutsideQuorum(t *testing.T, quorumDelay time.Duration) (s server, statusCount *atomic.Int64) {
	mesh, largerArchive, statusCount := newMesh(t), membershiptest.New(quorumTestVoterCount, quorumTestVoterCount), new(atomic.Int64)
	source, stale := ledgertest.Open(t, largerArchive), ledgertest.Open(t, largerArchive)
	publishFiles(source, "a", 1)
	for operator := 1; operator < quorumTestVoterCount; operator++ {
		store, delay := stale, time.Duration(0)
		if operator <= membership.QuorumSize(quorumTestVoterCount) {
			store, delay = source, quorumDelay
		}
		close(joinServer(t, mesh, operator, store, func(_ context.Context, method string, response []byte) ([]byte, error) {
			if method == statusMethod {
				statusCount.Add(1)
				time.Sleep(delay)
			}
			return response, nil
		}).ready)
	}
	return joinServer(t, mesh, 0, ledgertest.Open(t, largerArchive), nil), statusCount
}

func TestQuorumScopeFindsAnEpochThatTheFastestVotersLack(t *testing.T) {
	t.Parallel()
	s, _ := startOutsideQuorum(t, 400*time.Millisecond)
	for operator := quorumTestVoterCount - 1; operator >= 0; operator-- { // The stale voters are asked first.
		s.refreshers[ScopeQuorum].order = append(s.refreshers[ScopeQuorum].order, operator)
	}
	if actual, err := s.startWithoutInitialPoll(t).FindNewestEpoch(t.Context(), ScopeQuorum); err != nil || actual != 1 {
		t.Errorf("FindNewestEpoch = %d, %v, expected epoch 1", actual, err)
	}
}

func TestConcurrentMissesSharePollsAtABoundedRate(t *testing.T) {
	t.Parallel()
	s, statusCount := startOutsideQuorum(t, 0)
	s.startWithoutInitialPoll(t)
	startedAt := time.Now()
	var callers sync.WaitGroup
	for range 200 {
		callers.Go(func() {
			for range 10 {
				if actual, err := s.FindNewestEpoch(t.Context(), ScopeQuorum); err != nil || actual != 1 {
					t.Errorf("FindNewestEpoch = %d, %v, expected epoch 1", actual, err)
				}
			}
		})
	}
	callers.Wait()
	if actual, limit := statusCount.Load(), int64(time.Since(startedAt)/minCallInterval)+quorumTestVoterCount; actual > limit {
		t.Errorf("statusCount=%d for 2,000 misses, expected at most %d", actual, limit)
	}
}
