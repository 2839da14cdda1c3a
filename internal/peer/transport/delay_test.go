package transport

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestProbeDelayFollowsTheMajorityOfOperators(t *testing.T) {
	archive := membershiptest.New(4, 4)
	prober := startServer(t, archive.ServerKeys[0], archive.Genesis.Members)
	var faults [3]faultyLinks
	for index := range faults {
		peer := startServer(t, archive.ServerKeys[index+1], archive.Genesis.Members, faults[index].install)
		peer.learnAddress(prober)
		peer.requireEcho(t, prober)
		prober.requireEcho(t, peer) // The response follows the first pong.
	}
	const delay = int64(10 * minQueueingDelay)
	faults[0].writeDelay.Store(delay)
	require.WaitUntil(t, waitTimeout, "one delayed peer is outvoted", func() bool {
		isDelayed := prober.ProbeDelay()
		return !isDelayed && prober.selectProbedLinks()[0].readQueueingDelay() > minQueueingDelay
	})
	faults[1].writeDelay.Store(delay)
	require.WaitUntil(t, waitTimeout, "the delay of two peers is reported", prober.ProbeDelay)
	faults[1].writeDelay.Store(0)
	require.WaitUntil(t, waitTimeout, "the report ends", func() bool { return !prober.ProbeDelay() })
}
