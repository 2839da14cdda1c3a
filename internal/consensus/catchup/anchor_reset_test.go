package catchup

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

func TestRecoveredLedgerYieldsOnlyToAHistoryThatMayContinue(t *testing.T) {
	t.Parallel()
	const votingOperator, replacedOperator = 1, 3
	for name, test := range map[string]struct {
		senderOperator int
		// resetDelay is the time from the other history's last epoch to the reset of the anchor.
		resetDelay time.Duration
		isObsolete bool
	}{
		"mirror with an epoch from before the recovery": {replacedOperator, time.Millisecond, false},
		"mirror with an epoch from after the recovery":  {replacedOperator, -time.Millisecond, true},
		"voter with an epoch from before the recovery":  {votingOperator, time.Millisecond, true},
	} {
		lost, recovered := newBranches(t, 20)
		mesh := newMesh(t)
		sender, server := joinServer(t, mesh, test.senderOperator, lost, nil), joinServer(t, mesh, 0, recovered, nil)
		server.anchor.resetAt = lost.Current().Header.Time().Add(test.resetDelay)
		server.ComparePeer(t.Context(), sender.self)
		if isObsolete := len(server.obsolete) > 0; isObsolete != test.isObsolete {
			t.Errorf("%s: isObsolete=%t", name, isObsolete)
		}
		if !test.isObsolete && server.anchor.conflictingPeer.Load() == nil {
			t.Errorf("%s: no conflict is recorded beside the other history", name)
		}
	}
}

func TestKnownIssueReturningServerUndoesARecovery(t *testing.T) {
	t.Parallel()
	lost, recovered := ledgertest.Open(t, archive), ledgertest.Open(t, archive)
	for range 2 * maxReplayedEpochCount {
		lost.Advance()
	}
	resetAt := time.Now()
	publishFiles(recovered, "saved", 1)
	mesh := newMesh(t)
	sender, server := joinMirror(t, mesh, 1, lost), joinServer(t, mesh, 0, recovered, nil)
	server.anchor.resetAt = resetAt
	err := server.importSnapshot(t.Context(), recovered.Current(), sender.self)
	knownissue.ExpectFailure(t, len(server.obsolete) == 0, "importSnapshot = %v, and the recovered ledger is abandoned", err)
}

func TestResetTimeOutlastsARestart(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "anchor", "server.key.json")
	before, reset, after := updateResetTime(path, false), updateResetTime(path, true), updateResetTime(path, false)
	if !before.IsZero() || reset.IsZero() || !after.Equal(reset) {
		t.Errorf("before=%v, reset=%v, after=%v; expected zero and two equal times", before, reset, after)
	}
}
