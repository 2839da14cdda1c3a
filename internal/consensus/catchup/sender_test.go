package catchup

import (
	"context"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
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

func TestRemovedKeyReplacesNoHintOfItsOperator(t *testing.T) {
	t.Parallel()
	pairs := membershiptest.New(4, 8)
	source, active, removed := ledgertest.Open(t, pairs), pairs.ServerKeys[6].Public(), pairs.ServerKeys[7].Public()
	removal := membership.Change{Kind: membership.EditServers, LastValidEpoch: 1, Operator: "operator-3", Keys: []signing.PublicKey{removed}}
	source.Advance(changeset.Change{Membership: new(membership.SignedChange{Change: removal}.Endorse(pairs.ID, pairs.OperatorKeys[3]))})
	s := joinServer(t, newMesh(t), 0, source, nil)
	s.Notify(active, 2)
	s.Notify(removed, 3)
	if actual := s.peers.operators[3].hint.peer; actual != active {
		t.Errorf("the operator's hint has peer=%s, expected %s", actual, active)
	}
}
