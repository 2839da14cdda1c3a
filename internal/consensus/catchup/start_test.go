package catchup

import (
	"context"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
)

func TestReadyFollowsThePreparation(t *testing.T) {
	t.Parallel()
	s, wasReady := joinServer(t, newMesh(t), 0, ledgertest.Open(t, membershiptest.New(1, 1)), nil), true
	s.prepare = func(context.Context) { wasReady = s.isReady() }
	s.start(t).waitUntilReady(t)
	if wasReady {
		t.Error("Prepare did not run before Ready was closed")
	}
}
