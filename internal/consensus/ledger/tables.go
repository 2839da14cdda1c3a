package ledger

import (
	"cmp"
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	rebuildDirectoryName = "rebuild"
	rebuiltTableBytes    = 8 << 20
)

// tableSet collects the table files of one ingestion.
type tableSet struct {
	database  *database
	directory string
	paths     []string
}

// ingest adds the tables atomically.
func (s *tableSet) ingest(ctx context.Context) error {
	if err := s.database.pebble.Ingest(context.WithoutCancel(ctx), s.paths); err != nil {
		// The ingestion may have taken effect, so the state in memory is no longer known to be right.
		return s.database.failure.set(fmt.Errorf("ingest tables: %w", err))
	}
	return nil
}

// tableWriter writes ascending keys to a sequence of tables. An error is reported by finishTable.
type tableWriter struct {
	tables    *tableSet
	table     *sstable.Writer
	byteCount int
	err       error
}

func (s *tableSet) newWriter() *tableWriter { return &tableWriter{tables: s} }

func (w *tableWriter) set(key, value []byte) { w.write(key, value, true) }
func (w *tableWriter) delete(key []byte)     { w.write(key, nil, false) }

func (w *tableWriter) write(key, value []byte, isSet bool) {
	if w.table == nil && w.err == nil {
		w.err = w.startTable()
	}
	if w.err != nil {
		return
	}
	if isSet {
		w.err = w.table.Set(key, value)
	} else {
		w.err = w.table.Delete(key)
	}
	w.byteCount += len(key) + len(value)
	if w.byteCount >= rebuiltTableBytes {
		w.err = w.finishTable()
	}
}

func (w *tableWriter) startTable() error {
	db := w.tables.database
	path := db.fileSystem.PathJoin(w.tables.directory, fmt.Sprintf("%06d.sst", len(w.tables.paths)))
	file, err := db.fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	options := db.options.MakeWriterOptions(len(db.options.Levels)-1, db.pebble.TableFormat())
	options.WritingToLowestLevel = false // It would hide the deletions.
	w.table, w.byteCount = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options), 0
	w.tables.paths = append(w.tables.paths, path)
	return nil
}

// finishTable syncs and closes the open table, and returns the writer's first error.
func (w *tableWriter) finishTable() error {
	if w.table != nil {
		w.err, w.table = cmp.Or(w.err, w.table.Close()), nil
	}
	return w.err
}
