package node

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/catchup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/merge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

func (m *machine) listPaths(pattern string) []string {
	paths, err := filepath.Glob(m.joinPath("data", pattern))
	m.require(err)
	return paths
}

func (m *machine) truncateFiles(pattern string) {
	for _, path := range m.listPaths(pattern) {
		m.require(os.Truncate(path, 10))
	}
}

func TestDamagedLedgerIsKeptUntilItIsReplacedAndNoRouteAnswersMeanwhile(t *testing.T) {
	t.Parallel()
	m, epoch := createUsedMachine(t)
	m.truncateFiles("ledger/*.sst")
	expectedCount := len(m.listPaths("ledger/*"))
	m.require(os.Rename(m.joinPath("data", backupName), m.joinPath(backupName)))
	n := m.start(Options{})
	m.waitUntil("the services have started", func() bool { return n.services.Load() != nil })
	for _, route := range []string{"GET /", "GET /dashboard/files?path=" + savedPath, "GET /archive.json", "GET " + protocol.StatusRoute, "POST " + protocol.UploadRoute} {
		method, target, _ := strings.Cut(route, " ")
		if status, _ := n.sendRequest(method, target, nil); status != http.StatusServiceUnavailable {
			t.Errorf("%s behind the anchor: status=%d, expected 503", route, status)
		}
	}
	if status, _ := n.sendRequest(http.MethodGet, protocol.IdentityRoute, nil); status != http.StatusOK {
		t.Errorf("GET %s: status=%d, expected 200", protocol.IdentityRoute, status)
	}
	n.stop()
	if actual := len(m.listPaths("ledger.damaged-1/*")); actual != expectedCount {
		t.Fatalf("the damaged ledger has fileCount=%d, expected %d", actual, expectedCount)
	}
	m.require(os.Rename(m.joinPath(backupName), m.joinPath("data", backupName)))
	m.start(Options{}).requireRecovery(epoch)
	m.waitUntil("the damaged ledger is deleted", func() bool { return len(m.listPaths("ledger.damaged-*")) == 0 })
}

func TestLedgerStaysInPlaceOnceTooManyAreSetAside(t *testing.T) {
	t.Parallel()
	m, _ := createUsedMachine(t)
	m.truncateFiles("ledger/*.sst")
	for _, suffix := range []string{"1", "2", "3", "4"} {
		m.require(os.CopyFS(m.joinPath("data", "ledger.damaged-"+suffix), os.DirFS(m.joinPath("data", ledgerDirectory))))
	}
	expected := m.listPaths("ledger*/*")
	m.start(Options{})
	m.waitUntil("the limit is reported", func() bool { return strings.Contains(m.readLog(), "5 ledgers have failed") })
	if actual := m.listPaths("ledger*/*"); !slices.Equal(actual, expected) {
		t.Errorf("files=%v, expected %v", actual, expected)
	}
}

func TestBackupOfARunningServerIsServedAfterTheArchiveFileWasRenewed(t *testing.T) {
	t.Parallel()
	m, epoch := createUsedMachine(t)
	backup := m.copyTo(t)
	n := m.start(Options{})
	n.waitUntilCertified(epoch + 2)
	chain, err := n.services.Load().Ledger.Chain(0)
	m.require(err)
	n.stop()
	// The backup program has missed the tables, and has copied the voting state last.
	for _, path := range backup.listPaths("ledger/*.sst") {
		m.require(os.Remove(path))
	}
	m.require(errors.Join(
		os.RemoveAll(backup.joinPath("data", "voter")), os.Rename(m.joinPath("data", "voter"), backup.joinPath("data", "voter")),
		trustfile.File{Genesis: soleArchive.Genesis, Chain: chain}.Save(backup.joinPath("archive.json")), os.Remove(backup.getAnchorPath()),
	))
	n = backup.start(Options{})
	backup.waitUntil("the services run", func() bool { return n.services.Load() != nil })
	recoverer := catchup.NewRecoverer(n.services.Load().Catchup, n.key)
	draft, err := recoverer.Draft(t.Context(), catchup.DraftRequest{})
	m.require(err)
	m.require(draft.File.Sign(soleArchive.AdminKey))
	_, err = recoverer.Sign(t.Context(), draft.File)
	m.require(err)
	n.requireRecovery(membership.EpochsPerGeneration)
	n.stop()
	backup.start(Options{}).requireRecovery(membership.EpochsPerGeneration + 1)
}

func TestAbandonedBranchKeepsItsFilesAndListsItsChanges(t *testing.T) {
	t.Parallel()
	m := createMachine(t)
	original := m.copyTo(t)
	original.editLedger(func(l *ledgertest.Ledger) {
		l.Advance()
		m.require(trustfile.Anchor{ArchiveID: soleArchive.ID, Checkpoint: l.Advance().Checkpoint()}.Save(m.getAnchorPath()))
	})
	m.editLedger(func(l *ledgertest.Ledger) {
		l.Publish(map[string][]byte{"fork/new": []byte("new")})
		l.Retire("test", "copies/3")
	})
	m.storeObject([]byte("new"))
	n, err := newNode(m.joinPath("config.toml"), Options{LogOutput: m})
	m.require(err)
	m.require(n.abandonLedger())
	directory := m.joinPath("data", ledgerDirectory)
	m.require(errors.Join(ledger.Discard(directory), os.Rename(original.joinPath("data", ledgerDirectory), directory)))
	running := m.start(Options{})
	m.waitUntil("the changes are reported", func() bool { return strings.Contains(m.readLog(), "recover merge") })
	plan, err := running.abandoned.planMerge(t.Context(), newMergeTarget(running.services.Load().Ledger), merge.Choices{})
	m.require(err)
	if actual, expected := changeset.ListPaths(plan.Operations), []string{"copies/3", "fork/new"}; !slices.Equal(actual, expected) {
		t.Errorf("paths=%q, expected the retirement and the save of %q", actual, expected)
	}
	if !m.hasObject([]byte("new")) {
		t.Error("the saved bytes are deleted")
	}
}

func TestEpochsAfterTheBackupAreImportedFromTheDamagedLedger(t *testing.T) {
	t.Parallel()
	m, _ := createUsedMachine(t)
	oldBlobPaths, saved := m.listPaths("ledger/*.blob"), (*ledger.State)(nil)
	m.editLedger(func(l *ledgertest.Ledger) {
		saved = l.Publish(map[string][]byte{"later": savedContent})
		m.require(trustfile.Anchor{ArchiveID: soleArchive.ID, Checkpoint: l.Advance().Checkpoint()}.Save(m.getAnchorPath()))
	})
	m.require(flipBit(oldBlobPaths[0], func(int) int { return 0 }))
	n := m.start(Options{})
	m.waitUntil("the ledger is set aside", func() bool { return strings.Contains(m.readLog(), "keeping the old one") })
	m.waitUntil("the damaged ledger is deleted", func() bool { return len(m.listPaths("ledger.damaged-*")) == 0 })
	if actual, err := n.services.Load().Ledger.Certificate(saved.Header.Epoch); err != nil || actual.Header != saved.Header {
		t.Errorf("Certificate(%d) = %+v, %v, expected that of the later file", saved.Header.Epoch, actual.Header, err)
	}
	n.requireRecovery(saved.Header.Epoch)
}
