package catchup

import (
	"errors"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
)

type clockRecovery struct {
	hasSave bool
	// isLaterSnapshot makes the histories diverge an epoch after the backup, as after a later restore with the anchor.
	isLaterSnapshot bool
	// isCertificateSkipped makes the mirror import the lost history.
	isCertificateSkipped bool
	// hasOtherRestoreID makes the votes after a later snapshot lack the ID of its restore.
	hasOtherRestoreID bool
	// isBackdated dates the reset correctly, and the recovered epochs before the last lost one.
	isBackdated bool
	// hasLostPrefix gives the voter a save of the lost history before its first vote.
	hasLostPrefix bool
}

// recoverWithClockBehind returns a restarted voter whose reset is dated before the lost history, and a mirror with that history.
func recoverWithClockBehind(t *testing.T, recovery clockRecovery) (voter, mirror server) {
	lost, recovered := ledgertest.Open(t, archive), ledgertest.Open(t, archive)
	lost.Followers = []*ledger.Ledger{recovered.Ledger}
	backup, path := lost.Advance(), filepath.Join(t.TempDir(), "anchor.json")
	file := trustfile.File{Genesis: archive.Genesis, ArchiveID: archive.ID, Checkpoint: certificate.GenesisCheckpoint(archive.Genesis)}
	store := openAnchorFile(t, path, file)
	store.recordReset(time.Now().Add(-time.Hour))
	store.loadRestoredEpoch(backup.Header.Epoch)
	store.save(t.Context(), backup.Checkpoint(), nil)
	recovered.Incarnation = store.NewVoterIncarnation()
	if recovery.isLaterSnapshot {
		lost.Incarnation = store.NewVoterIncarnation()
		lost.Advance()
	}
	if recovery.hasOtherRestoreID {
		lost.Incarnation[0]++
	}
	if recovery.hasLostPrefix {
		publishFiles(lost, "prefix", 1)
	}
	lost.Followers = nil
	publishFiles(lost, "lost", 1)
	for range 2 * maxReplayedEpochCount {
		lost.Advance()
	}
	if recovery.isCertificateSkipped {
		imported := ledgertest.Open(t, archive)
		if err := imported.ImportLedger(t.Context(), lost.Ledger); err != nil {
			t.Fatal(err)
		}
		lost = imported
	}
	time.Sleep(time.Minute)
	if recovery.hasSave {
		publishFiles(recovered, "saved", 1)
	}
	recovered.Advance()
	if recovery.isBackdated {
		time.Sleep(time.Minute)
		lost.Advance()
		store.recordReset(time.Now().Add(time.Second))
	}
	mesh := newMesh(t)
	for _, operator := range []int{2, 0} {
		voter = joinServer(t, mesh, operator, recovered, nil)
		voter.anchor = openAnchorFile(t, path, file)
		voter.anchor.loadRestoredEpoch(voter.getEpoch())
		if operator == 2 {
			mirror = joinMirror(t, mesh, 1, lost)
			_ = voter.fetchFromPeer(t, mirror) // The mirror needs the refusal of two voters.
		}
	}
	return voter, mirror
}

func TestRecoveryWithAClockBehindKeepsItsSaves(t *testing.T) {
	for recovery, isKept := range map[clockRecovery]bool{
		{hasSave: true}: true, {}: false, {hasSave: true, isLaterSnapshot: true}: false,
		{hasSave: true, isBackdated: true}:                                 true,
		{hasSave: true, isCertificateSkipped: true}:                        true,
		{hasSave: true, isCertificateSkipped: true, isLaterSnapshot: true}: false,
		{hasSave: true, isLaterSnapshot: true, hasOtherRestoreID: true}:    false,
	} {
		synctest.Test(t, func(t *testing.T) {
			voter, mirror := recoverWithClockBehind(t, recovery)
			if err := voter.fetchFromPeer(t, mirror); errors.Is(err, errNoProof) != isKept || (isKept && len(voter.obsolete) > 0) {
				t.Errorf("%+v: fetchNewerEpoch = %v, expected isKept=%t", recovery, err, isKept)
			}
			if recovery.isBackdated {
				return // The mirror leaves its history only for an epoch with a later time.
			}
			if mirror.ComparePeer(t.Context(), voter.self); (len(mirror.obsolete) > 0) != isKept {
				t.Errorf("%+v: obsoleteCount=%d on the mirror", recovery, len(mirror.obsolete))
			}
		})
	}
}

func TestRecoveredPrefixOfALostHistoryCountsAsNoSave(t *testing.T) {
	for _, hasSave := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			voter, mirror := recoverWithClockBehind(t, clockRecovery{hasSave: hasSave, hasLostPrefix: true, isCertificateSkipped: true})
			if err := voter.fetchFromPeer(t, mirror); errors.Is(err, errNoProof) != hasSave {
				t.Errorf("hasSave=%t: fetchNewerEpoch = %v, expected a refusal only after a save", hasSave, err)
			}
		})
	}
}
