package transport

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// countCurrentLinks returns the number of peers to which new messages need no dial.
func (s testServer) countCurrentLinks() (linkCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, p := range s.peers {
		if p.current != nil {
			linkCount++
		}
	}
	return linkCount
}

// An unreachable peer is dialed again by IsReachable, and that link would evict the next one.
func TestLinkLimitOfAnOperatorMakesNoPeerUnreachable(t *testing.T) {
	const callerCount = maxLinksPerOperator + 2*maxClosingLinksPerOperator
	archive := membershiptest.New(1, callerCount+1)
	target := startServer(t, archive.ServerKeys[0], archive.Genesis.Members)
	var callers []testServer
	for index, key := range archive.ServerKeys[1:] {
		caller := startServer(t, key, archive.Genesis.Members)
		caller.learnAddress(target)
		target.learnAddress(caller)
		caller.requireEcho(t, target)
		callers = append(callers, caller)
		require.WaitUntil(t, waitTimeout, "the evicted server notices", func() bool {
			linkCount := 0
			for _, other := range callers {
				linkCount += other.countCurrentLinks()
			}
			return linkCount == min(index+1, maxLinksPerOperator)
		})
	}
	require.WaitUntil(t, waitTimeout, "the links are within the limit", func() bool { return target.countLinks() <= maxLinksPerOperator+maxClosingLinksPerOperator })
	unreachableCount := 0
	for _, caller := range callers {
		if !caller.IsReachable(target.self) || !target.IsReachable(caller.self) {
			unreachableCount++
		}
	}
	if unreachableCount > 0 {
		t.Errorf("unreachableCount=%d, expected 0", unreachableCount)
	}
	callers[0].requireEcho(t, target)
}
