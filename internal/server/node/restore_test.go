package node

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/voter"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
)

func TestVotingStateAfterTheRestoredLedgerIsDeletedAmongSeveralVoters(t *testing.T) {
	t.Parallel()
	used := createMachine(t)
	running := used.start(Options{})
	running.waitUntilCertified(2)
	running.stop()
	restored := ledgertest.Open(t, membershiptest.New(2, 2)).Advance()
	for name, testCase := range map[string]struct {
		editAnchor func(m *machine) error
		isKept     bool
	}{
		"present": {func(*machine) error { return nil }, true},
		"damaged": {func(m *machine) error { return os.Truncate(m.getAnchorPath(), 1) }, true},
		"unwritable": {func(m *machine) error {
			return errors.Join(os.RemoveAll(m.joinPath("anchor")), os.Symlink("absent/anchor", m.joinPath("anchor")))
		}, true},
		"deleted": {func(m *machine) error { return os.Remove(m.getAnchorPath()) }, false},
	} {
		m := used.copyTo(t)
		m.require(testCase.editAnchor(m))
		n, err := newNode(m.joinPath("config.toml"), Options{LogOutput: m})
		m.require(err)
		m.require(n.acceptRestoredLedger(restored))
		if _, err := os.Stat(m.joinPath("data", voter.StateDirectoryName)); (err == nil) != testCase.isKept {
			t.Errorf("anchor=%s: Stat of the voting state = %v, expected isKept=%t", name, err, testCase.isKept)
		}
	}
}

func TestRestoredVoterVotesOnceItsAnchorIsWritable(t *testing.T) {
	t.Parallel()
	m := createMachine(t)
	running := m.start(Options{})
	running.waitUntilCertified(0)
	store := running.services.Load().Ledger
	running.stop()
	restored, restoredEpoch := m.copyTo(t), store.Current().Header.Epoch
	running = m.start(Options{})
	running.waitUntilCertified(restoredEpoch + 1)
	running.stop()
	statePath, anchorDirectory := restored.joinPath("data", voter.StateDirectoryName), restored.joinPath("anchor")
	m.require(errors.Join(os.RemoveAll(statePath), os.Rename(m.joinPath("data", voter.StateDirectoryName), statePath),
		os.RemoveAll(anchorDirectory), os.Symlink("absent", anchorDirectory)))

	running = restored.start(Options{})
	restored.waitUntil("the services run", func() bool { return running.services.Load() != nil })
	if running.anchor.GetSaveError() == nil {
		t.Error("GetSaveError = nil, although the anchor file cannot be written")
	}
	m.require(os.Mkdir(restored.joinPath("absent"), 0o755))
	running.waitUntilCertified(restoredEpoch)
}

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
