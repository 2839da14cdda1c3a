package node

import (
	"os"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

func TestRestoredVersionIsNoLostRetirement(t *testing.T) {
	retired := manifest.Entry{Path: "file", Object: content.DescribeBytes(nil), AddedEpoch: 1, RetiredEpoch: 2, Reason: "replaced"}
	restored := manifest.Entry{Path: "file", Object: retired.Object, AddedEpoch: 1, SupersededEpoch: 2, RestoredEpoch: 5}
	archive := buildTree(t, restored)
	if change, err := findLostChange(archive, buildTree(t, retired), retired); err != nil || change.Change != "" {
		t.Errorf("findLostChange = %+v, %v; expected no change", change, err)
	}
	restored.RetiredEpoch, restored.Reason = 7, "withdrawn"
	if change, err := findLostChange(archive, buildTree(t, restored), restored); err != nil || change.Change != "retired" {
		t.Errorf("findLostChange = %+v, %v; expected the retirement after the restore", change, err)
	}
}

func buildTree(t *testing.T, entry manifest.Entry) manifest.Tree {
	delta, err := manifest.Tree{}.Update([]manifest.Entry{entry})
	if err != nil {
		t.Fatal(err)
	}
	return manifest.Tree{Root: delta.Root, Source: manifest.PageSet{delta.Root: delta.NewPages[0]}}
}

// isDamagedLedgerResolved starts a server with an abandoned ledger whose manifest is damaged, and reports whether its pins may expire.
func isDamagedLedgerResolved(t *testing.T, isFork bool) bool {
	m, _ := createUsedMachine(t)
	abandoned := m.copyTo(t)
	blobPath := abandoned.listPaths("ledger/*.blob")[0]
	if isFork {
		abandoned.editLedger(func(l *ledgertest.Ledger) { l.Advance() })
	}
	m.editLedger(func(l *ledgertest.Ledger) { l.Publish(map[string][]byte{"other": nil}) })
	m.require(flipBit(blobPath, func(int) int { return 0 }))
	m.require(os.Rename(abandoned.joinPath("data", ledgerDirectory), m.joinPath("data", ledgerDirectory+".abandoned-1")))
	n := m.start(Options{})
	m.waitUntil("the comparison ends", func() bool {
		return !n.hasUnreportedLedger() || strings.Contains(m.readLog(), "cannot compare an abandoned ledger")
	})
	return !n.hasUnreportedLedger()
}

func TestDamagedAbandonedLedgerOfTheSameHistoryIsDeleted(t *testing.T) {
	t.Parallel()
	if !isDamagedLedgerResolved(t, false) {
		t.Error("the ledger is kept without a report, although the archive has its last header")
	}
}

func TestKnownIssueDamagedForkKeepsUncertifiedUploads(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, isDamagedLedgerResolved(t, true), "the ledger is kept without a report, so no pin expires")
}
