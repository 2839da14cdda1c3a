package manifest

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
)

// Limits on a row, in bytes.
const (
	MaxRowKeyBytes   = MaxPathBytes + 128
	MaxRowValueBytes = 10 << 10
)

// Table is the certified state beside the manifest: an ordered Merkle map of rows, which can be
// deleted. Its users share it by the first byte of the key. Its pages are stored, synchronized and
// proven like the manifest's: convert it to a [Tree] for [Tree.Contains] and [Tree.FindPagesNotIn].
type Table Tree

// Row is one item of a [Table].
type Row struct {
	// Key has any bytes.
	Key string
	// Epoch is the epoch that wrote the row.
	Epoch uint64
	// Value is nil only in an argument of [Table.Update], where it deletes the row. A value that was read
	// is part of its page, and the caller must not modify it.
	Value []byte
}

// makeRowKey returns the position of a row in a page. Every row has the added epoch 1.
func makeRowKey(key string) Key { return Key{key, 1} }

func validateRowKey(key Key) error {
	if key.Path == "" || len(key.Path) > MaxRowKeyBytes || key.AddedEpoch != 1 {
		return fmt.Errorf("keyLength=%d must be between 1 and %d bytes, and addedEpoch=%d must be 1", len(key.Path), MaxRowKeyBytes, key.AddedEpoch)
	}
	return nil
}

func (r Row) validateValue() error {
	if r.Epoch == 0 || len(r.Value) > MaxRowValueBytes {
		return fmt.Errorf("epoch=%d must be positive, and valueLength=%d at most %d bytes", r.Epoch, len(r.Value), MaxRowValueBytes)
	}
	return nil
}

func summarizeRow(row Row) Summary { return Summary{1, uint64(len(row.Value)), row.Epoch, row.Epoch} }

func appendRowValue(buffer []byte, row Row) []byte {
	return append(binary.AppendUvarint(binary.AppendUvarint(buffer, row.Epoch), uint64(len(row.Value))), row.Value...)
}

func readRowValue(fields *decoder, key string) Row {
	return Row{key, fields.readNumber(), slices.Clip(fields.readString())}
}

func readRow(leaf *Page, index int) Row {
	suffix, _, value := leaf.split(index)
	return readRowValue(&value, leaf.prefix+string(suffix))
}

// Get returns the row with key, and whether there is one. It reads one page of each level.
func (t Table) Get(key string) (Row, bool, error) {
	leaf, index, err := Tree(t).findRecord(tablePage, makeRowKey(key))
	row, ok := matchRow(leaf, index, key)
	return row, ok, err
}

// matchRow is [matchEntry] for a table.
func matchRow(leaf *Page, index int, key string) (Row, bool) {
	if index < 0 || leaf.compare(index, makeRowKey(key)) != 0 {
		return Row{}, false
	}
	_, _, value := leaf.split(index)
	return readRowValue(&value, key), true
}

// Scan calls visit, in key order and until it returns false, for each row whose key starts with prefix and is above after.
func (t Table) Scan(prefix, after string, visit func(Row) bool) error {
	return t.ScanChanged(prefix, after, 0, visit)
}

// ScanChanged is [Table.Scan] restricted to the rows written after afterEpoch. It reads only the pages that lead to them.
func (t Table) ScanChanged(prefix, after string, afterEpoch uint64, visit func(Row) bool) error {
	scan := Tree(t).newScanner(prefix, makeRowKey(after), func(s Summary) bool { return s.LastEpoch > afterEpoch })
	scan.end.Path = prefix + strings.Repeat("\xff", MaxRowKeyBytes+1)
	return scan.runRecords(tablePage, func(leaf *Page, index int) bool { return visit(readRow(leaf, index)) })
}

// ScanRemoved calls visit, in key order, for each row with prefix that later, a table of a later
// epoch, has deleted or written again. It reads only the leaves that differ.
func (t Table) ScanRemoved(prefix string, later Table, visit func(Row) error) error {
	laterRows := NewRowFinder(later)
	return Tree(t).visitLeavesNotIn(Tree(later), func(leaf *Page) error {
		for index := range leaf.count() {
			row := readRow(leaf, index)
			if !strings.HasPrefix(row.Key, prefix) {
				continue
			}
			current, _, err := laterRows.Get(row.Key)
			if err == nil && current.Epoch != row.Epoch {
				err = visit(row)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// Update is [Tree.Update] for rows, which have distinct keys. Deleting an absent row has no effect.
func (t Table) Update(rows []Row) (Delta, error) {
	edits := make([]edit, len(rows))
	for index, row := range rows {
		edits[index] = edit{makeRowKey(row.Key), index}
		err := validateRowKey(edits[index].key)
		if err == nil && row.Value != nil {
			err = row.validateValue()
		}
		if err != nil {
			return Delta{}, fmt.Errorf("update table: key=%.80q: %w", row.Key, err)
		}
	}
	return Tree(t).applyEdits(tablePage, edits, func(buffer []byte, index int) ([]byte, Summary) {
		if rows[index].Value == nil {
			return buffer, Summary{}
		}
		return appendRowValue(buffer, rows[index]), summarizeRow(rows[index])
	})
}
