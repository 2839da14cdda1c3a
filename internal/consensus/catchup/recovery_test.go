package catchup

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/anchor"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestReturningVoterUndoesARecovery(t *testing.T) {
	t.Parallel()
	for _, hasOtherVoters := range []bool{false, true} {
		lost, recovered := createRecovery(t, archive)
		if hasOtherVoters {
			replaceVoter(lost, 3)
		}
		mesh := newMesh(t)
		voter, returning := joinServer(t, mesh, 0, recovered, nil), joinServer(t, mesh, 1, lost, nil)
		voter.requireAction(t, returning, certificate.Ignore)
		returning.requireAction(t, voter, certificate.AwaitAcceptance)
		joinMirror(t, mesh, 2, lost).requireAction(t, voter, certificate.Follow)
	}
}

func TestRecoveryWithAClockBehindIsUndone(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-1000 * time.Hour, -time.Hour, time.Hour, 1000 * time.Hour} {
		lost, recovered := createRecovery(t, archive)
		advanceAt(t, lost, time.Now().Add(-offset))
		advanceAt(t, recovered, time.Now().Add(offset))
		mesh := newMesh(t)
		voter, mirror := joinServer(t, mesh, 0, recovered, nil), joinMirror(t, mesh, 1, lost)
		voter.requireAction(t, mirror, certificate.Ignore)
		mirror.requireAction(t, voter, certificate.Follow)
	}
}

func TestMirrorThatFollowsARecoveryMovesItsAnchorAndAbandonsItsLedger(t *testing.T) {
	t.Parallel()
	lost, recovered := createRecovery(t, archive)
	mesh := newMesh(t)
	voter, mirror := joinServer(t, mesh, 0, recovered, nil), joinMirror(t, mesh, 1, lost)
	mirror.Notify(voter.self, voter.getEpoch())
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	if err := mirror.Run(ctx); !errors.Is(err, ErrObsoleteLedger) || mirror.buildPosition(lost.Current()).Header != recovered.Current().Header {
		t.Errorf("Run = %v, expected ErrObsoleteLedger and an anchor at the recovered epoch", err)
	}
}

func TestVoterImportsARecoveryThatLosesNothingAndRestarts(t *testing.T) {
	t.Parallel()
	source := ledgertest.Open(t, archive)
	source.Advance()
	behind := source.Fork()
	publishFiles(source, "saved", 1)
	source.Recover(certificate.Record{Generation: 3, RemovedServers: source.Current().Voters[3:]})
	mesh := newMesh(t)
	joinServer(t, mesh, 0, source, nil)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	if err := joinServer(t, mesh, 1, behind, nil).Run(ctx); !errors.Is(err, ErrNewGeneration) || behind.Current().Header != source.Current().Header {
		t.Errorf("Run = %v at epoch=%d, expected ErrNewGeneration at the first epoch of generation 3", err, behind.Current().Header.Epoch)
	}
}

func TestRecoveriesThatDoNotSupersedeEachOtherHaltBothSides(t *testing.T) {
	t.Parallel()
	twice := ledgertest.Open(t, archive)
	twice.Advance()
	once := twice.Fork()
	first := twice.Recover(certificate.Record{Generation: 1}).Header
	second := twice.Recover(certificate.Record{Generation: 2}).Header
	publishFiles(once, "saved", 1)
	once.Recover(certificate.Record{Generation: 1})
	mesh := newMesh(t)
	left, right := joinMirror(t, mesh, 0, twice), joinMirror(t, mesh, 1, once)
	left.requireAction(t, right, certificate.Halt)
	right.requireAction(t, left, certificate.Halt)
	once.Recover(certificate.Record{Generation: 3, Superseded: []signing.Hash{first.RecordHash, second.RecordHash}})
	right.requireAction(t, left, certificate.Ignore)
	left.requireAction(t, right, certificate.Follow)
}

func TestVotersThatContinuedTheOldGenerationHaltAndDiscardNothing(t *testing.T) {
	t.Parallel()
	continued, recovered := createRecovery(t, archive)
	mesh, directory, expected := newMesh(t), t.TempDir(), continued.Current()
	voter := joinServer(t, mesh, 1, continued, nil)
	openStore := func() *HaltStore {
		store, err := OpenHaltStore(directory, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		return store
	}
	voter.halts = openStore()
	voter.requireAction(t, joinMirror(t, mesh, 0, recovered), certificate.AwaitAcceptance)
	voter.halts = openStore()
	if err := voter.CheckHalted(); !errors.Is(err, ErrHalted) || !strings.Contains(err.Error(), "recover accept") || continued.Current() != expected {
		t.Errorf("CheckHalted = %v after a restart, expected ErrHalted with the command, and the same ledger", err)
	}
}

func TestForkHaltsForAConflictingCertificateBeforeAnUnauthorizedRecord(t *testing.T) {
	t.Parallel()
	original := ledgertest.Open(t, archive)
	original.Advance()
	fork := original.Fork()
	publishFiles(original, "original", 1)
	original.Recover(certificate.Record{Generation: 1})
	newAdmin := membershiptest.DeriveKey("new admin")
	rotation, _ := fork.Current().Members.DraftChange(membership.Change{Kind: membership.SetAdmins, Keys: []signing.PublicKey{newAdmin.Public()}, Threshold: 1}, 1)
	fork.Advance(changeset.Change{Membership: new(membership.SignedChange{Change: rotation}.Endorse(archive.ID, archive.AdminKey, newAdmin))})
	mesh := newMesh(t)
	joinMirror(t, mesh, 0, fork).requireAction(t, joinServer(t, mesh, 1, original, nil), certificate.Halt)
}

// rotateAdminKey certifies epoch 2, which replaces the admin key.
func rotateAdminKey(original *ledgertest.Ledger) {
	newAdmin := membershiptest.DeriveKey("new admin")
	rotation, _ := original.Current().Members.DraftChange(membership.Change{Kind: membership.SetAdmins, Keys: []signing.PublicKey{newAdmin.Public()}, Threshold: 1}, 1)
	original.Advance(changeset.Change{Membership: new(membership.SignedChange{Change: rotation}.Endorse(archive.ID, archive.AdminKey, newAdmin))})
}

func TestFormerAdminsCannotReplaceAHistory(t *testing.T) {
	t.Parallel()
	original := ledgertest.Open(t, archive)
	original.Advance()
	forged := original.Fork()
	forged.Recover(certificate.Record{Generation: 1})
	rotateAdminKey(original)
	mesh := newMesh(t)
	joinMirror(t, mesh, 0, original).requireAction(t, joinServer(t, mesh, 1, forged, nil), certificate.Report)
}

// A recovery cannot stop servers that it cannot reach.
func TestLimitUnreachableServersContinueTheOldGeneration(t *testing.T) {
	t.Parallel()
	lost, recovered := createRecovery(t, archive)
	mesh := newMesh(t)
	mirror, lagging := joinMirror(t, mesh, 0, lost), joinMirror(t, mesh, 1, lost.Fork())
	publishFiles(lost, "unreachable", 1)
	if err := errors.Join(lagging.fetchFromPeer(t, mirror), mirror.CheckHalted()); err != nil {
		t.Fatalf("err=%v before any contact, expected the old generation to continue", err)
	}
	mirror.requireAction(t, joinServer(t, mesh, 2, recovered, nil), certificate.Follow)
}

// followsRecoveryBehindAnchor checks a voter that has lost its data directory, and whose anchor is on the lost history.
func followsRecoveryBehindAnchor(t *testing.T, voterCount int) {
	lost, recovered := createRecovery(t, membershiptest.New(voterCount, 2*voterCount))
	mesh := newMesh(t)
	voter, peer := joinServer(t, mesh, 0, ledgertest.Open(t, lost.Archive), nil), joinMirror(t, mesh, 0, recovered)
	voter.moveAnchor(t, lost)
	voter.requireAction(t, peer, certificate.AwaitAcceptance)
	first, err := recovered.Current().History.FindRecovery()
	require.NoError(t, errors.Join(err, voter.halts.accept(first.Certificate.Header.Hash())))
	voter.requireAction(t, peer, certificate.Follow)
	if err := voter.Run(t.Context()); !errors.Is(err, ErrNewGeneration) {
		t.Fatalf("Run = %v, expected ErrNewGeneration", err)
	}
	if err := voter.fetchFromPeer(t, peer); err != nil || voter.ledger.Current().Header != recovered.Current().Header {
		t.Errorf("fetchNewerEpoch = %v at epoch=%d, expected the recovered history", err, voter.getEpoch())
	}
}

func TestVoterBehindItsAnchorRefusesAFollowedHistory(t *testing.T) {
	t.Parallel()
	followsRecoveryBehindAnchor(t, 4)
}

func TestSoleVoterBehindItsAnchorRefusesAFollowedHistory(t *testing.T) {
	t.Parallel()
	followsRecoveryBehindAnchor(t, 1)
}

func TestVoterBehindItsAnchorImportsNoLostHistory(t *testing.T) {
	t.Parallel()
	lost, recovered := createRecovery(t, archive)
	mesh := newMesh(t)
	voter, holder := joinServer(t, mesh, 0, ledgertest.Open(t, archive), nil), joinServer(t, mesh, 1, lost, nil)
	voter.moveAnchor(t, recovered)
	voter.requireAction(t, holder, certificate.Ignore)
	if err := voter.fetchFromPeer(t, holder); err == nil || voter.getEpoch() != 0 {
		t.Fatalf("fetchNewerEpoch = %v at epoch=%d, expected an error at 0", err, voter.getEpoch())
	}
	advanceEpochs(recovered, 3)
	if err := voter.fetchFromPeer(t, joinMirror(t, mesh, 2, recovered)); err != nil || voter.ledger.Current().Header != recovered.Current().Header {
		t.Errorf("fetchNewerEpoch = %v at epoch=%d, expected the recovered history", err, voter.getEpoch())
	}
}

func TestBackupOfALostHistoryIsAbandonedBehindARecoveredAnchor(t *testing.T) {
	t.Parallel()
	for _, founded := range []membershiptest.Archive{archive, membershiptest.NewFormat2(4, 8)} {
		lost, recovered := createRecovery(t, founded)
		mesh := newMesh(t)
		voter := joinServer(t, mesh, 0, lost, nil)
		voter.moveAnchor(t, recovered)
		voter.requireAction(t, joinMirror(t, mesh, 1, recovered), certificate.Follow)
		if err := voter.Run(t.Context()); !errors.Is(err, ErrObsoleteLedger) {
			t.Errorf("format=%d: Run = %v, expected ErrObsoleteLedger", founded.Genesis.Members.Format, err)
		}
	}
}

func TestLostNewerEpochOutlastsARecovery(t *testing.T) {
	t.Parallel()
	lost, recovered := createRecovery(t, archive)
	mesh := newMesh(t)
	stalledPages := func(ctx context.Context, method string, response []byte) ([]byte, error) {
		if method == pagesMethod {
			<-ctx.Done()
		}
		return response, ctx.Err()
	}
	// The mirror stores no epoch, as on a full disk.
	mirror, voter := joinMirror(t, mesh, 0, ledgertest.Open(t, archive)), joinServer(t, mesh, 1, recovered, stalledPages)
	mirror.recordCertifiedHeader(lost.Current().Header, mirror.self)
	changed := mirror.newer.getChanged()
	mirror.start(t).Notify(voter.self, voter.getEpoch())
	select {
	case <-changed:
	case <-time.After(testTimeout):
	}
	if actual := mirror.getKnownEpoch(); actual != voter.getEpoch() {
		t.Errorf("knownEpoch=%d, expected the recovered epoch=%d", actual, voter.getEpoch())
	}
}

// importsDescendantOfFutureDatedBackup checks a restored voter whose last epoch is dated after its descendants.
func importsDescendantOfFutureDatedBackup(t *testing.T, prepare func(voter server)) {
	source := ledgertest.Open(t, archive)
	publishFiles(source, "saved", 1)
	advanceAt(t, source, time.Now().Add(2*time.Hour))
	mesh := newMesh(t)
	voter := joinServer(t, mesh, 0, source.Fork(), nil)
	prepare(voter)
	advanceEpochs(source, 2*maxReplayedEpochCount)
	if err := errors.Join(voter.fetchFromPeer(t, joinMirror(t, mesh, 1, source)), voter.CheckHalted()); err != nil {
		t.Errorf("err=%v, expected the descendant to be imported", err)
	}
}

func TestFutureDatedBackupRefusesItsDescendants(t *testing.T) {
	t.Parallel()
	importsDescendantOfFutureDatedBackup(t, func(voter server) { voter.moveAnchor(t, voter.ledger) })
}

func TestDamagedAnchorRefusesDescendantsOfAFutureDatedBackup(t *testing.T) {
	t.Parallel()
	importsDescendantOfFutureDatedBackup(t, func(voter server) {
		path := filepath.Join(t.TempDir(), "key.json")
		file := trustfile.File{Genesis: archive.Genesis, ArchiveID: archive.ID, Checkpoint: certificate.GenesisCheckpoint(archive.Genesis)}
		err := os.WriteFile(path, nil, 0o600)
		if err == nil {
			voter.anchor, err = anchor.Open(path, file, slog.New(slog.DiscardHandler))
		}
		require.NoError(t, err)
	})
}

func TestLaggingPeersCertificateIsRefused(t *testing.T) {
	t.Parallel()
	newest, lagging, fork, mesh := ledgertest.Open(t, archive), ledgertest.Open(t, archive), ledgertest.Open(t, archive), newMesh(t)
	newest.Followers = []*ledger.Ledger{lagging.Ledger}
	advanceEpochs(newest, 3)
	newest.Followers = nil
	advanceEpochs(newest, 2*maxReplayedEpochCount)
	publishFiles(fork, "fork", 1)
	advanceEpochs(fork, 3*maxReplayedEpochCount)
	importer, source := joinServer(t, mesh, 0, ledgertest.Open(t, archive), nil), joinServer(t, mesh, 1, newest, nil)
	require.NoError(t, importer.fetchFromPeer(t, source))
	mesh.Leave(source.self)
	joinServer(t, mesh, 2, fork, nil)
	if stored, err := importer.Certificate(t.Context(), 2); !errors.Is(err, ledger.ErrNotStored) {
		t.Errorf("Certificate = %+v, %v from another history, expected ErrNotStored", stored.Header, err)
	}
	joinServer(t, mesh, 3, lagging, nil)
	if _, err := importer.Certificate(t.Context(), 2); err != nil {
		t.Errorf("Certificate = %v, although a peer of the same history has it", err)
	}
}

func TestSkippedCertificateIsFetchedOverASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		newest, mesh := ledgertest.Open(t, archive), newMesh(t)
		advanceEpochs(newest, 2*maxReplayedEpochCount)
		importer := joinServer(t, mesh, 0, ledgertest.Open(t, archive), nil)
		require.NoError(t, importer.fetchFromPeer(t, joinServer(t, mesh, 1, newest, nil)))
		mesh.SetDelay(certificateTimeout / 3)
		if _, err := importer.Certificate(t.Context(), 3); err != nil {
			t.Errorf("Certificate = %v with a round trip below certificateTimeout, expected nil", err)
		}
	})
}
