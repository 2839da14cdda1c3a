package ledger

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// indexTables is the [keyWriter] of an update that is too large for a batch. It takes the objects in order of ID, and
// writes finished tables, because inserting millions of random keys is an order of magnitude slower.
type indexTables struct {
	tables                               *tableSet
	aliases, exceptions, objects, purges *tableWriter
	// isAliasSet holds the aliases of the current objects, which are not written in order. It is false for a deletion.
	isAliasSet map[string]bool
	// bySHA256 has that hash, followed by the ID unless the key is deleted.
	bySHA256 *sorter
	buffer   []byte
}

func (t *indexTables) set(key, value []byte) { t.write(key, value, true) }
func (t *indexTables) delete(key []byte)     { t.write(key, nil, false) }

func (t *indexTables) write(key, value []byte, isSet bool) {
	switch string(key[:len(objectPrefix)]) {
	case aliasPrefix:
		t.isAliasSet[string(key)] = isSet
	case sha256Prefix:
		t.buffer = append(append(t.buffer[:0], key[len(sha256Prefix):]...), value...)
		t.bySHA256.add(t.buffer)
	case exceptionPrefix:
		t.exceptions.write(key, value, isSet)
	case purgePrefix:
		t.purges.write(key, value, isSet)
	default:
		t.objects.write(key, value, isSet)
	}
}

func (t *indexTables) flushAliases() {
	for _, key := range slices.Sorted(maps.Keys(t.isAliasSet)) {
		t.aliases.write([]byte(key), nil, t.isAliasSet[key])
	}
	clear(t.isAliasSet)
}

// writeHashes prefers an ID to the deletion of the same key.
func (t *indexTables) writeHashes(ctx context.Context) error {
	hashes, key := t.tables.newWriter(), []byte(sha256Prefix)
	err := t.bySHA256.drain(func(records [][]byte) error {
		for index, record := range records {
			if index+1 == len(records) || !bytes.HasPrefix(records[index+1], record[:hashBytes]) {
				key = append(key[:len(sha256Prefix)], record[:hashBytes]...)
				hashes.write(key, record[hashBytes:], len(record) > hashBytes)
			}
		}
		return ctx.Err()
	})
	return errors.Join(err, hashes.finishTable())
}

// keyBuffer is a [keyWriter] for a few keys outside the index, in any order. A nil value is a deletion.
type keyBuffer map[string][]byte

func (b keyBuffer) set(key, value []byte) { b[string(key)] = append([]byte{}, value...) }
func (b keyBuffer) delete(key []byte)     { b[string(key)] = nil }

// writeTables keeps the keys before the index apart from those after it, since the tables of an ingestion must not overlap.
func (b keyBuffer) writeTables(tables *tableSet) error {
	before, after := tables.newWriter(), tables.newWriter()
	for _, key := range slices.Sorted(maps.Keys(b)) {
		writer := after
		if key < aliasPrefix {
			writer = before
		}
		writer.write([]byte(key), b[key], b[key] != nil)
	}
	return errors.Join(before.finishTable(), after.finishTable())
}

// ingestIndex writes the sorted changes, the head and the keys of finish in one atomic and durable step.
func (c *changeList) ingestIndex(ctx context.Context, members *membership.Membership, finish func(keyWriter)) error {
	l, db := c.ledger, c.ledger.database
	// The reader would keep the epoch's batch, which Pebble charges to its cache, and then load a whole filter for each key.
	// The ingestion waits for this flush anyway.
	if err := db.pebble.Flush(); err != nil {
		return err
	}
	tables := &tableSet{database: db, directory: c.directory}
	writer := &indexTables{
		tables: tables, aliases: tables.newWriter(), exceptions: tables.newWriter(), objects: tables.newWriter(), purges: tables.newWriter(),
		isAliasSet: map[string]bool{}, bySHA256: newSorter(db.fileSystem, c.directory, "by-sha256"),
	}
	defer writer.bySHA256.close()
	err := db.readHashes(objectPrefix, math.MaxInt, func(reader *hashReader) error {
		return c.sorted.drain(func(changes []objectChange) error {
			defer writer.flushAliases()
			return cmp.Or(l.writeIndex(reader, writer, c.update, changes), ctx.Err())
		})
	})
	if err := errors.Join(err, writer.aliases.finishTable(), writer.exceptions.finishTable(), writer.objects.finishTable(), writer.purges.finishTable()); err != nil {
		return err
	}
	if err := writer.writeHashes(ctx); err != nil {
		return err
	}
	finished := keyBuffer{}
	finish(finished)
	if err := finished.writeTables(tables); err != nil {
		return err
	}
	heads := tables.newWriter()
	l.writeHead(heads, c.update, members)
	return db.sequence.commit(heads, func() error {
		if err := cmp.Or(heads.finishTable(), db.failure.get()); err != nil {
			return err
		}
		return tables.ingest(ctx)
	})
}
