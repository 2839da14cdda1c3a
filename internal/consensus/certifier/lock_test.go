package certifier

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/deadline"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
)

// A command without the wait returns at a certificate that such a voter may never receive.
func TestSoleSignerStopsDenyingTheEpochOfItsLock(t *testing.T) {
	for voterCount := 1; voterCount <= 3; voterCount++ {
		runMesh(t, voterCount, 1, func(m *testMesh) {
			m.readFor(5*time.Second, 100*time.Millisecond, m.servers)
			lockHeader := func() {
				hidden, _ := m.source.Certify()
				for _, voter := range m.servers[:voterCount] {
					voter.Signer.OnLock(hidden.Header)
				}
			}
			lockHeader()
			time.AfterFunc(freshness.Lifetime, func() { m.source.Advance() })
			if result := m.readFor(5*time.Second, 100*time.Millisecond, m.servers); result.markedCount > 0 {
				t.Errorf("voterCount=%d, beside a lock of %v: %+v, expected no marked read", voterCount, freshness.Lifetime, result)
			}
			lockHeader()
			// A nonce that is signed after this time would outlast the first lock by more than MaxWait.
			lastSignedAt := time.Now().Add(freshness.MaxWait - deadline.NonceRemaining)
			m.readFor(time.Second, 100*time.Millisecond, m.servers)
			time.Sleep(time.Until(lastSignedAt) + time.Millisecond)
			lockHeader() // A later round must not extend the deadline.
			if result := m.readFor(time.Minute, 100*time.Millisecond, m.servers); result.markedCount != result.readCount {
				t.Errorf("voterCount=%d, after an old lock: %+v, expected only marked reads", voterCount, result)
			}
			m.source.Advance()
			m.readFor(5*time.Second, 100*time.Millisecond, m.servers)
			if result := m.readFor(5*time.Second, 100*time.Millisecond, m.servers); result.markedCount > 0 {
				t.Errorf("voterCount=%d, after the certificate: %+v, expected no marked read", voterCount, result)
			}
		})
	}
}

// The other voters have the certificate. These are too few to obtain it again by themselves.
func TestVotersBelowAQuorumStopDenyingTheEpochOfTheirLock(t *testing.T) {
	for voterCount := 2; voterCount <= 9; voterCount++ {
		runMesh(t, voterCount, 0, func(m *testMesh) {
			isolated := m.servers[:m.source.Current().Voters.QuorumSize()-1]
			locked, _ := m.source.Certify()
			for _, voter := range isolated {
				voter.Signer.OnLock(locked.Header)
				voter.stopFollowing()
			}
			for _, voter := range m.servers[len(isolated):] {
				voter.isSilent.Store(true)
			}
			m.source.Advance()
			m.readFor(freshness.MaxWait, time.Second, isolated)
			if result := m.readFor(10*time.Second, time.Second, isolated); result.markedCount != result.readCount {
				t.Errorf("voterCount=%d: %+v, expected only marked reads", voterCount, result)
			}
			if epoch, ok := isolated[0].FindFreshEpoch(m.t.Context()); ok {
				t.Errorf("voterCount=%d: epoch=%d is fresh, although epoch 1 is certified", voterCount, epoch)
			}
		})
	}
}
