package gossip

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func TestMeshOfHundredsAnnouncesRetirementsAndExchangesAdditions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		archive := newArchive(3, 3, 253)
		archive.ServerKeys = archive.ServerKeys[:3] // The other members are offline.
		m := startMesh(t, archive)
		time.Sleep(time.Minute)
		commitEpoch := func(node *testNode, epoch, addOnlyEpochCount uint64) {
			l := node.ledger
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.state.Store(&ledger.State{
				Members: l.Current().Members, Voters: make(membership.VoterSet, 32),
				Header: certificate.Header{Epoch: epoch}, AddOnlyEpochCount: addOnlyEpochCount,
			})
			close(l.changed)
			l.changed = make(chan struct{})
		}
		var heardEpoch atomic.Uint64
		m.nodes[1].OnEpoch(func(_ signing.PublicKey, epoch uint64) { heardEpoch.Store(epoch) })
		checkAfter := func(delay time.Duration, expected uint64) {
			t.Helper()
			time.Sleep(delay)
			if heardEpoch.Load() != expected {
				t.Errorf("after delay=%v: heardEpoch=%d, expected %d", delay, heardEpoch.Load(), expected)
			}
		}
		commitEpoch(m.nodes[1], 1, 1)
		commitEpoch(m.nodes[0], 1, 1) // The first addition in a report delay is announced.
		synctest.Wait()
		commitEpoch(m.nodes[0], 2, 2)
		checkAfter(5*time.Second, 0)
		checkAfter(15*time.Second, 2)
		commitEpoch(m.nodes[1], 2, 2)
		commitEpoch(m.nodes[0], 4, 1) // Epoch 3 retired a file.
		checkAfter(100*time.Millisecond, 4)
	})
}
