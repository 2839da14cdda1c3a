package catchup

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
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

func TestVoterWithAnUnprovenClaimLeavesThePoll(t *testing.T) {
	t.Parallel()
	for name, lie := range map[string]status{"epoch": {Epoch: 99, IsReady: true}, "proposal": {IsReady: true, HasProposal: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mesh, largerArchive := newMesh(t), membershiptest.New(quorumTestVoterCount, quorumTestVoterCount)
			store := ledgertest.Open(t, largerArchive)
			var lieCount atomic.Int64
			close(joinServer(t, mesh, 1, store, func(ctx context.Context, method string, _ []byte) ([]byte, error) {
				if method == statusMethod {
					lieCount.Add(1)
					return signing.Encode(lie), nil
				}
				<-ctx.Done()
				return nil, ctx.Err()
			}).ready)
			for operator := 2; operator < quorumTestVoterCount; operator++ {
				close(joinServer(t, mesh, operator, store, nil).ready)
			}
			s := joinServer(t, mesh, 0, store, nil)
			for operator := range quorumTestVoterCount { // The liar is asked first.
				s.refreshers[ScopeQuorum].order = append(s.refreshers[ScopeQuorum].order, operator)
			}
			s.startWithoutInitialPoll(t)
			affectedCount := 0
			for range 6 {
				before := lieCount.Load()
				if actual, err := s.FindNewestEpoch(t.Context(), ScopeQuorum); err != nil || actual != 0 {
					t.Errorf("FindNewestEpoch = %d, %v, expected epoch 0", actual, err)
				}
				if lieCount.Load() > before {
					affectedCount++
				}
			}
			// A poll may end before the liar's answer, and then asks it again.
			if affectedCount < 1 || affectedCount > 3 {
				t.Errorf("the liar was in pollCount=%d of 6, expected 1 to 3", affectedCount)
			}
		})
	}
}

func TestFalseClaimDoesNotEndTheWaitForAProposedEpoch(t *testing.T) {
	t.Parallel()
	mesh, source, stale := newMesh(t), ledgertest.Open(t, archive), ledgertest.Open(t, archive)
	publishFiles(source, "a", 1)
	proposal := status{IsReady: true, HasProposal: true}
	var isProofRequested atomic.Bool
	liar := joinServer(t, mesh, 0, stale, func(_ context.Context, method string, response []byte) ([]byte, error) {
		if method == statusMethod {
			return signing.Encode(status{Epoch: 1, IsReady: true}), nil
		}
		isProofRequested.Store(true)
		return response, nil
	})
	signer := joinServer(t, mesh, 2, source, func(_ context.Context, method string, response []byte) ([]byte, error) {
		if method == statusMethod && !isProofRequested.Load() {
			return signing.Encode(proposal), nil
		}
		return response, nil
	})
	s := joinServer(t, mesh, 1, ledgertest.Open(t, archive), nil)
	if err := s.waitForProposedEpoch(t.Context(), []peerStatus{{proposal, liar.self}, {proposal, signer.self}}); err != nil || s.getKnownEpoch() != 1 {
		t.Errorf("waitForProposedEpoch = %v with knownEpoch=%d, expected 1", err, s.getKnownEpoch())
	}
}

func TestEpochIsConfirmedOnlyByAMemberOfEveryQuorum(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		voterCount, runningCount int
		isConfirmed              bool
	}{{7, 1, false}, {7, 2, false}, {7, 3, true}, {7, 7, true}, {2, 1, true}, {1, 1, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			mesh := newMesh(t)
			store := ledgertest.Open(t, membershiptest.New(test.voterCount, test.voterCount))
			for operator := 1; operator < test.runningCount; operator++ {
				close(joinServer(t, mesh, operator, store, nil).ready)
			}
			s := joinServer(t, mesh, 0, store, nil).startWithoutInitialPoll(t)
			if _, isConfirmed, err := s.ConfirmEpoch(t.Context()); err != nil || isConfirmed != test.isConfirmed {
				t.Errorf("ConfirmEpoch reports isConfirmed=%v, %v", isConfirmed, err)
			}
		})
	}
}
