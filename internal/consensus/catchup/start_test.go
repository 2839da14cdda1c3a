package catchup

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
)

func TestIsolatedSoleVoterWaitsForAsLongAsItWasStopped(t *testing.T) {
	for name, testCase := range map[string]struct {
		downtime                     time.Duration
		isAnchorLost                 bool
		expectedAnswer, expectedVote time.Duration
	}{
		"restart":     {0, false, partialStartDelay, partialStartDelay},
		"short stop":  {20 * time.Second, false, 20 * time.Second, 20 * time.Second},
		"snapshot":    {time.Hour, false, 30 * time.Second, 30 * time.Second},
		"lost anchor": {time.Hour, true, partialStartDelay, 30 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			l := ledgertest.Open(t, membershiptest.New(1, 1))
			l.Advance()
			synctest.Test(t, func(t *testing.T) {
				s, startedAt := joinServer(t, newMesh(t), 0, l, nil), time.Now()
				s.downtime, s.anchor.isLost = testCase.downtime, testCase.isAnchorLost
				go s.becomeReady(t.Context())
				<-s.Ready()
				answerDelay := time.Since(startedAt)
				<-s.ReadyToVote()
				for actual, expected := range map[time.Duration]time.Duration{answerDelay: testCase.expectedAnswer, time.Since(startedAt): testCase.expectedVote} {
					if actual < expected || actual > expected*12/10 {
						t.Errorf("delay=%v, expected %v", actual, expected)
					}
				}
			})
		})
	}
}

func TestServersThatWereStoppedTogetherDoNotShortenTheRestoreDelay(t *testing.T) {
	for _, voterCount := range []int{1, 4} {
		for mirrorDowntime, expected := range map[time.Duration]time.Duration{time.Hour: 30 * time.Second, 0: partialStartDelay} {
			t.Run(fmt.Sprintf("voterCount=%d/mirrorDowntime=%v", voterCount, mirrorDowntime), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					mesh, l := newMesh(t), ledgertest.Open(t, membershiptest.New(voterCount, 2*voterCount))
					l.Advance()
					mirror, startedAt := joinMirror(t, mesh, 0, l), time.Now()
					mirror.downtime = mirrorDowntime
					var voter server
					for operator := range voterCount {
						voter = joinServer(t, mesh, operator, l, nil)
						voter.downtime = time.Hour
						voter.start(t)
					}
					mirror.start(t)
					<-voter.ReadyToVote()
					if actual := time.Since(startedAt); actual < expected || actual > expected*13/10 {
						t.Errorf("delay=%v, expected %v", actual, expected)
					}
				})
			})
		}
	}
}

func TestRestoredMirrorThatStartsFirstDoesNotShortenTheRestoreDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mesh, l := newMesh(t), ledgertest.Open(t, membershiptest.New(1, 2))
		older := ledgertest.Open(t, l.Archive)
		l.Followers = append(l.Followers, older.Ledger)
		l.Advance()
		l.Followers = nil
		l.Advance() // The mirror fetches this old epoch from the voter.
		time.Sleep(time.Minute)
		mirror := joinMirror(t, mesh, 0, older)
		mirror.downtime = time.Hour
		mirror.start(t)
		<-mirror.ReadyToVote()
		voter, startedAt := joinServer(t, mesh, 0, l, nil), time.Now()
		voter.downtime = time.Hour
		voter.start(t)
		<-voter.ReadyToVote()
		if actual := time.Since(startedAt); actual < 30*time.Second {
			t.Errorf("delay=%v, expected 30s", actual)
		}
	})
}

func TestReadyFollowsThePreparation(t *testing.T) {
	t.Parallel()
	s, wasReady := joinServer(t, newMesh(t), 0, ledgertest.Open(t, membershiptest.New(1, 1)), nil), true
	s.prepare = func(context.Context) { wasReady = s.isReady() }
	s.start(t).waitUntilReady(t)
	if wasReady {
		t.Error("Prepare did not run before Ready was closed")
	}
}

func TestUnreadableAnchorIsNotTakenForLost(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "anchor.json")
	if err := os.Symlink(path, path); err != nil {
		t.Fatal(err)
	}
	if _, err := OpenAnchorStore(path, trustfile.File{Genesis: archive.Genesis, ArchiveID: archive.ID}, slog.New(slog.DiscardHandler)); err == nil {
		t.Error("OpenAnchorStore = nil for a file that fails with ELOOP")
	}
}

func TestOnlyAnAnchorThatCanBeWrittenAcceptsARestoredLedger(t *testing.T) {
	t.Parallel()
	founded := membershiptest.New(1, 1)
	l := ledgertest.Open(t, founded)
	file := trustfile.File{Genesis: founded.Genesis, ArchiveID: founded.ID, Checkpoint: l.Current().Checkpoint()}
	state := l.Advance()
	for name, expected := range map[string]bool{"anchor/key.json": true, "absent/anchor/key.json": false} {
		store, err := OpenAnchorStore(filepath.Join(t.TempDir(), name), file, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		if actual, err := store.AcceptRestoredLedger(state, state.Voters[0]); actual != expected {
			t.Errorf("AcceptRestoredLedger(%s) = %t, %v, expected %t", name, actual, err, expected)
		}
	}
}
