package catchup

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
)

// startBesideSilentVoters returns a voter. Of all voters, itself included, only answeringCount answer a call.
func startBesideSilentVoters(t *testing.T, voterCount, answeringCount int) server {
	mesh, store := newMesh(t), ledgertest.Open(t, membershiptest.New(voterCount, voterCount))
	for operator := 1; operator < voterCount; operator++ {
		close(joinServer(t, mesh, operator, store, func(ctx context.Context, _ string, response []byte) ([]byte, error) {
			if operator >= answeringCount {
				<-ctx.Done()
			}
			return response, ctx.Err()
		}).ready)
	}
	return joinServer(t, mesh, 0, store, nil).startWithoutInitialPoll(t)
}

func TestSilentVotersDoNotDelayAConfirmation(t *testing.T) {
	for _, test := range []struct{ voterCount, answeringCount int }{{4, 2}, {3, 2}, {7, 3}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, startedAt := startBesideSilentVoters(t, test.voterCount, test.answeringCount), time.Now()
				_, isConfirmed, err := s.ConfirmEpochWithoutLease(t.Context())
				if elapsed := time.Since(startedAt); err != nil || !isConfirmed || elapsed > confirmationTimeout {
					t.Errorf("isConfirmed=%t, err=%v after %v; expected true within %v", isConfirmed, err, elapsed, confirmationTimeout)
				}
			})
		})
	}
}

func TestSilentVotersDoNotInterruptTheRecentConfirmation(t *testing.T) {
	for _, test := range []struct{ voterCount, answeringCount int }{{4, 2}, {3, 1}, {7, 3}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startBesideSilentVoters(t, test.voterCount, test.answeringCount)
				if _, isConfirmed, err := s.ConfirmEpochWithoutLease(t.Context()); err != nil || !isConfirmed {
					t.Fatalf("isConfirmed=%t, err=%v; expected true", isConfirmed, err)
				}
				unconfirmedCount := 0
				for range 100 {
					if _, isConfirmed := s.FindRecentEpoch(t.Context()); !isConfirmed {
						unconfirmedCount++
					}
					time.Sleep(100 * time.Millisecond)
				}
				if unconfirmedCount > 0 {
					t.Errorf("unconfirmedCount=%d of 100 reads, expected 0", unconfirmedCount)
				}
			})
		})
	}
}

func TestLongRoundTripIsNotReportedAsALostQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const voterCount, roundTrip = 4, 600 * time.Millisecond
		mesh, store := newMesh(t), ledgertest.Open(t, membershiptest.New(voterCount, voterCount))
		for operator := 1; operator < voterCount; operator++ {
			close(joinServer(t, mesh, operator, store, func(ctx context.Context, _ string, response []byte) ([]byte, error) {
				return response, wakeup.Sleep(ctx, roundTrip)
			}).ready)
		}
		s := joinServer(t, mesh, 0, store, nil).startWithoutInitialPoll(t)
		for index := range 4 {
			if _, isConfirmed := s.WaitForRecentEpoch(t.Context()); !isConfirmed {
				t.Errorf("index=%d: isConfirmed=false, expected true", index)
			}
			time.Sleep(6 * time.Second)
		}
	})
}

func TestServerIsIsolatedOnlyJustAfterPollsThatReachTooFewVoters(t *testing.T) {
	for _, test := range []struct {
		voterCount, answeringCount int
		expected                   bool
	}{{4, 1, true}, {10, 3, true}, {4, 2, false}, {4, 4, false}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startBesideSilentVoters(t, test.voterCount, test.answeringCount)
				s.FindRecentEpoch(t.Context())
				if s.IsIsolated() {
					t.Error("IsIsolated() = true during the first poll")
				}
				if _, _, err := s.ConfirmEpochWithoutLease(t.Context()); err != nil || s.IsIsolated() != test.expected {
					t.Errorf("IsIsolated() = %t, err=%v after a confirmation; expected %t", s.IsIsolated(), err, test.expected)
				}
				time.Sleep(s.computeMaxConfirmationAge())
				if s.IsIsolated() {
					t.Error("IsIsolated() = true without a recent poll")
				}
			})
		})
	}
}

func TestIsolatedServerOfALargeMeshPollsNoMoreThanOnceASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const voterCount, seconds = 70, 10
		mesh, store := newMesh(t), ledgertest.Open(t, membershiptest.New(voterCount, voterCount))
		for operator := 1; operator < 10; operator++ {
			close(joinServer(t, mesh, operator, store, nil).ready)
		}
		s := joinServer(t, mesh, 0, store, nil).startWithoutInitialPoll(t)
		if _, isConfirmed, err := s.ConfirmEpochWithoutLease(t.Context()); err != nil || isConfirmed {
			t.Fatalf("isConfirmed=%t, err=%v; expected false", isConfirmed, err)
		}
		polls := map[*refresh]bool{}
		for range 100 * seconds {
			if _, isConfirmed := s.FindRecentEpoch(t.Context()); isConfirmed || !s.IsIsolated() {
				t.Fatalf("isConfirmed=%t isIsolated=%t, expected false and true", isConfirmed, s.IsIsolated())
			}
			polls[s.refreshers[ScopeQuorum].finished.Load()] = true
			time.Sleep(10 * time.Millisecond)
		}
		if len(polls) > seconds+1 || len(polls) < seconds/2 {
			t.Errorf("pollCount=%d in %d s of reads", len(polls), seconds)
		}
	})
}
