package certifier

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
)

// A command without the wait returns at a certificate that such a voter may never receive.
func TestSoleSignerStopsDenyingTheEpochOfItsLock(t *testing.T) {
	for voterCount := 1; voterCount <= 3; voterCount++ {
		runMesh(t, voterCount, 1, func(m *testMesh) {
			m.readFor(5*time.Second, 100*time.Millisecond, m.servers)
			hidden, _ := m.source.Certify()
			lockHeader := func() {
				for _, voter := range m.servers[:voterCount] {
					voter.Signer.OnLock(hidden.Header)
				}
			}
			lockHeader()
			if result := m.readFor(2*time.Second, 100*time.Millisecond, m.servers); result.markedCount > 0 {
				t.Errorf("voterCount=%d, after a recent lock: %+v, expected no marked read", voterCount, result)
			}
			lockHeader() // A later round must not extend the deadline.
			time.Sleep(freshness.MaxWait - 2*time.Second)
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
