package certifier

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// readSparsely reads at each server in turn, at the rate of its auditors, and returns the lowest fresh epoch.
func (m *testMesh) readSparsely(servers []*testServer) (lowestEpoch uint64) {
	m.t.Helper()
	lowestEpoch = m.source.Current().Header.Epoch
	for _, s := range servers {
		epoch, ok := s.FindFreshEpoch(m.t.Context())
		if !ok {
			m.t.Error("a sparse read is marked")
		}
		lowestEpoch = min(lowestEpoch, epoch)
		time.Sleep(17 * time.Second / time.Duration(len(servers)))
	}
	return lowestEpoch
}

func TestSparseReadsMakeNoCommandWait(t *testing.T) {
	runMesh(t, 7, 3, func(m *testMesh) {
		for range 5 {
			m.readSparsely(m.servers)
			m.servers[9].FindFreshEpoch(m.t.Context())
			epoch := m.source.Advance().Header.Epoch
			if wait := m.servers[8].collectWait(); wait != 0 {
				t.Errorf("wait=%v beside sparse reads, expected 0", wait)
			}
			parent := freshness.Statement{HeaderHash: m.source.Current().Header.ParentHash, NonceRoot: freshness.NewNonce(), IsInstant: true}
			if shareCount := m.collectShares(epoch-1, parent); shareCount > 0 {
				t.Errorf("shareCount=%d for the parent of an acknowledged epoch, expected 0", shareCount)
			}
			if actual := m.readSparsely(m.servers[9:]); actual != epoch {
				t.Errorf("epoch=%d is fresh after a command of epoch %d", actual, epoch)
			}
		}
	})
}

func TestSparseReadsOutlastSavesAndASilentVoter(t *testing.T) {
	runMesh(t, 10, 4, func(m *testMesh) {
		m.servers[0].isSilent.Store(true)
		defer m.saveContinuously(300 * time.Millisecond)()
		for range 5 {
			m.readSparsely(m.servers[1:])
		}
	})
}

func TestSustainedReadsOfOwnAnswersStartRenewals(t *testing.T) {
	runMesh(t, 4, 1, func(m *testMesh) {
		delayedCount := 0
		for range 100 {
			startedAt := time.Now()
			if _, ok := m.servers[4].FindFreshEpoch(m.t.Context()); !ok {
				t.Error("a read is marked")
			} else if time.Since(startedAt) > 0 {
				delayedCount++
			}
			time.Sleep(100 * time.Millisecond)
		}
		if delayedCount > 2*sparseBurstCount {
			t.Errorf("delayedCount=%d of 100 reads, expected at most %d", delayedCount, 2*sparseBurstCount)
		}
	})
}

func TestSparseReadUsesTheCertificateOfABusyVoter(t *testing.T) {
	for _, clockOffset := range []time.Duration{0, time.Hour} {
		runMesh(t, 4, 1, func(m *testMesh) {
			m.servers[4].clockOffset.Store(int64(clockOffset))
			m.readFor(3*time.Second+500*time.Millisecond, 100*time.Millisecond, m.servers[:4])
			startedAt := time.Now()
			_, ok := m.servers[4].FindFreshEpoch(m.t.Context())
			if elapsed := time.Since(startedAt); clockOffset == 0 && (!ok || elapsed != 2*oneWayDelay) {
				t.Errorf("ok=%t after %v, expected true after one round trip", ok, elapsed)
			}
			time.Sleep(2 * time.Second)
			m.readSparsely(m.servers[4:])
		})
	}
}

func TestInstantQueryOfAClientMakesNoCommandWait(t *testing.T) {
	for _, voterCount := range []int{1, 4} {
		runMesh(t, voterCount, 1, func(m *testMesh) {
			mirror, nonce := m.servers[voterCount], freshness.NewNonce()
			if proof := mirror.ProveNonce(m.t.Context(), nonce, true); proof == nil || proof.CheckInstant(nonce) != nil {
				t.Errorf("voterCount=%d: proof=%+v, expected one that includes the nonce", voterCount, proof)
			}
			m.source.Advance()
			if wait := mirror.collectWait(); wait != 0 {
				t.Errorf("voterCount=%d: wait=%v, expected 0", voterCount, wait)
			}
		})
	}
}

// No verifier accepts an expiry from up to three voters, and an instant request shares the result of the slot.
func TestLyingSlotRequestToASoleSignerMarksNoSparseRead(t *testing.T) {
	for _, method := range []string{MethodRelay, MethodCollect} {
		runMesh(t, 1, 2, func(m *testMesh) {
			voter, liar, mirror := m.servers[0], m.servers[1], m.servers[2]
			_, _ = liar.Call(m.t.Context(), voter.key.Public(), method, signing.Encode(certificateRequest{ExpiryUnixMilli: computeSlotExpiry(time.Now())})) // Its result is irrelevant.
			if _, ok := mirror.FindFreshEpoch(m.t.Context()); !ok {
				m.t.Errorf("method=%s: a sparse read is marked", method)
			}
		})
	}
}
