package gossip

import (
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestReportIsAnnouncedOnEveryLinkButMostlyInOneDirection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startMesh(t, newArchive(48, 48, 0))
		time.Sleep(30 * time.Second)
		var announcementCount atomic.Int64
		m.SetFilter(func(_, _ signing.PublicKey, method string) bool {
			if method == MethodAnnounce {
				announcementCount.Add(1)
			}
			return method != MethodExchange
		})
		var linkCount int64
		for _, node := range m.nodes {
			linkCount += int64(len(node.peers.sample(math.MaxInt)))
		}
		require.NoError(t, m.nodes[7].SubmitEvidence(m.newEvidence(3)))
		m.waitUntil("the evidence arrives", time.Second, m.nodes, hasExcluded(3))
		time.Sleep(time.Second)
		if actual := announcementCount.Load(); actual < linkCount/2 || actual > linkCount*3/4 {
			t.Errorf("%d announcements on linkCount=%d directed links, expected a half to three quarters", actual, linkCount)
		}
	})
}

func TestReportReachesTheOnlyPeerThatDoesNotWithholdIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startMesh(t, newArchive(24, 24, 0))
		time.Sleep(30 * time.Second)
		origin := m.nodes[0]
		key := origin.peers.sample(1)[0]
		index := slices.IndexFunc(m.nodes, func(node *testNode) bool { return node.self == key })
		m.SetFilter(func(from, to signing.PublicKey, method string) bool {
			return method != MethodExchange && ((from == origin.self && to == key) || (from == key && to == origin.self))
		})
		// The first announcement of each report misses that peer more often than not.
		for accused := 1; accused < len(m.nodes); accused++ {
			if accused != index {
				require.NoError(t, origin.SubmitEvidence(m.newEvidence(accused)))
				m.waitUntil("the evidence arrives", time.Second, m.nodes[index:index+1], hasExcluded(accused))
			}
		}
	})
}
