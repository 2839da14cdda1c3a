package certifier

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/deadline"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// An interrupted command leaves a certificate that such a voter may never receive.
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

// Voters 0, 2 and 3 have committed, and only voter 0 has the certificate. Voter 1 has not locked, and voter 2 lies.
// The three are a quorum that signs the parent and cannot certify the epoch again. No command may return meanwhile.
func TestQuorumThatDeniesAnEpochPreventsItsAcknowledgement(t *testing.T) {
	runMesh(t, 4, 0, func(m *testMesh) {
		proposer, lagging, liar, locked := m.servers[0], m.servers[1], m.servers[2], m.servers[3]
		hidden, _ := m.source.Certify()
		locked.Signer.OnLock(hidden.Header)
		for _, voter := range m.servers[1:] {
			voter.stopFollowing()
		}
		liar.becomeLiar(&Proof{})
		state := m.source.Advance()
		isDenied := func() bool {
			time.Sleep(freshness.MaxWait)
			statement := freshness.Statement{HeaderHash: state.Header.ParentHash, ExpiryUnixMilli: time.Now().Add(freshness.Lifetime).UnixMilli()}
			return m.collectShares(0, statement) >= freshness.CountRequiredShares(4)
		}
		if _, err := proposer.CollectWaits(m.t.Context()); err == nil || !isDenied() {
			t.Errorf("CollectWaits = %v, expected an error while a quorum signs the parent", err)
		}

		require.NoError(t, lagging.ledger.Commit(state.Certificate, changeset.Set{}))
		if proposer.collectWait(); isDenied() {
			t.Errorf("a quorum signs the parent %v after the acknowledgement of epoch=1", freshness.MaxWait)
		}
	})
}
