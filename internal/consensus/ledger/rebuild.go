package ledger

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	rebuildDirectoryName = "rebuild"
	rebuiltTableBytes    = 8 << 20
)

// rebuildIndex replaces the whole index, head included, with that of update.target, in one atomic
// and durable step. It sorts the entries on disk and writes finished tables, because inserting
// millions of random keys is an order of magnitude slower. See journal/manifest-sync.md.
func (l *Ledger) rebuildIndex(ctx context.Context, update *indexUpdate, members *membership.Membership) error {
	db := l.database
	return db.use(func() error {
		tables := &tableSet{database: db, directory: db.fileSystem.PathJoin(db.directory, rebuildDirectoryName)}
		if err := db.fileSystem.MkdirAll(tables.directory, 0o755); err != nil {
			return err
		}
		defer func() { _ = db.fileSystem.RemoveAll(tables.directory) }() // The next Open removes what remains.
		update.isRebuild = true
		if err := writeObjectTables(ctx, l, update, tables); err != nil {
			return err
		}
		heads := tables.newWriter()
		l.writeHead(heads, update, members, signing.Hash{})
		return db.sequence.replace(heads, func() error {
			if err := cmp.Or(heads.finishTable(), db.failure.get()); err != nil {
				return err
			}
			return tables.ingest(ctx, pebble.KeyRange{Start: []byte(indexPrefix), End: makePrefixEnd(indexPrefix)})
		})
	})
}

func writeObjectTables(ctx context.Context, l *Ledger, update *indexUpdate, tables *tableSet) error {
	sorted := update.sortedEntries
	addEntry := func(entry manifest.Entry) bool {
		sorted.add(entry)
		return ctx.Err() == nil
	}
	var scanErr error
	if sorted == nil {
		sorted = newEntrySorter(l.database, tables.directory)
		defer sorted.close()
		scanErr = manifest.Tree{Root: update.target.ManifestRoot, Source: manifest.NewReadAhead(l.pages.stored)}.Scan("", manifest.Key{}, addEntry)
	}
	table := manifest.Table{Root: update.target.TableRoot, Source: manifest.NewReadAhead(l.pages.stored)}
	if err := cmp.Or(scanErr, scanStagedEntries(table, 0, addEntry), ctx.Err()); err != nil {
		return err
	}
	var hashTables errgroup.Group
	hashTables.Go(func() error { return writeHashTables(ctx, sorted.bySHA256, tables.newWriter()) })
	objects, aliases, purges := tables.newWriter(), tables.newWriter(), tables.newWriter()
	var entries []manifest.Entry
	err := sorted.byID.drain(func(records [][]byte) (err error) {
		entries, err = appendSortedEntries(entries[:0], records)
		if err != nil {
			return err
		}
		return cmp.Or(ctx.Err(), groupByID(entries, func(versions []manifest.Entry) error {
			update.writeObject(objects, aliases, purges, indexRecord{}, versions, nil)
			return nil
		}))
	})
	return errors.Join(err, objects.finishTable(), aliases.finishTable(), purges.finishTable(), hashTables.Wait())
}

// writeHashTables writes the index by SHA-256. bySHA256 has that hash and the ID for each version.
func writeHashTables(ctx context.Context, bySHA256 *sorter, hashes *tableWriter) error {
	var key []byte
	err := bySHA256.drain(func(records [][]byte) error {
		for _, record := range slices.CompactFunc(records, bytes.Equal) {
			key = append(append(key[:0], sha256Prefix...), record[:hashBytes]...)
			hashes.set(key, record[hashBytes:])
		}
		return ctx.Err()
	})
	return errors.Join(err, hashes.finishTable())
}

// appendSortRecord appends the fields of entry that the index needs, starting with the ID.
func appendSortRecord(buffer []byte, entry manifest.Entry) []byte {
	buffer = append(append(buffer, entry.Object.ID[:]...), entry.Object.SHA256[:]...)
	buffer = appendNumbers(buffer, uint64(entry.Object.Size), entry.AddedEpoch, entry.SupersededEpoch, entry.RestoredEpoch, entry.RetiredEpoch, entry.PurgedEpoch)
	return append(buffer, entry.Path...)
}

// appendSortedEntries parses results of appendSortRecord.
func appendSortedEntries(entries []manifest.Entry, records [][]byte) ([]manifest.Entry, error) {
	for _, data := range records {
		if len(data) < 2*hashBytes {
			return nil, errTruncatedRecord
		}
		var numbers [6]uint64
		path, err := parseNumbers(data[2*hashBytes:], numbers[:])
		if err != nil {
			return nil, err
		}
		entries = append(entries, manifest.Entry{
			Object: content.Object{ID: content.ID(data), SHA256: signing.Hash(data[hashBytes:]), Size: int64(numbers[0])},
			Path:   string(path), AddedEpoch: numbers[1], SupersededEpoch: numbers[2], RestoredEpoch: numbers[3], RetiredEpoch: numbers[4], PurgedEpoch: numbers[5],
		})
	}
	return entries, nil
}

// tableSet collects the table files of one ingestion.
type tableSet struct {
	database  *database
	directory string
	// mutex guards paths while tables are written.
	mutex sync.Mutex
	paths []string
}

// ingest adds the tables. They replace every key of replaced, unless that is the zero value.
func (s *tableSet) ingest(ctx context.Context, replaced pebble.KeyRange) (err error) {
	if replaced.Valid() {
		_, err = s.database.pebble.IngestAndExcise(context.WithoutCancel(ctx), s.paths, nil, nil, replaced)
	} else {
		err = s.database.pebble.Ingest(context.WithoutCancel(ctx), s.paths)
	}
	if err != nil {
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

func (w *tableWriter) set(key, value []byte) {
	if w.table == nil && w.err == nil {
		w.err = w.startTable()
	}
	if w.err != nil {
		return
	}
	w.err = w.table.Set(key, value)
	w.byteCount += len(key) + len(value)
	if w.byteCount >= rebuiltTableBytes {
		w.err = w.finishTable()
	}
}

func (w *tableWriter) startTable() error {
	db := w.tables.database
	w.tables.mutex.Lock()
	defer w.tables.mutex.Unlock()
	path := db.fileSystem.PathJoin(w.tables.directory, fmt.Sprintf("%06d.sst", len(w.tables.paths)))
	file, err := db.fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	options := db.options.MakeWriterOptions(len(db.options.Levels)-1, db.pebble.TableFormat())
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
