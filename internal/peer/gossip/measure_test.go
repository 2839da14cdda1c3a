package gossip

import (
	"flag"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

var (
	measuredServerCount = flag.Int("servers", 0, "run TestMeasureSteadyState with this many servers, four per operator")
	measuredSybilCount  = flag.Int("sybils", 0, "add this many servers of one operator")
)

// TestMeasureSteadyState reports delays and payload bytes in virtual time, at a 20 ms round
// trip. It is a test only because synctest needs one.
func TestMeasureSteadyState(t *testing.T) {
	if *measuredServerCount == 0 {
		t.Skip("run with -servers N")
	}
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		m := startMesh(t, newArchive(*measuredServerCount/4, *measuredServerCount, *measuredSybilCount))
		t.Logf("start-up converged after %v", time.Since(startedAt))
		honest, interval := m.nodes[:*measuredServerCount], m.archive.Genesis.Policy.AttestationInterval
		attestAll := func() {
			for index := range m.nodes {
				m.attest(index, false)
				time.Sleep(interval / time.Duration(len(m.nodes)))
			}
		}
		attestAll()
		var mutex sync.Mutex
		var delays []time.Duration
		for _, node := range honest {
			node.network.SentBytes.Store(0)
			node.network.ReceivedBytes.Store(0)
			node.OnAttestation(func(verified attestation.Verified) {
				mutex.Lock()
				defer mutex.Unlock()
				delays = append(delays, time.Since(verified.Statement().Time()))
			})
		}
		attestAll()
		var rates []int64
		for _, node := range honest {
			rates = append(rates, (node.network.SentBytes.Load()+node.network.ReceivedBytes.Load())/int64(interval.Seconds()))
		}
		mutex.Lock()
		sorted := slices.Sorted(slices.Values(delays))
		mutex.Unlock()
		slices.Sort(rates)
		t.Logf("bytes/s sent plus received: median %d, maximum %d", rates[len(rates)/2], rates[len(rates)-1])
		t.Logf("attestation delay: p50 %v, p99 %v, maximum %v", sorted[len(sorted)/2], sorted[len(sorted)*99/100], sorted[len(sorted)-1])
		for _, node := range honest {
			node.network.ReceivedBytes.Store(0)
		}
		mutex.Lock()
		delays = nil
		mutex.Unlock()
		for index := range honest {
			m.attest(index, true)
			time.Sleep(interval / 3 / time.Duration(len(honest)))
		}
		for _, signer := range honest {
			sequence := signer.getSequence(signer.self)
			m.waitUntil("the urgent attestations arrive", interval, honest, func(node *testNode) bool { return node.getSequence(signer.self) == sequence })
		}
		mutex.Lock()
		sorted = slices.Sorted(slices.Values(delays))
		mutex.Unlock()
		t.Logf("every server urgent within 10 s: %d bytes received by one, delay p50 %v, p99 %v",
			honest[9].network.ReceivedBytes.Load(), sorted[len(sorted)/2], sorted[len(sorted)*99/100])
		require.NoError(t, honest[2].SubmitEvidence(m.newEvidence(3)))
		t.Logf("evidence reached every node after %v", m.waitUntil("the evidence arrives", time.Minute, m.nodes, hasExcluded(3)))
	})
}
