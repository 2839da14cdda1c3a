package catchup

import (
	"context"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
)

func TestComparisonWithAStrangerDelaysNoCatchUp(t *testing.T) {
	t.Parallel()
	mesh, source := newMesh(t), ledgertest.Open(t, archive)
	source.Advance()
	peer, s := joinServer(t, mesh, 0, source, nil), joinServer(t, mesh, 1, ledgertest.Open(t, archive), nil)
	// A comparison is verifying its answer.
	s.comparisonCount.Add(1)
	s.verificationCount.Add(1)
	s.Notify(peer.self, 1)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if s.advanceFrom(ctx, s.ledger.Current()); s.getEpoch() != 1 {
		t.Errorf("epoch=%d, expected 1", s.getEpoch())
	}
}
