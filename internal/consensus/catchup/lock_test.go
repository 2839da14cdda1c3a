package catchup

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func TestVotersWithALockDoNotConfirmTheEpoch(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		// The polling voter is the first of the running ones, and of those with a lock.
		voterCount, runningCount, lockCount int
		isConfirmed                         bool
	}{{1, 1, 1, false}, {3, 1, 1, false}, {3, 2, 1, true}, {7, 4, 2, false}, {7, 7, 4, true}, {7, 7, 5, false}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			mesh, largerArchive := newMesh(t), membershiptest.New(test.voterCount, test.voterCount)
			locked, unlocked := ledgertest.Open(t, largerArchive), ledgertest.Open(t, largerArchive)
			locked.RecordLock(certificate.Header{Epoch: 1})
			for operator := 1; operator < test.runningCount; operator++ {
				store := unlocked
				if operator < test.lockCount {
					store = locked
				}
				close(joinServer(t, mesh, operator, store, nil).ready)
			}
			s := joinServer(t, mesh, 0, locked, nil).startWithoutInitialPoll(t)
			if _, isConfirmed, err := s.ConfirmEpoch(t.Context()); err != nil || isConfirmed != test.isConfirmed {
				t.Errorf("ConfirmEpoch reports isConfirmed=%v, %v", isConfirmed, err)
			}
		})
	}
}

func TestVotersThatClaimAnUnprovenEpochDoNotConfirmTheEpoch(t *testing.T) {
	t.Parallel()
	mesh, store := newMesh(t), ledgertest.Open(t, archive)
	for operator := 1; operator < 4; operator++ {
		close(joinServer(t, mesh, operator, store, func(ctx context.Context, method string, _ []byte) ([]byte, error) {
			if method == statusMethod {
				return signing.Encode(status{Epoch: 1, IsReady: true}), nil
			}
			<-ctx.Done()
			return nil, ctx.Err()
		}).ready)
	}
	if _, isConfirmed, err := joinServer(t, mesh, 0, store, nil).startWithoutInitialPoll(t).ConfirmEpoch(t.Context()); isConfirmed {
		t.Errorf("ConfirmEpoch reports isConfirmed=true, %v; expected false", err)
	}
}

func TestRecentConfirmationEndsWithAPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mesh, store := newMesh(t), ledgertest.Open(t, archive)
		var peers []server
		for operator := 1; operator < 4; operator++ {
			peers = append(peers, joinServer(t, mesh, operator, store, nil))
			close(peers[operator-1].ready)
		}
		s := joinServer(t, mesh, 0, store, nil).startWithoutInitialPoll(t)
		if _, isConfirmed := s.FindRecentEpoch(t.Context()); !isConfirmed {
			t.Fatal("a connected server reports isConfirmed=false")
		}
		for _, peer := range peers {
			mesh.Leave(peer.self)
		}
		time.Sleep(baseConfirmationAge + 4*confirmationAgePerVoter)
		var totalDelay time.Duration
		for range 20 {
			startedAt := time.Now()
			if _, isConfirmed := s.FindRecentEpoch(t.Context()); isConfirmed {
				t.Fatal("an isolated server reports isConfirmed=true")
			}
			totalDelay += time.Since(startedAt)
			time.Sleep(time.Second)
		}
		if totalDelay > confirmationTimeout {
			t.Errorf("20 reads waited for totalDelay=%v, expected at most %v", totalDelay, confirmationTimeout)
		}
	})
}

// A status reads the epoch and then the lock. In between, the voter may commit one epoch and lock the next.
func TestLockOfALaterEpochPreventsAConfirmation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := ledgertest.Open(t, archive)
		store.RecordLock(certificate.Header{Epoch: 2})
		if answer := joinServer(t, newMesh(t), 0, store, nil).getStatus(); answer.Epoch != 0 || !answer.HasProposal {
			t.Errorf("status=%+v, expected Epoch=0 with HasProposal=true", answer)
		}
	})
}
