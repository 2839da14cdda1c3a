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

func TestReadyFollowsThePreparation(t *testing.T) {
	t.Parallel()
	s, wasReady := joinServer(t, newMesh(t), 0, ledgertest.Open(t, membershiptest.New(1, 1)), nil), true
	s.prepare = func(context.Context) { wasReady = wakeup.IsClosed(s.Ready()) }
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
