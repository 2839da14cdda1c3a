package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/merge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

var lostSave, orphanedUpload = []byte("lost save"), []byte("orphaned upload")

func (m *machine) getObjectPath(data []byte) string {
	return objectstore.FormatObjectPath(m.joinPath("data"), content.DescribeBytes(data).ID)
}

func (m *machine) hasObject(data []byte) bool {
	_, err := os.Stat(m.getObjectPath(data))
	return !errors.Is(err, fs.ErrNotExist)
}

// storeExpiredUpload stores data with a pin that expired long ago.
func (m *machine) storeExpiredUpload(data []byte) {
	m.storeObject(data)
	store, err := objectstore.Open(m.joinPath("data"), objectstore.Options{})
	m.require(err)
	store.Pin(0, 1, []content.ID{content.DescribeBytes(data).ID}, nil).Close()
	for _, path := range append(m.listPaths("pins/*"), m.getObjectPath(data)) {
		m.require(os.Chtimes(path, time.Time{}, time.Now().Add(-100*time.Hour)))
	}
}

// abandonFork makes m abandon a ledger with the changes of edit and a pin of lostSave. It then has its former ledger
// again, and a later pin of orphanedUpload.
func (m *machine) abandonFork(t *testing.T, edit func(*ledgertest.Ledger)) {
	original := m.copyTo(t)
	m.editLedger(edit)
	m.storeExpiredUpload(lostSave)
	n, err := newNode(m.joinPath("config.toml"), Options{LogOutput: m})
	m.require(err)
	m.require(errors.Join(n.abandonLedger(), os.Rename(original.joinPath("data", ledgerDirectory), m.joinPath("data", ledgerDirectory))))
	m.editLedger(func(l *ledgertest.Ledger) { l.Publish(map[string][]byte{"other": nil}) })
	m.storeExpiredUpload(orphanedUpload)
}

func publishLostSave(l *ledgertest.Ledger) { l.Publish(map[string][]byte{"lost": lostSave}) }

// requireOnlyLostSaveStays starts the server, and waits until it has logged expectedMessage and deleted orphanedUpload.
func (m *machine) requireOnlyLostSaveStays(expectedMessage string) {
	m.start(Options{})
	m.waitUntil("the orphan is deleted", func() bool { return !m.hasObject(orphanedUpload) && strings.Contains(m.readLog(), expectedMessage) })
	time.Sleep(2 * soleArchive.Genesis.Policy.AttestationInterval)
	if !m.hasObject(lostSave) {
		m.t.Errorf("the lost save is deleted\n%s", m.readLog())
	}
}

// No link is made, so a file system without hard links keeps only the pins of the abandoned history.
func TestRefusedLinkKeepsEveryPin(t *testing.T) {
	t.Parallel()
	m := createMachine(t)
	m.abandonFork(t, publishLostSave)
	m.requireOnlyLostSaveStays("recover merge")
	object, err := os.Stat(m.getObjectPath(lostSave))
	m.require(err)
	m.require(filepath.Walk(m.joinPath("data", "ledger.abandoned-1"), func(path string, info fs.FileInfo, err error) error {
		if err == nil && os.SameFile(info, object) {
			return fmt.Errorf("path=%s is a hard link to the lost save", path)
		}
		return err
	}))
}

func TestDamagedForkKeepsUncertifiedUploads(t *testing.T) {
	t.Parallel()
	m := createMachine(t)
	m.abandonFork(t, publishLostSave)
	for _, path := range m.listPaths("ledger.abandoned-1/MANIFEST-*") {
		m.require(os.WriteFile(path, []byte("damaged"), 0o644))
	}
	m.requireOnlyLostSaveStays("cannot read an abandoned ledger")
}

func TestAbandonedLedgerWithoutALostChangeIsReleased(t *testing.T) {
	t.Parallel()
	m := createMachine(t)
	m.abandonFork(t, func(l *ledgertest.Ledger) { l.Advance() })
	m.start(Options{})
	m.waitUntil("the ledger and the objects of its pins are deleted", func() bool { return len(m.listPaths("ledger.abandoned-*")) == 0 && !m.hasObject(lostSave) })
}

func TestDamagedAbandonedLedgerOfTheSameHistoryIsDeleted(t *testing.T) {
	t.Parallel()
	m, _ := createUsedMachine(t)
	abandoned := m.copyTo(t)
	m.editLedger(func(l *ledgertest.Ledger) { l.Publish(map[string][]byte{"other": nil}) })
	m.require(flipBit(abandoned.listPaths("ledger/*.blob")[0], func(int) int { return 0 }))
	m.require(os.Rename(abandoned.joinPath("data", ledgerDirectory), m.joinPath("data", ledgerDirectory+".abandoned-1")))
	m.start(Options{})
	m.waitUntil("the ledger is deleted", func() bool { return len(m.listPaths("ledger.abandoned-*")) == 0 })
}

func TestLinksOfAnEarlierFormatReturnToTheObjectStore(t *testing.T) {
	t.Parallel()
	m := createMachine(t)
	m.abandonFork(t, publishLostSave)
	directory := m.joinPath("data", "ledger.abandoned-1")
	report := fmt.Sprintf(`[{"blake3": "%s", "file": "files/lost"}, {"blake3": "%[1]s", "file": "files/purged"}, {"blake3": "%[1]s"}]`, content.DescribeBytes(lostSave).ID)
	m.require(errors.Join(
		os.Mkdir(filepath.Join(directory, "files"), 0o755), os.Rename(m.getObjectPath(lostSave), filepath.Join(directory, "files", "lost")),
		os.WriteFile(filepath.Join(directory, "lost-changes.json"), []byte(report), 0o644),
	))
	m.requireOnlyLostSaveStays("recover merge")
	if paths := slices.Concat(m.listPaths("ledger.abandoned-1/files"), m.listPaths("ledger.abandoned-1/*.json")); len(paths) > 0 {
		t.Errorf("paths=%q remain, and no purge would reach them", paths)
	}
}

func TestMergeOfAnOlderHolderKeepsARetirement(t *testing.T) {
	archive := ledgertest.Open(t, soleArchive)
	archive.Advance()
	older := archive.Fork()
	publishLostSave(older)
	newer := older.Fork()
	newer.Retire("test", "lost")
	newer.SkipTo(newer.Current().Header.Epoch + 5)
	archive.Recover(certificate.Record{Generation: 1})
	if plan, err := compareLedgers(older.Ledger, archive.Current(), merge.Choices{}); err != nil || len(plan.Additions) != 1 {
		t.Fatalf("before the merge: plan=%+v err=%v, expected the lost save", plan, err)
	}
	plan, err := compareLedgers(newer.Ledger, archive.Current(), merge.Choices{})
	if err != nil || !plan.IsDone() || len(plan.HeaderHashes) != 7 {
		t.Fatalf("plan=%+v err=%v, expected no operation and 7 headers", plan, err)
	}
	slices.SortFunc(plan.HeaderHashes, func(left, right signing.Hash) int { return slices.Compare(left[:], right[:]) })
	state := archive.Current()
	archive.Advance(changesettest.SignAt(soleArchive, state.Members, state.Header.Epoch, changeset.Publication{MergedHashes: plan.HeaderHashes}))
	if plan, err := compareLedgers(older.Ledger, archive.Current(), merge.Choices{}); err != nil || !plan.IsRedundant() || len(plan.HeaderHashes) > 0 {
		t.Errorf("after the merge: plan=%+v err=%v, expected nothing to merge", plan, err)
	}
}

func TestLostChangeOfMembersIsListedAfterLaterChanges(t *testing.T) {
	applyChange := func(l *ledgertest.Ledger, change membership.Change) {
		change, _ = l.Current().Members.DraftChange(change, l.Current().Header.Epoch)
		l.Advance(changeset.Change{Membership: new(membership.SignedChange{Change: change}.Endorse(soleArchive.ID, soleArchive.AdminKey))})
	}
	archive, key := ledgertest.Open(t, soleArchive), membershiptest.DeriveKey("lost").Public()
	archive.Advance()
	lost := archive.Fork()
	applyChange(lost, membership.Change{Kind: membership.SetAddress, Address: "https://lost.example"})
	applyChange(lost, membership.Change{Kind: membership.AddPublisher, Keys: []signing.PublicKey{key}})
	archive.Recover(certificate.Record{Generation: 1})
	for _, address := range []string{"https://first.example", "https://second.example"} {
		applyChange(archive, membership.Change{Kind: membership.SetAddress, Address: address})
	}
	plan, err := compareLedgers(lost.Ledger, archive.Current(), merge.Choices{})
	if actual := strings.Join(plan.OtherChanges, "\n"); err != nil || plan.IsRedundant() || !strings.Contains(actual, "lost.example") || !strings.Contains(actual, key.String()) {
		t.Errorf("otherChanges=%q err=%v, expected the address and the publisher", actual, err)
	}
}
