package catchup

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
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

func openAnchorFile(t *testing.T, path string, file trustfile.File) *AnchorStore {
	t.Helper()
	store, err := OpenAnchorStore(path, file, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return store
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
				store := openAnchorFile(t, filepath.Join(directory, name), file)
				if actual := store.resetUnixMilli.Load(); actual != expected {
					t.Errorf("%s, startIndex=%d: resetUnixMilli=%d, expected %d", name, startIndex, actual, expected)
				}
				store.save(t.Context(), file.Checkpoint, nil)
				time.Sleep(time.Second)
			}
		}
		// An earlier release leaves an anchor file without a reset time.
		path := filepath.Join(directory, "anchor/key.json")
		if err := os.Remove(path + resetSuffix); err != nil {
			t.Fatal(err)
		}
		if actual := openAnchorFile(t, path, file).resetUnixMilli.Load(); actual != 0 {
			t.Errorf("resetUnixMilli=%d with an anchor file and no %s file, expected 0", actual, resetSuffix)
		}
	})
}

func TestResetTimeIsStoredOnceTheAnchorIsWritable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		founded := membershiptest.New(1, 1)
		file := trustfile.File{Genesis: founded.Genesis, ArchiveID: founded.ID, Checkpoint: certificate.GenesisCheckpoint(founded.Genesis)}
		state := ledgertest.Open(t, founded).Advance()
		for name, writeAnchor := range map[string]func(*AnchorStore){
			"save":                 func(store *AnchorStore) { store.save(t.Context(), state.Checkpoint(), nil) },
			"AcceptRestoredLedger": func(store *AnchorStore) { _, _ = store.AcceptRestoredLedger(state, state.Voters[0]) },
		} {
			parentDirectory, expected := filepath.Join(t.TempDir(), "absent"), time.Now().UnixMilli()
			path := filepath.Join(parentDirectory, "anchor/key.json")
			store := openAnchorFile(t, path, file)
			time.Sleep(time.Second)
			if err := os.Mkdir(parentDirectory, 0o755); err != nil {
				t.Fatal(err)
			}
			writeAnchor(store)
			if err := store.GetSaveError(); err != nil {
				t.Fatalf("%s: %v", name, err)
			}
			if running, restarted := store.resetUnixMilli.Load(), openAnchorFile(t, path, file).resetUnixMilli.Load(); running != expected || restarted != expected {
				t.Errorf("%s: resetUnixMilli=%d, and %d after a restart; expected %d", name, running, restarted, expected)
			}
		}
	})
}

func TestAnchorErrorUndoesNoSaveOfARecovery(t *testing.T) {
	for _, test := range []struct{ isRepaired, isSavedBeforeRestart bool }{{true, true}, {true, false}, {false, false}} {
		synctest.Test(t, func(t *testing.T) {
			lost, recovered, _ := createRecovery(t, true)
			file := trustfile.File{Genesis: archive.Genesis, ArchiveID: archive.ID, Checkpoint: certificate.GenesisCheckpoint(archive.Genesis)}
			parentDirectory := filepath.Join(t.TempDir(), "absent")
			path := filepath.Join(parentDirectory, "anchor/key.json")
			store := openAnchorFile(t, path, file)
			time.Sleep(30 * time.Second)
			if test.isRepaired {
				if err := os.Mkdir(parentDirectory, 0o755); err != nil {
					t.Fatal(err)
				}
			}
			if test.isSavedBeforeRestart {
				store.save(t.Context(), recovered.Current().Checkpoint(), nil)
			}
			mesh := newMesh(t)
			mirror, voter := joinMirror(t, mesh, 1, lost), joinServer(t, mesh, 0, recovered, nil)
			voter.anchor = openAnchorFile(t, path, file)
			if err := voter.fetchFromPeer(t, mirror); !errors.Is(err, errNoProof) || len(voter.obsolete) > 0 {
				t.Errorf("%+v: fetchNewerEpoch = %v, expected errNoProof", test, err)
			}
		})
	}
}
