package certifier

import (
	"sync"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// storeSlowly certifies an epoch that the server at index stores in getDuration(index). The result waits for all of them.
func (m *testMesh) storeSlowly(getDuration func(index int) time.Duration) (wait func()) {
	next, set := m.source.Certify()
	var stores sync.WaitGroup
	for index, s := range m.servers {
		s.storingSince = time.Now()
		s.storing.Store(&next.Header)
		stores.Go(func() {
			time.Sleep(getDuration(index))
			if err := s.ledger.Commit(next, set); err != nil {
				m.t.Error(err)
			}
		})
	}
	return stores.Wait
}

func (m *testMesh) countStores(epoch uint64) (count int) {
	for _, s := range m.servers {
		if s.ledger.Current().Header.Epoch >= epoch {
			count++
		}
	}
	return count
}

func TestUnevenStoresOfALargeEpochMarkNoRead(t *testing.T) {
	for _, silentCount := range []int{0, 1} {
		runMesh(t, 13, 3, func(m *testMesh) {
			readers, epoch := m.servers[:len(m.servers)-1], m.source.Current().Header.Epoch+1
			if silentCount > 0 {
				m.servers[0].isSilent.Store(true)
				readers = readers[1:]
			}
			m.readFor(3*time.Second, time.Second, readers)
			defer m.storeSlowly(func(index int) time.Duration { return time.Duration(5+3*index) * time.Second })()
			for range 60 {
				result, mirror := m.readFor(time.Second, 100*time.Millisecond, readers), readers[len(readers)-1]
				storeCount := m.countStores(epoch)
				if result.markedCount > 0 {
					m.t.Fatalf("silentCount=%d storeCount=%d: %+v, expected no marked read", silentCount, storeCount, result)
				}
				// A quorum of 9 can still sign the parent.
				if actual := mirror.FindProof(m.t.Context()).Header.Epoch; storeCount <= 4-silentCount && actual == epoch {
					m.t.Fatalf("silentCount=%d: a certificate has epoch=%d, which only storeCount=%d servers can serve", silentCount, actual, storeCount)
				}
			}
		})
	}
}

func TestStoringVoterSignsOnlyTheHeaderThatItHasVerified(t *testing.T) {
	runMesh(t, 4, 0, func(m *testMesh) {
		defer m.storeSlowly(func(int) time.Duration { return time.Minute })()
		voter := m.servers[0]
		header := *voter.storing.Load()
		for headerHash, expected := range map[signing.Hash]bool{header.Hash(): true, {1}: false} {
			statement := freshness.Statement{HeaderHash: headerHash, ExpiryUnixMilli: computeSlotExpiry(time.Now())}
			response, err := voter.Signer.signStatement(m.t.Context(), voter.key.Public(), signRequest{header.Epoch, statement})
			if actual := response.Signature != nil && response.IsUnstored; actual != expected {
				m.t.Errorf("signStatement(headerHash=%s) = %+v, %v, expected isSigned=%t", headerHash, response, err, expected)
			}
		}
	})
}

func TestSlowServerHandsOutNoEndingCertificate(t *testing.T) {
	runMesh(t, 4, 1, func(m *testMesh) {
		mirror, epoch := m.servers[4], m.source.Current().Header.Epoch+1
		m.readFor(3*time.Second, time.Second, m.servers)
		defer m.storeSlowly(func(index int) time.Duration { return 2*time.Second + time.Duration(index/4)*time.Minute })()
		time.Sleep(2 * time.Second)
		var proof *Proof
		for range 100 {
			startedAt := time.Now()
			proof = mirror.FindProof(m.t.Context())
			if remaining := time.Until(time.UnixMilli(proof.ExpiryUnixMilli)); remaining < slotDuration || time.Since(startedAt) > 0 {
				m.t.Fatalf("FindProof took %v for epoch=%d with remaining=%v, expected no wait and at least %v", time.Since(startedAt), proof.Header.Epoch, remaining, slotDuration)
			}
			time.Sleep(100 * time.Millisecond)
		}
		if proof.Header.Epoch != epoch {
			m.t.Errorf("the last certificate has epoch=%d, expected %d", proof.Header.Epoch, epoch)
		}
	})
}
