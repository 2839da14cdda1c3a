package gossip

import (
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestRoutineAttestationsReachEveryNodeAboutOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startMesh(t, newArchive(16, 32, 0))
		time.Sleep(time.Minute)
		countDuplicates := func() (count float64) {
			for _, node := range m.nodes {
				count += testutil.ToFloat64(node.metrics.duplicateAttestations) + testutil.ToFloat64(node.metrics.lateAttestations)
			}
			return count
		}
		before := countDuplicates()
		for index := range m.nodes {
			m.attest(index, false)
			time.Sleep(time.Second)
		}
		for _, signer := range m.nodes {
			m.waitUntil("the second attestation arrives", 20*time.Second, m.nodes, func(node *testNode) bool { return node.getSequence(signer.self) == 2 })
		}
		if actual, limit := countDuplicates()-before, float64(len(m.nodes)*len(m.nodes))/10; actual > limit {
			t.Errorf("duplicate count = %v, expected at most %v", actual, limit)
		}
	})
}

func TestUrgentAttestationAndEpochSpreadWithoutExchanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startMesh(t, newArchive(7, 7, 0))
		time.Sleep(time.Minute)
		m.SetFilter(func(_, _ signing.PublicKey, method string) bool { return method != MethodExchange })
		for _, node := range m.nodes {
			node.OnEpoch(func(_ signing.PublicKey, epoch uint64) { node.ledger.advance(epoch) })
		}
		m.nodes[3].ledger.advance(5)
		sequence := m.attest(3, true)
		m.waitUntil("the attestation and the epoch arrive", time.Second, m.nodes, func(node *testNode) bool {
			return node.getSequence(m.nodes[3].self) == sequence && node.ledger.Current().Header.Epoch == 5
		})
	})
}

func TestRestartedServerLearnsItsHighestSequenceBeforeItIsSynced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startMesh(t, newArchive(5, 5, 0))
		m.nodes[4].PublishAttestation(m.sign(4, m.nodes[4].incarnation, 9000, nil), true)
		time.Sleep(time.Second)
		m.nodes[4].stop()
		restarted := m.start(4)
		<-restarted.Synced()
		if actual := restarted.getSequence(restarted.self); actual != 9000 {
			t.Errorf("sequence = %d, expected 9000", actual)
		}
	})
}

func TestStoredAddressesReplaceDeadBootstrapURLs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startMesh(t, newArchive(5, 5, 0))
		for _, index := range []int{0, 1, 4} {
			m.nodes[index].stop()
		}
		directory := m.nodes[4].config.DataDirectory
		restarted := m.start(4, func(c *Config) { c.DataDirectory = directory })
		m.waitUntil("the attestations return", time.Second, []*testNode{restarted}, func(node *testNode) bool { return len(node.Attestations()) == 5 })
	})
}

func TestServerWithoutPeersStartsDespiteADamagedAddressFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newTestMesh(t, newArchive(4, 4, 0))
		first := m.start(3)
		first.stop()
		require.NoError(t, os.WriteFile(first.getAddressPath(), []byte("{\"x"), 0o644))
		startedAt := time.Now()
		<-m.start(3, func(c *Config) { c.DataDirectory = first.config.DataDirectory }).Synced()
		if elapsed := time.Since(startedAt); elapsed > syncTimeout+time.Second {
			t.Errorf("synced after %v, expected about %v", elapsed, syncTimeout)
		}
	})
}

func TestServerWithAnOldLedgerHearsOfEpochsFromUnknownPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newTestMesh(t, newArchive(4, 4, 0))
		m.start(3).ledger.advance(7)
		var actual atomic.Uint64
		behind := m.start(0, func(c *Config) {
			c.Ledger, c.BootstrapURLs = newFakeLedger(newArchive(1, 1, 0).Genesis.Members), []string{"http://3.invalid"}
		})
		behind.OnEpoch(func(_ signing.PublicKey, epoch uint64) { actual.Store(epoch) })
		m.waitUntil("the epoch is announced", time.Second, []*testNode{behind}, func(*testNode) bool { return actual.Load() == 7 })
	})
}

func TestTwoIncarnationsWithOneSequenceConvergeWithoutEvidence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startMesh(t, newArchive(6, 6, 0))
		for index, incarnation := range []signing.Incarnation{{1}, {2}} {
			m.nodes[index].acceptUpdates(m.nodes[5].self, []Update{newFullUpdate(5, m.sign(5, incarnation, 2, nil))})
		}
		time.Sleep(time.Minute)
		for index, node := range m.nodes {
			latest, _ := node.Latest(m.nodes[5].self)
			if actual := latest.Statement().Incarnation; actual != (signing.Incarnation{2}) || node.reports.isExcluded(5) {
				t.Errorf("node %d: incarnation=%s isExcluded=%v", index, actual, node.reports.isExcluded(5))
			}
		}
	})
}

func TestMeshTimeFollowsTheMajorityOfOperators(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newTestMesh(t, newArchive(6, 6, 20))
		skews := make([]atomic.Int64, len(m.nodes))
		skews[2].Store(int64(-5 * time.Hour))
		for index := range m.nodes {
			if index >= 6 {
				skews[index].Store(int64(3 * time.Hour))
			}
			m.start(index, func(c *Config) {
				c.Clock = func() time.Time { return time.Now().Add(time.Duration(skews[index].Load())).Round(0) }
			})
			m.attest(index, false)
		}
		hasTrueTime := func(node *testNode) bool { return time.Until(node.Now()).Abs() < time.Second }
		time.Sleep(30 * time.Second)
		m.waitUntil("mesh time is right", 0, m.nodes[:6], hasTrueTime)
		if actual := m.nodes[0].ClockOffset(); actual != 0 {
			t.Errorf("offset of a correct clock = %v, expected 0", actual)
		}
		skews[2].Store(0)
		skews[3].Store(int64(48 * time.Hour))
		m.waitUntil("the steps are absorbed", 3*time.Second, m.nodes[:6], hasTrueTime)
		time.Sleep(30 * time.Second)
		m.waitUntil("mesh time stays right", 0, m.nodes[:6], hasTrueTime)
	})
}

func TestSlowLinkStillReceivesEverything(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startMesh(t, newArchive(6, 6, 0))
		m.SetDelay(12 * time.Second)
		sequence := m.attest(5, false)
		require.NoError(t, m.nodes[0].SubmitEvidence(m.newEvidence(4)))
		m.waitUntil("everything arrives", time.Minute, m.nodes, func(node *testNode) bool {
			return node.getSequence(m.nodes[5].self) == sequence && node.reports.isExcluded(4)
		})
		for _, node := range m.nodes {
			node.stop()
		}
		time.Sleep(time.Minute) // The handlers end.
	})
}

func TestForgedAttestationIsDroppedAndItsSenderIsLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startMesh(t, newArchive(4, 4, 0))
		target, forged := m.nodes[0], newFullUpdate(1, m.sign(2, signing.Incarnation{}, 50, nil))
		genuine := newFullUpdate(2, m.sign(2, signing.Incarnation{}, 50, nil))
		target.acceptUpdates(m.nodes[3].self, []Update{forged, genuine, {ServerIndex: 99}})
		if first, second := target.getSequence(m.nodes[1].self), target.getSequence(m.nodes[2].self); first != 1 || second != 50 {
			t.Errorf("sequences = %d and %d, expected 1 and 50", first, second)
		}
		for range 2000 {
			target.acceptUpdates(m.nodes[3].self, []Update{forged})
		}
		if actual := testutil.ToFloat64(target.metrics.invalidAttestations); actual > 256 {
			t.Errorf("checked %v forged signatures, expected at most 256", actual)
		}
		sequence := m.attest(1, false)
		m.waitUntil("other operators are still heard", 10*time.Second, m.nodes[:1], func(node *testNode) bool { return node.getSequence(m.nodes[1].self) == sequence })
	})
}

func TestOperatorThatSignsWithoutPauseIsLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startMesh(t, newArchive(3, 3, 0))
		var acceptedBytes atomic.Int64
		m.nodes[0].OnAttestation(func(v attestation.Verified) { acceptedBytes.Add(int64(len(v.Signed().Payload))) })
		missing := make([]signing.Hash, attestation.MaxMissingCount)
		for index := range missing {
			missing[index][0] = byte(index)
		}
		for sequence := range uint64(800) {
			flood := m.sign(2, signing.Incarnation{}, 2+sequence, func(s *attestation.Statement) { s.Inventory.Missing = missing })
			m.nodes[0].acceptUpdates(m.nodes[2].self, []Update{newFullUpdate(2, flood)})
		}
		if actual := acceptedBytes.Load(); actual == 0 || actual > 4<<20 {
			t.Errorf("accepted %d bytes, expected at most %d", actual, 4<<20)
		}
	})
}

// A cheat can make honest peers relay its outdated attestations, by giving the target newer ones.
func TestPeerThatRelaysOutdatedAttestationsIsStillHeard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newTestMesh(t, newArchive(4, 4, 0))
		target, relay := m.start(0), m.archive.ServerKeys[1].Public()
		deliver := func(signer int, sequence uint64) {
			incarnation := signing.NewIncarnation()
			target.acceptUpdates(relay, []Update{newFullUpdate(signer, m.sign(signer, incarnation, sequence, nil))})
		}
		deliver(3, 1000)
		for sequence := range uint64(400) {
			deliver(3, sequence)
		}
		deliver(2, 5)
		if actual, lateCount := target.getSequence(m.archive.ServerKeys[2].Public()), testutil.ToFloat64(target.metrics.lateAttestations); actual != 5 || lateCount > 256 {
			t.Errorf("sequence=%d after verifying %v outdated attestations, expected 5 after at most 256", actual, lateCount)
		}
	})
}
