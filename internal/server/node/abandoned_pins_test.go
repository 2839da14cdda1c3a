package node

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

// The abandoned ledger cannot be opened, and the pin of its save expired long ago.
func TestLostSaveOutlastsItsPinUntilItsLedgerIsReported(t *testing.T) {
	t.Parallel()
	m, data := createMachine(t), []byte("lost save")
	id, directory := content.DescribeBytes(data).ID, m.joinPath("data", ledgerDirectory+".abandoned-1")
	m.storeObject(data)
	store, err := objectstore.Open(m.joinPath("data"), objectstore.Options{})
	m.require(errors.Join(err, os.Mkdir(directory, 0o755)))
	store.Pin(0, 1, []content.ID{id}).Close()
	objectPath := objectstore.FormatObjectPath(m.joinPath("data"), id)
	for _, path := range append(m.listPaths("pins/*"), objectPath) {
		m.require(os.Chtimes(path, time.Time{}, time.Now().Add(-100*time.Hour)))
	}
	m.start(Options{})
	m.waitUntil("the report fails", func() bool { return strings.Contains(m.readLog(), "cannot compare an abandoned ledger") })
	time.Sleep(4 * soleArchive.Genesis.Policy.AttestationInterval) // The second pass of the collector would delete it.
	_, err = os.Stat(objectPath)
	m.require(errors.Join(err, os.WriteFile(filepath.Join(directory, lostChangesName), []byte("[]"), 0o644)))
	m.waitUntil("the orphan is deleted", func() bool {
		_, err := os.Stat(objectPath)
		return errors.Is(err, fs.ErrNotExist)
	})
}

func TestReportIsRepeatedAfterAFailedLink(t *testing.T) {
	t.Parallel()
	m, data := createMachine(t), []byte("lost save")
	branch, directory := m.copyTo(t), m.joinPath("data", ledgerDirectory+".abandoned-1")
	branch.editLedger(func(l *ledgertest.Ledger) { l.Publish(map[string][]byte{"lost": data, "unstored": {1}}) })
	m.storeObject(data)
	filesPath, objectsPath := filepath.Join(directory, lostFilesName), filepath.Join(directory, lostObjectsName)
	m.require(errors.Join(os.Rename(branch.joinPath("data", ledgerDirectory), directory), os.WriteFile(filesPath, nil, 0o644), os.WriteFile(objectsPath, nil, 0o644)))
	n := m.start(Options{})
	m.waitUntil("the changes are reported", func() bool { return strings.Contains(m.readLog(), lostChangesName) })
	if !n.hasUnreportedLedger() {
		t.Fatal("pins may expire, although the lost save has no link")
	}
	m.require(errors.Join(os.Remove(filesPath), os.Remove(objectsPath)))
	m.waitUntil("pins may expire", func() bool { return !n.hasUnreportedLedger() })
	if actual, err := os.ReadFile(filepath.Join(filesPath, "lost")); err != nil || string(actual) != string(data) {
		t.Errorf("content=%q err=%v, expected the saved bytes", actual, err)
	}
}

func TestRepeatedReportFindsItsLinkWithoutTheObject(t *testing.T) {
	n, directory := &node{config: config.Config{DataDirectory: t.TempDir()}}, t.TempDir()
	expected := filepath.Join(lostFilesName, "lost")
	if err := errors.Join(os.Mkdir(filepath.Join(directory, lostFilesName), 0o755), os.WriteFile(filepath.Join(directory, expected), nil, 0o644)); err != nil {
		t.Fatal(err)
	}
	if actual, err := n.linkLostFile(directory, manifest.Entry{Path: "lost", Object: content.DescribeBytes(nil), AddedEpoch: 1}); actual != expected || err != nil {
		t.Errorf("name=%q err=%v, expected %q, which a purge then deletes", actual, err, expected)
	}
}
