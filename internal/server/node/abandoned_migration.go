package node

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

// migrate converts each ledger that was abandoned before format 4. The object store of dataDirectory is closed.
func (a *abandonedLedgers) migrate(dataDirectory string) {
	paths, _ := a.listPaths() // releaseWhenMerged logs that error.
	for _, path := range paths {
		if err := migrateAbandonedLedger(path, dataDirectory); err != nil {
			a.logger.Error("cannot return the files of an abandoned ledger to the object store; the next start tries again", "directory", path, "error", err)
		}
	}
}

// migrateAbandonedLedger deletes the report in directory. The links that it lists may be the only names of lost saves, and become objects again.
func migrateAbandonedLedger(directory, dataDirectory string) error {
	reportPath := filepath.Join(directory, "lost-changes.json")
	var changes []struct {
		ID   content.ID `json:"blake3"`
		File string     `json:"file"`
	}
	report, err := os.ReadFile(reportPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err == nil {
		err = json.Unmarshal(report, &changes)
	}
	for index := 0; err == nil && index < len(changes); index++ {
		if change := changes[index]; filepath.IsLocal(change.File) {
			err = restoreLostObject(filepath.Join(directory, change.File), objectstore.FormatObjectPath(dataDirectory, change.ID))
		}
	}
	for _, name := range []string{"files", "objects", "failed-links.txt", filepath.Base(reportPath)} {
		if err == nil {
			err = os.RemoveAll(filepath.Join(directory, name))
		}
	}
	return err
}

// restoreLostObject accepts a link that a purge has deleted, and an object that is still stored.
func restoreLostObject(linkPath, objectPath string) error {
	directory := filepath.Dir(objectPath)
	if err := errors.Join(durable.MakeDirectory(filepath.Dir(directory)), durable.MakeDirectory(directory)); err != nil {
		return err
	}
	if err := os.Link(linkPath, objectPath); err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return durable.SyncDirectory(directory)
}
