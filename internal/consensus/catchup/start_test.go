package catchup

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport/transporttest"
)

func TestReadyFollowsThePreparation(t *testing.T) {
	t.Parallel()
	s, wasReady := joinServer(t, newMesh(t), 0, ledgertest.Open(t, membershiptest.New(1, 1)), nil), true
	s.Prepare = func(context.Context) { wasReady = wakeup.IsClosed(s.Ready()) }
	s.start(t).waitUntilReady(t)
	if wasReady {
		t.Error("Prepare did not run before Ready was closed")
	}
}

func TestStartingPeersThatAgreeAllowAnswersButNoVote(t *testing.T) {
	for _, test := range []struct {
		peerCount          int
		hasEpoch, expected bool
	}{{agreeingPeerCount, true, true}, {agreeingPeerCount - 1, true, false}, {agreeingPeerCount, false, false}} {
		t.Run(fmt.Sprintf("peerCount=%d,hasEpoch=%t", test.peerCount, test.hasEpoch), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				mesh, largeArchive := newMesh(t), membershiptest.New(startPeerCount, startPeerCount)
				var s server
				for operator := range test.peerCount + 1 {
					stored := ledgertest.Open(t, largeArchive)
					if test.hasEpoch {
						publishFiles(stored, "a", 1)
					}
					s = joinServer(t, mesh, operator, stored, nil)
				}
				s.start(t)
				time.Sleep(partialStartDelay / 2)
				if isCaughtUp, isReady := wakeup.IsClosed(s.CaughtUp()), wakeup.IsClosed(s.Ready()); isCaughtUp != test.expected || isReady {
					t.Errorf("isCaughtUp=%t isReady=%t before partialStartDelay, expected %t and false", isCaughtUp, isReady, test.expected)
				}
				s.waitUntilReady(t)
				if !wakeup.IsClosed(s.CaughtUp()) {
					t.Error("Ready is closed, and CaughtUp is not")
				}
			})
		})
	}
}

// joinStartingPeers returns the last of operatorCount servers that have one epoch, and none of which is ready.
func joinStartingPeers(t *testing.T, mesh *transporttest.Mesh, operatorCount int) (s server) {
	largeArchive := membershiptest.New(operatorCount, operatorCount)
	for operator := range operatorCount {
		stored := ledgertest.Open(t, largeArchive)
		stored.Advance()
		s = joinServer(t, mesh, operator, stored, nil)
	}
	return s
}

func TestSlowPollsAfterAnAgreementDoNotDelayReadiness(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mesh := newMesh(t)
		s := joinStartingPeers(t, mesh, startPeerCount)
		s.start(t)
		<-s.CaughtUp()
		mesh.SetDelay(pollTimeout)
		time.Sleep(partialStartDelay + startRetryInterval)
		if !wakeup.IsClosed(s.Ready()) {
			t.Errorf("not ready after partialStartDelay=%v", partialStartDelay)
		}
	})
}

func TestStartAsksSlowPeersAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mesh := newMesh(t)
		s := joinStartingPeers(t, mesh, 3*startPeerCount)
		var mutex sync.Mutex
		isAsked := map[signing.PublicKey]bool{}
		mesh.SetFilter(func(_, to signing.PublicKey, method string) bool {
			mutex.Lock()
			defer mutex.Unlock()
			if method == statusMethod {
				isAsked[to] = true
			}
			return true
		})
		mesh.SetDelay(pollTimeout)
		s.start(t)
		time.Sleep(isolatedStartDelay)
		mutex.Lock()
		defer mutex.Unlock()
		if delete(isAsked, s.self); len(isAsked) != 2*startPeerCount {
			t.Errorf("askedCount=%d, expected the %d peers of the first poll", len(isAsked), 2*startPeerCount)
		}
	})
}
