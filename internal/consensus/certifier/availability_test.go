package certifier

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func (m *testMesh) countCalls(duration, readInterval time.Duration) (callCount int64, result readResult) {
	m.readFor(5*time.Second, time.Second, m.servers)
	before := m.callCount.Load()
	result = m.readFor(duration, readInterval, m.servers)
	return m.callCount.Load() - before, result
}

func TestPeerCallsDependOnNeitherReadsNorFailure(t *testing.T) {
	runMesh(t, 10, 5, func(m *testMesh) {
		const slotCount = 20
		if time.Sleep(time.Minute); m.callCount.Load() > 0 {
			t.Errorf("callCount=%d without a read, expected 0", m.callCount.Load())
		}
		// Each mirror calls its relay, each voter the collector, and that one each voter.
		const expected = slotCount * (5 + 9 + 9)
		for _, interval := range []time.Duration{time.Second, 10 * time.Millisecond} {
			if actual, result := m.countCalls(slotCount*slotDuration, interval); actual != expected || result.markedCount+result.delayedCount > 0 {
				t.Errorf("interval=%v: callCount=%d and %+v, expected %d and no marked or delayed read", interval, actual, result, expected)
			}
		}
		for name, fail := range map[string]func(s *testServer, isFailing bool){
			"silent": func(s *testServer, isFailing bool) { s.isSilent.Store(isFailing) },
			"halted": func(s *testServer, isFailing bool) { s.isHalted.Store(isFailing) },
		} {
			for _, s := range m.servers[:4] {
				fail(s, true)
			}
			actual, result := m.countCalls(slotCount*slotDuration, 10*time.Millisecond)
			if actual > expected || result.markedCount != result.readCount || result.delayedCount > 0 {
				t.Errorf("%s voters: callCount=%d and %+v, expected at most %d and only marked reads without a delay", name, actual, result, expected)
			}
			for _, s := range m.servers[:4] {
				fail(s, false)
			}
		}
	})
}

// saveContinuously certifies two epochs a second until stop is called. Each reaches every server after a random delay.
func (m *testMesh) saveContinuously(maxDelay time.Duration) (stop func()) {
	followers, done := m.source.Followers, make(chan struct{})
	m.source.Followers = nil
	var saver sync.WaitGroup
	saver.Go(func() {
		random := rand.New(rand.NewPCG(1, 2))
		for {
			next, set := m.source.Certify()
			for _, follower := range append([]*ledger.Ledger{m.source.Ledger}, followers...) {
				delay := time.Duration(random.Int64N(int64(maxDelay)))
				saver.Go(func() {
					time.Sleep(delay)
					if err := follower.Commit(next, set); err != nil {
						m.t.Error(err)
					}
				})
			}
			select {
			case <-done:
				return
			case <-time.After(487 * time.Millisecond): // The phase within a slot varies.
			}
		}
	})
	return func() { close(done); saver.Wait() }
}

func TestSilentVotersAndSavesMarkNoRead(t *testing.T) {
	runMesh(t, 10, 4, func(m *testMesh) {
		m.servers[0].isSilent.Store(true)
		defer m.saveContinuously(300 * time.Millisecond)()
		m.readFor(3*time.Second, time.Second, m.servers[1:])
		if result := m.readFor(100*time.Second, 100*time.Millisecond, m.servers[1:]); result.markedCount > 0 || result.readCount < 10_000 {
			t.Errorf("%+v, expected no marked read among 10,000", result)
		}
	})
}

func TestLyingCollectorsMarkNoRead(t *testing.T) {
	runMesh(t, 7, 3, func(m *testMesh) {
		replayed := m.servers[0].FindProof(m.t.Context())
		m.servers[0].becomeLiar(replayed)
		m.servers[1].becomeLiar(&Proof{Encoded: []byte("garbage")})
		if result := m.readFor(time.Minute, 100*time.Millisecond, m.servers[2:]); result.markedCount > 0 {
			t.Errorf("%+v, expected no marked read", result)
		}
	})
}

func TestCertificatesResumeWithTheQuorum(t *testing.T) {
	runMesh(t, 7, 3, func(m *testMesh) {
		for _, s := range m.servers {
			s.stop()
			s.start()
		}
		startedAt := time.Now()
		if m.servers[9].hasProof() || time.Since(startedAt) > maxReadDelay {
			t.Errorf("the first read takes %v, expected a marked one within %v", time.Since(startedAt), maxReadDelay)
		}
		m.readFor(3*time.Second, 100*time.Millisecond, m.servers)
		if result := m.readFor(10*time.Second, 100*time.Millisecond, m.servers); result.markedCount != result.readCount || result.delayedCount > 0 {
			t.Errorf("before Restart has finished: %+v, expected only marked reads without a delay", result)
		}
		for _, voter := range m.servers[:5] {
			voter.finishRestart()
		}
		m.readFor(2*time.Second, 100*time.Millisecond, m.servers)
		if result := m.readFor(10*time.Second, 100*time.Millisecond, m.servers); result.markedCount > 0 {
			t.Errorf("from 2 s after the quorum's return: %+v, expected no marked read", result)
		}
	})
}

func TestCertificateEndsWithAPartition(t *testing.T) {
	for _, voterCount := range []int{1, 2, 4} {
		t.Run(fmt.Sprint(voterCount), func(t *testing.T) {
			runMesh(t, voterCount, 1, func(m *testMesh) {
				mirror := m.servers[voterCount]
				if !mirror.hasProof() {
					m.t.Fatal("the first read is marked")
				}
				m.network.SetFilter(func(from, _ signing.PublicKey, _ string) bool { return from != mirror.key.Public() })
				if time.Sleep(3 * time.Second); mirror.hasProof() {
					t.Error("a read is unmarked 3 s into a partition")
				}
				m.network.SetFilter(nil)
				if time.Sleep(2 * time.Second); !mirror.hasProof() {
					t.Error("a read is marked 2 s after the partition")
				}
			})
		})
	}
}

func TestOneOfUpToThreeVotersSuffices(t *testing.T) {
	runMesh(t, 3, 0, func(m *testMesh) {
		for _, voter := range m.servers[1:] {
			m.network.Leave(voter.key.Public())
		}
		if result := m.readFor(10*time.Second, 100*time.Millisecond, m.servers[:1]); result.markedCount > 0 {
			t.Errorf("%+v, expected no marked read", result)
		}
	})
}

func TestServerWithAWrongClockUsesNonces(t *testing.T) {
	for _, offset := range []time.Duration{-5 * time.Hour, -1500 * time.Millisecond, 1500 * time.Millisecond, 5 * time.Hour} {
		for _, serverIndex := range []int{0, 4} {
			t.Run(fmt.Sprint(offset, serverIndex), func(t *testing.T) {
				runMesh(t, 4, 1, func(m *testMesh) {
					m.servers[serverIndex].clockOffset.Store(int64(offset))
					m.readFor(3*time.Second, 100*time.Millisecond, m.servers)
					if result := m.readFor(time.Minute, 100*time.Millisecond, m.servers); result.markedCount > 0 {
						t.Errorf("%+v, expected no marked read", result)
					}
					if proof := m.servers[serverIndex].FindProof(m.t.Context()); proof == nil || proof.ExpiryUnixMilli == 0 {
						t.Error("the server has no certificate with an expiry for its clients")
					}
				})
			})
		}
	}
}
