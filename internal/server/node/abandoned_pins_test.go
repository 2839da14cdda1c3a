package node

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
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
