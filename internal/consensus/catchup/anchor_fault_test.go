package catchup

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

func newGenesisFile() trustfile.File {
	return trustfile.File{Genesis: archive.Genesis, ArchiveID: archive.ID, Checkpoint: certificate.GenesisCheckpoint(archive.Genesis)}
}

func TestDamagedAnchorCountsAsARecovery(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key.json")
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	store := openAnchorFile(t, path, newGenesisFile())
	store.loadRestoredEpoch(5)
	if store.resetUnixMilli.Load() == 0 || store.restoreID == 0 {
		t.Errorf("resetUnixMilli=%d restoreID=%d, expected neither to be 0", store.resetUnixMilli.Load(), store.restoreID)
	}
}

func TestUnreadableFileBesideTheAnchorFailsTheStart(t *testing.T) {
	for _, suffix := range []string{resetSuffix, restoredSuffix, conflictSuffix} {
		path, file := filepath.Join(t.TempDir(), "key.json"), newGenesisFile()
		// A link to itself fails every opening with ELOOP.
		if err := errors.Join(trustfile.Anchor{ArchiveID: archive.ID, Checkpoint: file.Checkpoint}.Save(path), os.Symlink(path+suffix, path+suffix)); err != nil {
			t.Fatal(err)
		}
		if _, err := OpenAnchorStore(path, file, slog.New(slog.DiscardHandler)); err == nil {
			t.Errorf("suffix=%s: OpenAnchorStore = nil, expected an error", suffix)
		}
	}
}

func TestVoterBehindItsAnchorImportsNoLostHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lost, recovered, resetAt := createRecovery(t, true)
		mesh := newMesh(t)
		voter := joinServer(t, mesh, 0, ledgertest.Open(t, archive), nil)
		voter.anchor.recordReset(resetAt)
		voter.anchor.save(t.Context(), recovered.Current().Checkpoint(), nil)
		if err := voter.fetchFromPeer(t, joinMirror(t, mesh, 1, lost)); err == nil || voter.getEpoch() != 0 {
			t.Fatalf("fetchNewerEpoch = %v at epoch=%d, expected an error at 0", err, voter.getEpoch())
		}
		recovered.Advance()
		if err := voter.fetchFromPeer(t, joinMirror(t, mesh, 2, recovered)); err != nil || voter.ledger.Current().Header != recovered.Current().Header {
			t.Errorf("fetchNewerEpoch = %v at epoch=%d, expected the recovered history", err, voter.getEpoch())
		}
	})
}

func TestNoCertificateIsFetchedFromALostHistory(t *testing.T) {
	for _, lostEpochCount := range []int{3, 2 * maxReplayedEpochCount, 3 * maxReplayedEpochCount} {
		synctest.Test(t, func(t *testing.T) {
			lost, recovered := ledgertest.Open(t, archive), ledgertest.Open(t, archive)
			for range lostEpochCount {
				lost.Advance()
			}
			time.Sleep(time.Minute)
			for range 2 * maxReplayedEpochCount {
				recovered.Advance()
			}
			mesh := newMesh(t)
			importer, source := joinServer(t, mesh, 0, ledgertest.Open(t, archive), nil), joinServer(t, mesh, 1, recovered, nil)
			if err := importer.fetchFromPeer(t, source); err != nil {
				t.Fatal(err)
			}
			mesh.Leave(source.self)
			joinServer(t, mesh, 2, lost, nil)
			if stored, err := importer.Certificate(t.Context(), 3); !errors.Is(err, ledger.ErrNotStored) {
				t.Errorf("lostEpochCount=%d: Certificate = %+v, %v; expected ErrNotStored", lostEpochCount, stored.Header, err)
			}
		})
	}
}

func TestFutureDatedBackupSupersedesNoHistory(t *testing.T) {
	restored := ledgertest.Open(t, archive)
	publishFiles(restored, "saved", 1)
	backup := restored.Current().Header
	voter := joinServer(t, newMesh(t), 0, restored, nil)
	voter.anchor.restoredEpoch = backup.Epoch
	voter.anchor.recordReset(backup.Time().Add(-time.Hour))
	descendant := backup
	descendant.Epoch, descendant.UnixMilli = backup.Epoch+10, backup.Time().Add(-2*time.Hour).UnixMilli()
	if voter.IsSuperseded(descendant) {
		t.Error("IsSuperseded = true, although no file has changed since the restore")
	}
}

func TestServerThatLeavesItsHistoryNeitherSavesNorRefusesAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lost, recovered, resetAt := createRecovery(t, false)
		mesh := newMesh(t)
		voter := joinServer(t, mesh, 0, recovered, nil)
		voter.anchor.recordReset(resetAt)
		if err := voter.fetchFromPeer(t, joinMirror(t, mesh, 1, lost)); !errors.Is(err, ErrObsoleteLedger) {
			t.Fatalf("fetchNewerEpoch = %v, expected ErrObsoleteLedger", err)
		}
		publishFiles(recovered, "in-progress", 1)
		if isRefused, _ := voter.answerSuperseded(lost.Current().Header); isRefused || voter.CheckObsolete() == nil {
			t.Errorf("isRefused=%t CheckObsolete = %v, expected false and an error", isRefused, voter.CheckObsolete())
		}
	})
}

func TestRecoveredVotersConfirmNoLostNewerEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lost, recovered, _ := createRecovery(t, true)
		mesh := newMesh(t)
		mirror := joinMirror(t, mesh, 0, ledgertest.Open(t, archive))
		mirror.recordCertifiedHeader(lost.Current().Header, mirror.self)
		var answers []peerStatus
		for operator := range 4 {
			voter := joinServer(t, mesh, operator, recovered, nil)
			answer := voter.answerStatus(headerRequest)
			answer.IsReady = true
			answers = append(answers, peerStatus{answer, voter.self})
		}
		if mirror.isNextEpochRuledOut(mirror.ledger.Current(), answers) {
			t.Error("the voters of the recovered history confirm an epoch of the lost one")
		}
	})
}

func TestKnownIssueLostNewerEpochOutlastsARecovery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lost, recovered, _ := createRecovery(t, true)
		mirror := joinMirror(t, newMesh(t), 0, recovered)
		mirror.recordCertifiedHeader(lost.Current().Header, mirror.self)
		knownissue.ExpectFailure(t, mirror.NewerEpoch() == nil, "a mirror with the recovered ledger still waits for epoch=%d", mirror.getKnownEpoch())
	})
}

func TestLostLedgerWithoutTheAnchorsCertificateIsObsolete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lost, recovered, resetAt := createRecovery(t, true)
		mesh := newMesh(t)
		voter := joinServer(t, mesh, 0, ledgertest.Open(t, archive), nil)
		if err := voter.fetchFromPeer(t, joinMirror(t, mesh, 1, lost)); err != nil { // The import skips the anchor's epoch.
			t.Fatal(err)
		}
		voter.anchor.recordReset(resetAt)
		voter.anchor.save(t.Context(), recovered.Current().Checkpoint(), nil)
		if err := voter.checkAnchor(); !errors.Is(err, ErrObsoleteLedger) {
			t.Errorf("checkAnchor = %v, expected ErrObsoleteLedger", err)
		}
	})
}
