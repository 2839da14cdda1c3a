package catchup

import (
	"context"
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
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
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

func TestDamagedAnchorKeepsTheRecordOfAnEarlierRecovery(t *testing.T) {
	path, resetAt := filepath.Join(t.TempDir(), "key.json"), time.Now().Add(time.Hour)
	earlier := openAnchorFile(t, path, newGenesisFile())
	earlier.recordReset(resetAt)
	earlier.loadRestoredEpoch(5)
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	store := openAnchorFile(t, path, newGenesisFile())
	store.loadRestoredEpoch(8)
	if store.restoredEpoch != 5 || store.restoreID != earlier.restoreID || store.resetUnixMilli.Load() != resetAt.UnixMilli() {
		t.Errorf("restoredEpoch=%d restoreID=%d resetUnixMilli=%d, expected 5, %d and %d",
			store.restoredEpoch, store.restoreID, store.resetUnixMilli.Load(), earlier.restoreID, resetAt.UnixMilli())
	}
}

func TestFutureDatedArchiveFileRefusesNoDescendant(t *testing.T) {
	file := newGenesisFile()
	file.Checkpoint.Header.Epoch, file.Checkpoint.Header.UnixMilli = 3, time.Now().Add(5*time.Hour).UnixMilli()
	store := openAnchorFile(t, filepath.Join(t.TempDir(), "key.json"), file)
	if err := store.checkAnchorDescent(certificate.Header{Epoch: 9, UnixMilli: time.Now().Add(-time.Minute).UnixMilli()}); err != nil {
		t.Errorf("checkAnchorDescent = %v, expected nil", err)
	}
}

func TestArchiveFileOfTheAnchorsEpochKeepsTheGuard(t *testing.T) {
	recovered := ledgertest.Open(t, archive)
	recovered.Advance()
	path, file := filepath.Join(t.TempDir(), "key.json"), newGenesisFile()
	file.Checkpoint = recovered.Current().Checkpoint()
	if err := (trustfile.Anchor{ArchiveID: archive.ID, Checkpoint: file.Checkpoint}).Save(path); err != nil {
		t.Fatal(err)
	}
	store := openAnchorFile(t, path, file)
	store.recordReset(file.Checkpoint.Header.Time())
	if store.checkAnchorDescent(certificate.Header{Epoch: 9, UnixMilli: file.Checkpoint.Header.Time().Add(-time.Hour).UnixMilli()}) == nil {
		t.Error("checkAnchorDescent = nil beside an intact anchor file, expected an error")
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

// followsVoterBehindAnchor reports whether a recovered voter without a ledger imports the longer, earlier history of another.
func followsVoterBehindAnchor(t *testing.T, voterCount int, hasSaved bool) (isFollowed bool) {
	synctest.Test(t, func(t *testing.T) {
		archive := membershiptest.New(voterCount, max(2, voterCount))
		earlier, recovered := ledgertest.Open(t, archive), ledgertest.Open(t, archive)
		for range 2 * maxReplayedEpochCount {
			earlier.Advance()
		}
		time.Sleep(time.Minute)
		if recovered.Advance(); hasSaved {
			publishFiles(recovered, "recovered", 1)
		}
		mesh := newMesh(t)
		voter := joinServer(t, mesh, 0, ledgertest.Open(t, archive), nil)
		voter.anchor.recordReset(time.Now())
		voter.anchor.save(t.Context(), recovered.Current().Checkpoint(), nil)
		var peer server
		if voterCount == 1 {
			peer = joinMirror(t, mesh, 0, earlier)
		} else {
			peer = joinServer(t, mesh, 1, earlier, nil)
		}
		err := voter.fetchFromPeer(t, peer)
		t.Logf("fetchNewerEpoch = %v", err)
		isFollowed = err == nil
		if isImported := voter.ledger.Current().Header == earlier.Current().Header; isImported != isFollowed {
			t.Errorf("isImported=%t isFollowed=%t, expected equal ones", isImported, isFollowed)
		}
	})
	return isFollowed
}

func TestVoterBehindItsAnchorFollowsAnotherVoter(t *testing.T) {
	if !followsVoterBehindAnchor(t, 2, false) {
		t.Error("one of two voters refuses the history that the other has followed")
	}
}

func TestVoterBehindItsAnchorRefusesAVoterThatMissedTheRecovery(t *testing.T) {
	if followsVoterBehindAnchor(t, 4, true) {
		t.Error("one of four voters imports the lost history from another")
	}
}

func TestKnownIssueVoterBehindItsAnchorRefusesAFollowedHistory(t *testing.T) {
	knownissue.ExpectFailure(t, followsVoterBehindAnchor(t, 4, false), "one of four voters refuses a history that loses no file")
}

func TestKnownIssueSoleVoterBehindItsAnchorRefusesAFollowedHistory(t *testing.T) {
	knownissue.ExpectFailure(t, followsVoterBehindAnchor(t, 1, false), "a sole voter refuses a mirror's history that loses no file")
}

func TestKnownIssueLaggingPeersCertificateIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		newest, lagging, mesh := ledgertest.Open(t, archive), ledgertest.Open(t, archive), newMesh(t)
		for range 3 {
			if newest.Advance().Header != lagging.Advance().Header {
				t.Fatal("the ledgers have different histories")
			}
		}
		for range 2 * maxReplayedEpochCount {
			newest.Advance()
		}
		importer, source := joinServer(t, mesh, 0, ledgertest.Open(t, archive), nil), joinServer(t, mesh, 1, newest, nil)
		if err := importer.fetchFromPeer(t, source); err != nil {
			t.Fatal(err)
		}
		mesh.Leave(source.self)
		joinServer(t, mesh, 2, lagging, nil)
		_, err := importer.Certificate(t.Context(), 2)
		knownissue.ExpectFailure(t, err == nil, "Certificate = %v, although a peer of the same history has it", err)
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

func TestSkippedCertificateIsFetchedOverASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		newest, mesh := ledgertest.Open(t, archive), newMesh(t)
		for range 2 * maxReplayedEpochCount {
			newest.Advance()
		}
		importer := joinServer(t, mesh, 0, ledgertest.Open(t, archive), nil)
		if err := importer.fetchFromPeer(t, joinServer(t, mesh, 1, newest, nil)); err != nil {
			t.Fatal(err)
		}
		mesh.SetDelay(certificateTimeout / 3)
		if _, err := importer.Certificate(t.Context(), 3); err != nil {
			t.Errorf("Certificate = %v with a round trip below certificateTimeout, expected nil", err)
		}
	})
}

func TestKnownIssueFutureDatedBackupRefusesItsDescendants(t *testing.T) {
	restored := ledgertest.Open(t, archive)
	publishFiles(restored, "saved", 1)
	backup := restored.Current().Header
	voter := joinServer(t, newMesh(t), 0, restored, nil)
	voter.anchor.restoredEpoch = backup.Epoch
	voter.anchor.recordReset(backup.Time().Add(-time.Hour))
	descendant := backup
	descendant.Epoch, descendant.UnixMilli = backup.Epoch+10, backup.Time().Add(-2*time.Hour).UnixMilli()
	knownissue.ExpectFailure(t, !voter.IsSuperseded(descendant), "IsSuperseded = true, although no file has changed since the restore")
}

func TestKnownIssueDamagedAnchorRefusesDescendantsOfAFutureDatedBackup(t *testing.T) {
	restored, path := ledgertest.Open(t, archive), filepath.Join(t.TempDir(), "key.json")
	publishFiles(restored, "saved", 1)
	voter := joinServer(t, newMesh(t), 0, restored, nil)
	descendant := restored.Current().Header
	descendant.Epoch, descendant.UnixMilli = descendant.Epoch+10, descendant.Time().Add(-2*time.Hour).UnixMilli()
	if err := os.WriteFile(path, nil, 0o600); err != nil || voter.IsSuperseded(descendant) {
		t.Fatalf("WriteFile = %v, or IsSuperseded = true with an intact anchor", err)
	}
	voter.anchor = openAnchorFile(t, path, newGenesisFile())
	knownissue.ExpectFailure(t, !voter.IsSuperseded(descendant), "IsSuperseded = true beside a damaged anchor")
}

func TestRestoredEpochReadmitsNoLostHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lost, recovered, resetAt := createRecovery(t, true)
		mirror := joinMirror(t, newMesh(t), 0, recovered)
		mirror.anchor.restoredEpoch = lost.Current().Header.Epoch
		mirror.anchor.recordReset(resetAt)
		if !mirror.IsSuperseded(lost.Current().Header) {
			t.Error("IsSuperseded = false after a start without an anchor on the lost history")
		}
	})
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

func TestOnlyAQuorumEndsTheWaitForALostNewerEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lost, recovered, _ := createRecovery(t, true)
		mesh := newMesh(t)
		mirror := joinMirror(t, mesh, 0, recovered)
		mirror.recordCertifiedHeader(lost.Current().Header, mirror.self)
		state := recovered.Current()
		for operator := range state.Voters.QuorumSize() {
			if len(mirror.newer.lost) != 0 {
				t.Fatalf("the epoch is lost with voterCount=%d, expected a quorum", operator)
			}
			close(joinServer(t, mesh, operator, recovered, nil).ready)
			_, _ = mirror.ruleOutNextEpoch(t.Context(), state, nil)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := mirror.Run(ctx); !errors.Is(err, errNewerEpochLost) {
			t.Errorf("Run = %v, expected errNewerEpochLost", err)
		}
	})
}

// With isDiskFull the mirror's ledger stays at the genesis. Otherwise it is recovered, and the lost epoch names other voters.
func TestKnownIssueLostNewerEpochOutlastsARecovery(t *testing.T) {
	for _, isDiskFull := range []bool{true, false} {
		checkLostNewerEpoch(t, isDiskFull)
	}
}

func checkLostNewerEpoch(t *testing.T, isDiskFull bool) {
	synctest.Test(t, func(t *testing.T) {
		lost, recovered, _ := createRecovery(t, true)
		mesh, stored, lostHeader := newMesh(t), recovered, lost.Current().Header
		if isDiskFull {
			stored = ledgertest.Open(t, archive)
		} else {
			lostHeader.NextVoterSetHash[0]++
		}
		mirror := joinMirror(t, mesh, 0, stored)
		mirror.recordCertifiedHeader(lostHeader, mirror.self)
		for operator := range 4 {
			close(joinServer(t, mesh, operator, recovered, nil).ready)
		}
		_, _ = mirror.ruleOutNextEpoch(t.Context(), mirror.ledger.Current(), nil)
		knownissue.ExpectFailure(t, mirror.NewerEpoch() == nil || len(mirror.newer.lost) != 0, "isDiskFull=%t: the mirror still waits for epoch=%d", isDiskFull, mirror.getKnownEpoch())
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
