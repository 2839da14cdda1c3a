package catchup

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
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
		server.anchor.recordReset(lost.Current().Header.Time().Add(test.resetDelay))
		server.ComparePeer(t.Context(), sender.self)
		if isObsolete := len(server.obsolete) > 0; isObsolete != test.isObsolete {
			t.Errorf("%s: isObsolete=%t", name, isObsolete)
		}
		if !test.isObsolete && len(server.anchor.listConflicts()) == 0 {
			t.Errorf("%s: no conflict is recorded beside the other history", name)
		}
	}
}

func TestVoterChangeDuringAComparisonIsNoConflict(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for changeCount := 1; changeCount <= 2; changeCount++ {
			current, behind := ledgertest.Open(t, archive), ledgertest.Open(t, archive)
			current.Followers = []*ledger.Ledger{behind.Ledger}
			replaceVoter(current, 3) // Its former voter is the mirror.
			current.Advance()
			current.Followers = nil
			mesh, changed := newMesh(t), make(chan struct{})
			mirror := joinServer(t, mesh, 3, behind, func(_ context.Context, _ string, response []byte) ([]byte, error) {
				<-changed
				return response, nil
			})
			time.Sleep(time.Minute)
			voter := joinRecoveredVoter(t, mesh, 0, current) // Every first start records a reset.
			var comparison sync.WaitGroup
			comparison.Go(func() { voter.ComparePeer(t.Context(), mirror.self) })
			synctest.Wait()
			for index := range changeCount {
				replaceVoter(current, 1+index)
			}
			close(changed)
			comparison.Wait()
			if conflicts := voter.anchor.listConflicts(); len(conflicts) > 0 || len(voter.obsolete) > 0 {
				t.Errorf("changeCount=%d: conflicts=%v isObsolete=%t for an ancestor of the ledger", changeCount, conflicts, len(voter.obsolete) > 0)
			}
		}
	})
}

func TestResetTimeOutlastsARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := trustfile.File{Genesis: archive.Genesis, ArchiveID: archive.ID, Checkpoint: certificate.GenesisCheckpoint(archive.Genesis)}
		directory := t.TempDir()
		// The second directory cannot be created, so its anchor is absent without a recovery.
		for name, isWritable := range map[string]bool{"anchor/key.json": true, "absent/anchor/key.json": false} {
			var expected int64
			if isWritable {
				expected = time.Now().UnixMilli()
			}
			for startIndex := range 2 {
				store, err := OpenAnchorStore(filepath.Join(directory, name), file, slog.New(slog.DiscardHandler))
				if err != nil {
					t.Fatal(err)
				}
				if actual := store.resetUnixMilli.Load(); actual != expected {
					t.Errorf("%s, startIndex=%d: resetUnixMilli=%d, expected %d", name, startIndex, actual, expected)
				}
				store.save(t.Context(), file.Checkpoint, nil)
				time.Sleep(time.Second)
			}
		}
	})
}
