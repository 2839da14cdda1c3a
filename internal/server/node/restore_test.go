package node

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
)

func TestDamagedLedgersOfAForkAreAbandonedWithIt(t *testing.T) {
	t.Parallel()
	m := createMachine(t)
	original := m.copyTo(t)
	original.editLedger(func(l *ledgertest.Ledger) {
		m.require(trustfile.Anchor{ArchiveID: soleArchive.ID, Checkpoint: l.Advance().Checkpoint()}.Save(m.getAnchorPath()))
	})
	m.editLedger(func(l *ledgertest.Ledger) { l.Publish(map[string][]byte{"fork/new": []byte("new")}) })
	for suffix, source := range map[string]*machine{"1": original, "2": m} {
		m.require(os.CopyFS(m.joinPath("data", "ledger.damaged-"+suffix), os.DirFS(source.joinPath("data", ledgerDirectory))))
	}
	n, err := newNode(m.joinPath("config.toml"), Options{LogOutput: m})
	m.require(err)
	m.require(n.abandonLedger())
	expected := []string{m.joinPath("data", "ledger.abandoned-1"), m.joinPath("data", "ledger.abandoned-2"), m.joinPath("data", "ledger.damaged-1")}
	if actual := m.listPaths("ledger*"); !slices.Equal(actual, expected) {
		t.Errorf("paths=%v, expected %v", actual, expected)
	}
}

func TestUnreadableBackupFailsOnlyAStartWithoutAnAnchor(t *testing.T) {
	t.Parallel()
	used, _ := createUsedMachine(t)
	for _, hasAnchor := range []bool{true, false} {
		m := used.copyTo(t)
		path := m.joinPath("data", backupName)
		m.require(errors.Join(os.RemoveAll(path), os.Symlink(path, path))) // Every opening fails with ELOOP.
		if !hasAnchor {
			m.require(os.Remove(m.getAnchorPath()))
		}
		n, err := newNode(m.joinPath("config.toml"), Options{LogOutput: m})
		m.require(err)
		store, err := n.openLedger(t.Context())
		if err == nil {
			m.require(store.Close())
		}
		if _, anchorErr := os.Stat(m.getAnchorPath()); (err == nil) != hasAnchor || (anchorErr == nil) != hasAnchor {
			t.Errorf("hasAnchor=%t: openLedger = %v, and Stat of the anchor = %v", hasAnchor, err, anchorErr)
		}
	}
}
