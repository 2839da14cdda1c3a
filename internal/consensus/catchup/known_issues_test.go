package catchup

import (
	"log/slog"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/anchor"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// runUntilReady reports whether s is ready after an hour in a synctest bubble.
func (s server) runUntilReady(t *testing.T) bool {
	s.start(t)
	select {
	case <-s.Ready():
		return true
	case <-time.After(time.Hour):
		return false
	}
}

func TestKnownIssueMovedFounderFindsNoPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		founded := membershiptest.New(1, 1)
		current, empty := ledgertest.Open(t, founded), ledgertest.Open(t, founded)
		current.Advance()
		initialFile := trustfile.File{Genesis: founded.Genesis, ArchiveID: founded.ID, Checkpoint: empty.Current().Checkpoint()}
		// The peer is reachable, but initialFile does not name it, and it does not dial the founder's new address.
		mesh, peerKey := newMesh(t), archive.ServerKeys[7].Public()
		peer, err := New(Config{Self: peerKey, Ledger: current.Ledger, Network: mesh.Join(peerKey)})
		require.NoError(t, err)
		close(peer.ready)
		founder := joinServer(t, mesh, 0, empty, nil)
		if founder.anchor, err = anchor.Open(filepath.Join(t.TempDir(), "anchor.json"), initialFile, slog.New(slog.DiscardHandler)); err != nil {
			t.Fatal(err)
		}
		isReady := founder.runUntilReady(t)
		knownissue.ExpectFailure(t, isReady, "isReady=%t at epoch=%d after an hour", isReady, founder.getEpoch())
		founder.ComparePeer(t.Context(), peerKey)
		founder.waitUntilEqual(t, current) // Contact is all that it lacks.
	})
}
