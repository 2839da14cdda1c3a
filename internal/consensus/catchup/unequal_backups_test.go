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

// fetchAfterUnequalRestores returns the result of a voter that is offered the rest of a lost history. It was restored
// to backupEpoch, and has followed the newest backup, of epoch 3, which adds one save in each of epochs 2 and 3.
func fetchAfterUnequalRestores(t *testing.T, backupEpoch uint64, hasSave bool) error {
	lost, recovered, imported := ledgertest.Open(t, archive), ledgertest.Open(t, archive), ledgertest.Open(t, archive)
	lost.Followers = []*ledger.Ledger{recovered.Ledger}
	lost.Advance()
	publishFiles(lost, "second", 1)
	publishFiles(lost, "third", 1)
	lost.Followers = nil
	publishFiles(lost, "lost", 1)
	for range 2 * maxReplayedEpochCount {
		lost.Advance()
	}
	if err := imported.ImportLedger(t.Context(), lost.Ledger); err != nil {
		t.Fatal(err)
	}
	time.Sleep(time.Minute)
	file := trustfile.File{Genesis: archive.Genesis, ArchiveID: archive.ID, Checkpoint: certificate.GenesisCheckpoint(archive.Genesis)}
	anchor := openAnchorFile(t, filepath.Join(t.TempDir(), "anchor.json"), file)
	anchor.recordReset(time.Now())
	anchor.loadRestoredEpoch(backupEpoch)
	recovered.Incarnation = anchor.NewVoterIncarnation()
	time.Sleep(time.Second)
	if hasSave {
		publishFiles(recovered, "saved", 1)
	}
	recovered.Advance()
	mesh := newMesh(t)
	voter := joinServer(t, mesh, 0, recovered, nil)
	voter.anchor = anchor
	return voter.fetchFromPeer(t, joinMirror(t, mesh, 1, imported))
}

func TestVotersWithUnequalBackupsAgreeOnAReturningHistory(t *testing.T) {
	for _, hasSave := range []bool{false, true} {
		for backupEpoch := uint64(1); backupEpoch <= 3; backupEpoch++ {
			synctest.Test(t, func(t *testing.T) {
				expected := ErrObsoleteLedger
				if hasSave {
					expected = errNoProof
				}
				if err := fetchAfterUnequalRestores(t, backupEpoch, hasSave); !errors.Is(err, expected) {
					t.Errorf("backupEpoch=%d hasSave=%t: fetchNewerEpoch = %v, expected %v", backupEpoch, hasSave, err, expected)
				}
			})
		}
	}
}
