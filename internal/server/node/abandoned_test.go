package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/slicemap"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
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
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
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
	m.pinExpiredUpload(data)
}

// pinExpiredUpload dates a new pin of data, and the stored copy if there is one, long ago.
func (m *machine) pinExpiredUpload(data []byte) {
	store, err := objectstore.Open(m.joinPath("data"), objectstore.Options{})
	m.require(err)
	store.Pin(0, 1, []content.ID{content.DescribeBytes(data).ID}, nil).Close()
	for _, path := range append(m.listPaths("pins/*"), m.getObjectPath(data)) {
		if err := os.Chtimes(path, time.Time{}, time.Now().Add(-100*time.Hour)); !errors.Is(err, fs.ErrNotExist) {
			m.require(err)
		}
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

// requireLostSaveStays starts the server, and waits until it has logged expectedMessage and its collector has run. A failed merge has pinned lostSave again.
func (m *machine) requireLostSaveStays(expectedMessage string) {
	m.pinExpiredUpload(lostSave)
	m.start(Options{})
	m.waitUntil("the message is logged", func() bool { return strings.Contains(m.readLog(), expectedMessage) })
	time.Sleep(4 * soleArchive.Genesis.Policy.AttestationInterval)
	if !m.hasObject(lostSave) {
		m.t.Errorf("the lost save is deleted\n%s", m.readLog())
	}
}

// No link is made, so a file system without hard links keeps only the pins of the abandoned history.
func TestRefusedLinkKeepsEveryPin(t *testing.T) {
	t.Parallel()
	m := createMachine(t)
	m.abandonFork(t, publishLostSave)
	m.requireLostSaveStays("recover merge")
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
	m.requireLostSaveStays("cannot read an abandoned ledger")
}

func TestAbandonedLedgerWithoutALostChangeIsReleased(t *testing.T) {
	t.Parallel()
	m := createMachine(t)
	m.abandonFork(t, func(l *ledgertest.Ledger) { l.Advance() })
	m.start(Options{})
	m.waitUntil("the ledger and the objects of its pins are deleted", func() bool {
		return len(m.listPaths("ledger.abandoned-*")) == 0 && !m.hasObject(lostSave) && !m.hasObject(orphanedUpload)
	})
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
	m.requireLostSaveStays("recover merge")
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
	if plan := planLedgers(t, archive, older); len(plan.Operations) != 1 {
		t.Fatalf("before the merge: plan=%+v, expected the lost save", plan)
	}
	if isRedundant, err := isLedgerRedundant(lostLedger{Ledger: newer.Ledger}, newMergeTarget(archive.Ledger)); isRedundant || err != nil {
		t.Fatalf("isLedgerRedundant = %t, %v for the only record of a retirement", isRedundant, err)
	}
	if plan := planLedgers(t, archive, older, newer); len(plan.Operations) != 0 || len(plan.LastEpochs) != 1 {
		t.Fatalf("plan=%+v of both ledgers, expected one history without operations", plan)
	}
	plan := planLedgers(t, archive, newer)
	if len(plan.Operations) != 0 || len(plan.HeaderHashes) != 7 {
		t.Fatalf("plan=%+v, expected no operation and 7 headers", plan)
	}
	recordMerge(archive, plan)
	if isRedundant, err := isLedgerRedundant(lostLedger{Ledger: older.Ledger}, newMergeTarget(archive.Ledger)); !isRedundant || err != nil || len(planLedgers(t, archive, older).LastEpochs) > 0 {
		t.Errorf("after the merge: isLedgerRedundant = %t, %v; expected nothing to merge", isRedundant, err)
	}
}

// newMergeTarget is archive on a server that stores every object.
func newMergeTarget(archive *ledger.Ledger) mergeTarget {
	return mergeTarget{archive, func(content.Object) (bool, error) { return true, nil }, func() int { return 0 }}
}

// The pin of the lost save had ended before its retirement.
func TestReleaseDeletesWhatALostHistoryHasRetired(t *testing.T) {
	t.Parallel()
	m := createMachine(t)
	m.abandonFork(t, func(l *ledgertest.Ledger) { publishLostSave(l); l.Retire("test", "lost") })
	m.require(os.RemoveAll(m.joinPath("data", "ledger.abandoned-1", abandonedPinsName)))
	plan, err := m.planAtStart(t)
	m.require(err)
	m.editLedger(func(l *ledgertest.Ledger) { recordMerge(l, plan) })
	m.start(Options{})
	m.waitUntil("the ledger is deleted", func() bool { return len(m.listPaths("ledger.abandoned-*")) == 0 })
	if paths := m.listPaths("pins/0-*"); len(paths) != 1 && m.hasObject(lostSave) {
		t.Errorf("paths=%q, expected the expired pin that deletes the retired object", paths)
	}
}

func TestOnlyALedgerOfAnEarlierReleaseMayBeHalfMerged(t *testing.T) {
	t.Parallel()
	m := createMachine(t)
	m.editLedger(publishLostSave)
	m.abandonFork(t, func(l *ledgertest.Ledger) { l.Retire("test", "lost"); publishLostSave(l) })
	m.editLedger(func(l *ledgertest.Ledger) { l.Retire("test", "lost") })
	for undecidedCount := range 2 {
		if plan, err := m.planAtStart(t); err != nil || len(plan.Undecided) != undecidedCount || len(plan.LeftRetired) != 1-undecidedCount {
			t.Errorf("plan=%+v err=%v, expected undecidedCount=%d", plan, err, undecidedCount)
		}
		m.require(os.RemoveAll(m.joinPath("data", "ledger.abandoned-1", markedMergesFileName)))
	}
}

func TestLedgerWithASkippedFileStaysOnItsHolder(t *testing.T) {
	archive := ledgertest.Open(t, soleArchive)
	archive.Advance()
	lost := archive.Fork()
	publishLostSave(lost)
	archive.Recover(certificate.Record{Generation: 1})
	plan := planLedgers(t, archive, lost)
	plan.FilePlan = plan.OmitObjects(func(content.Object) bool { return true })
	recordMerge(archive, plan)
	for _, test := range []struct {
		isStored, isRedundant bool
		offlineDiskCount      int
	}{{isRedundant: true}, {isStored: true}, {offlineDiskCount: 1}} {
		target := mergeTarget{archive.Ledger, func(content.Object) (bool, error) { return test.isStored, nil }, func() int { return test.offlineDiskCount }}
		if isRedundant, err := isLedgerRedundant(lostLedger{Ledger: lost.Ledger}, target); isRedundant != test.isRedundant || err != nil {
			t.Errorf("test=%+v: isLedgerRedundant = %t, %v", test, isRedundant, err)
		}
	}
}

func planLedgers(t *testing.T, archive *ledgertest.Ledger, lost ...*ledgertest.Ledger) merge.Plan {
	t.Helper()
	plan, err := compareLedgers(slicemap.Convert(lost, func(l *ledgertest.Ledger) lostLedger { return lostLedger{Ledger: l.Ledger} }), newMergeTarget(archive.Ledger), merge.Choices{})
	require.NoError(t, err)
	return plan
}

// recordMerge certifies plan, which has no operation.
func recordMerge(archive *ledgertest.Ledger, plan merge.Plan) {
	step, _, _ := plan.SplitFirstStep()
	state := archive.Current()
	archive.Advance(changesettest.SignAt(soleArchive, state.Members, state.Header.Epoch, changeset.Publication{MergedHashes: step.Hashes}))
}

// The second recovery loses the merge of a retirement.
func TestMergeOfALostMergeKeepsItsRetirement(t *testing.T) {
	archive := ledgertest.Open(t, soleArchive)
	archive.Advance()
	older, other := archive.Fork(), archive.Fork()
	publishLostSave(older)
	other.Publish(map[string][]byte{"another path": lostSave})
	newer := older.Fork()
	newer.Retire("test", "lost")
	archive.Recover(certificate.Record{Generation: 1})
	second := archive.Fork()
	recordMerge(second, planLedgers(t, second, newer))
	archive.Recover(certificate.Record{Generation: 2})
	if isRedundant, err := isLedgerRedundant(lostLedger{Ledger: second.Ledger}, newMergeTarget(archive.Ledger)); isRedundant || err != nil {
		t.Fatalf("isLedgerRedundant = %t, %v for the only record of a merge", isRedundant, err)
	}
	recordMerge(archive, planLedgers(t, archive, second))
	if plan := planLedgers(t, archive, older, other); len(plan.Operations) > 0 || !slices.Equal(plan.LeftRetired, []string{"another path"}) {
		t.Errorf("plan=%+v, expected the content to stay retired", plan)
	}
}

func TestOnePlanHasEveryHistory(t *testing.T) {
	archive := ledgertest.Open(t, soleArchive)
	archive.Publish(map[string][]byte{"base": nil})
	first := archive.Fork()
	publishLostSave(first)
	archive.Recover(certificate.Record{Generation: 1})
	second := archive.Fork()
	second.Retire("test", "base")
	archive.Recover(certificate.Record{Generation: 2})
	if plan := planLedgers(t, archive, first, second); len(plan.LastEpochs) != 2 || len(plan.Operations) != 2 || len(plan.Undecided) != 1 {
		t.Errorf("plan=%+v, expected two histories with an addition and an undecided retirement", plan)
	}
}

// writeBackup writes ledger.backup for the last epoch of l.
func (m *machine) writeBackup(l *ledgertest.Ledger) {
	ctx, cancel := context.WithCancel(context.Background())
	var writer sync.WaitGroup
	writer.Go(func() { l.MaintainBackup(ctx, m.joinPath("data", backupName)) })
	m.waitUntil("the backup is written", func() bool {
		epoch, _ := ledger.ReadBackupEpoch(m.joinPath("data", backupName))
		return epoch == l.Current().Header.Epoch
	})
	cancel()
	writer.Wait()
}

// planAtStart opens the ledger as a start does, and plans the merge.
func (m *machine) planAtStart(t *testing.T) (merge.Plan, error) {
	n, err := newNode(m.joinPath("config.toml"), Options{LogOutput: m})
	m.require(err)
	store, err := n.openLedger(t.Context())
	m.require(err)
	defer func() { m.require(store.Close()) }()
	return n.abandoned.planMerge(t.Context(), newMergeTarget(store), merge.Choices{})
}

func (m *machine) damageLedger(name string) {
	for _, path := range m.listPaths(name + "/MANIFEST-*") {
		m.require(os.WriteFile(path, []byte("damaged"), 0o644))
	}
}

func TestDamagedAbandonedLedgerIsMergedFromItsBackup(t *testing.T) {
	t.Parallel()
	m := createMachine(t)
	m.abandonFork(t, func(l *ledgertest.Ledger) { publishLostSave(l); m.writeBackup(l) })
	m.damageLedger("ledger.abandoned-1")
	if plan, err := m.planAtStart(t); err != nil || len(plan.Operations) != 1 {
		t.Errorf("plan=%+v err=%v, expected the lost save", plan, err)
	}
}

// The server imports the new generation into an empty ledger, so it abandons none.
func TestRecoveryKeepsTheLostHistoryOfADamagedLedger(t *testing.T) {
	t.Parallel()
	for _, form := range []string{"ledger", "ledger that does not open", "backup"} {
		m := createMachine(t)
		original := m.copyTo(t)
		m.editLedger(func(l *ledgertest.Ledger) {
			if publishLostSave(l); form == "backup" {
				m.writeBackup(l)
			}
		})
		m.require(os.Rename(m.joinPath("data", ledgerDirectory), m.joinPath("data", "ledger.damaged-1")))
		if form == "backup" {
			m.require(os.RemoveAll(m.joinPath("data", "ledger.damaged-1")))
		} else if form != "ledger" {
			m.damageLedger("ledger.damaged-1")
		}
		m.require(os.Rename(original.joinPath("data", ledgerDirectory), m.joinPath("data", ledgerDirectory)))
		m.editLedger(func(l *ledgertest.Ledger) { l.Recover(certificate.Record{Generation: 1}) })
		plan, err := m.planAtStart(t)
		if isReadable := form != "ledger that does not open"; len(m.listPaths("ledger.abandoned-*")) != 1 || (err == nil && len(plan.Operations) == 1) != isReadable {
			t.Errorf("form=%q: paths=%q plan=%+v err=%v, expected one abandoned ledger with isReadable=%t", form, m.listPaths("ledger*"), plan, err, isReadable)
		}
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
	isRedundant, err := isLedgerRedundant(lostLedger{Ledger: lost.Ledger}, newMergeTarget(archive.Ledger))
	if actual := strings.Join(planLedgers(t, archive, lost).OtherChanges, "\n"); err != nil || isRedundant || !strings.Contains(actual, "lost.example") || !strings.Contains(actual, key.String()) {
		t.Errorf("otherChanges=%q err=%v, expected the address and the publisher", actual, err)
	}
}
