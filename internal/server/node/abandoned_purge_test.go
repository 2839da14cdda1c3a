package node

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
)

func TestPurgeDeletesTheLinkOfAnAbandonedHistory(t *testing.T) {
	t.Parallel()
	m := createMachine(t)
	directory := m.joinPath("data", ledgerDirectory+".abandoned-1")
	m.require(os.MkdirAll(filepath.Join(directory, lostFilesName), 0o755))
	var changes []lostChange
	m.editLedger(func(l *ledgertest.Ledger) {
		for _, path := range []string{"retired", "purged"} {
			entry, _, err := l.Publish(map[string][]byte{path: []byte(path)}).Tree.Latest(path)
			change := lostChange{Path: path, Change: "saved", Epoch: entry.AddedEpoch, ID: entry.Object.ID, File: filepath.Join(lostFilesName, path)}
			m.require(errors.Join(err, os.WriteFile(filepath.Join(directory, change.File), []byte(path), 0o644)))
			changes = append(changes, change)
			l.Retire("test", path)
		}
		l.Purge("purged", changes[1].Epoch)
	})
	report, err := json.Marshal(changes)
	m.require(errors.Join(err, os.WriteFile(filepath.Join(directory, lostChangesName), report, 0o644)))
	m.start(Options{})
	m.waitUntil("the purged file is deleted", func() bool { return len(m.listPaths("ledger.abandoned-1/files/purged")) == 0 })
	if _, err := os.Stat(filepath.Join(directory, changes[0].File)); err != nil {
		t.Errorf("a file that is only retired: %v", err)
	}
}
