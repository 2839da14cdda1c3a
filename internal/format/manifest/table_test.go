package manifest

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
)

// updateTable updates table, whose source is a PageSet, into a table with exactly the pages of the result.
func updateTable(t *testing.T, table Table, rows []Row) Table {
	t.Helper()
	delta, err := table.Update(rows)
	if err != nil {
		t.Fatalf("Update: %v", err)
	}
	pages := maps.Clone(table.Source.(PageSet))
	for _, page := range delta.NewPages {
		parsed, err := ParsePage(page.Bytes())
		if err != nil {
			t.Fatalf("ParsePage: %v", err)
		}
		pages.Add(parsed)
	}
	for _, hash := range delta.ObsoletePages {
		delete(pages, hash)
	}
	return Table{delta.Root, pages}
}

func listRows(t *testing.T, table Table, prefix string) (rows []Row) {
	t.Helper()
	if err := table.Scan(prefix, "", func(row Row) bool { rows = append(rows, row); return true }); err != nil {
		t.Fatalf("Scan: %v", err)
	}
	return rows
}

func TestTableMatchesModelAndRootIsIndependentOfHistory(t *testing.T) {
	const keyCount = 400
	for seed := range uint64(40) {
		random, table, model := rand.New(rand.NewPCG(seed, 0)), Table{Source: PageSet{}}, map[string]Row{}
		// Long keys make the tree tall.
		padding, value := strings.Repeat("k", int(seed%2)*(MaxRowKeyBytes-8)), make([]byte, seed%3/2*MaxRowValueBytes)
		for epoch := uint64(1); epoch <= 12; epoch++ {
			var edits, removed, actualRemoved []Row
			start, end := random.IntN(2)*random.IntN(keyCount), keyCount-random.IntN(2)*random.IntN(1<<random.IntN(9))
			for index, isDeletion := start, epoch%2 == 0; index < end; index++ {
				row := Row{Key: fmt.Sprintf("\xff\xff%04d%s", index, padding)}
				if previous, ok := model[row.Key]; ok {
					removed = append(removed, previous)
				}
				if delete(model, row.Key); !isDeletion {
					row.Epoch, row.Value = epoch, value
					model[row.Key] = row
				}
				edits = append(edits, row)
			}
			previous := table
			table = updateTable(t, table, edits)
			rows := slices.SortedFunc(maps.Values(model), func(left, right Row) int { return strings.Compare(left.Key, right.Key) })
			expected := updateTable(t, Table{Source: PageSet{}}, rows)
			if table.Root != expected.Root || len(table.Source.(PageSet)) != len(expected.Source.(PageSet)) || !reflect.DeepEqual(listRows(t, table, "\xff"), rows) {
				t.Fatalf("seed=%d epoch=%d: root=%s, expected %s with the same pages and rowCount=%d", seed, epoch, table.Root, expected.Root, len(rows))
			}
			err := previous.ScanRemoved("", table, func(row Row) error { actualRemoved = append(actualRemoved, row); return nil })
			if err != nil || !reflect.DeepEqual(actualRemoved, removed) {
				t.Fatalf("seed=%d epoch=%d: ScanRemoved visited rowCount=%d err=%v, expected %d", seed, epoch, len(actualRemoved), err, len(removed))
			}
			for _, edit := range edits[:min(3, len(edits))] {
				if actual, _, err := table.Get(edit.Key); err != nil || !reflect.DeepEqual(actual, model[edit.Key]) {
					t.Fatalf("seed=%d: Get(%.8q) has epoch=%d err=%v, expected epoch=%d", seed, edit.Key, actual.Epoch, err, edit.Epoch)
				}
			}
		}
	}
}

func TestTableAndManifestRejectEachOthersPages(t *testing.T) {
	table, tree := updateTable(t, Table{Source: PageSet{}}, []Row{{"a", 1, make([]byte, 80)}}), buildTree(t, makeFlatEntries(1))
	_, _, lookupErr := Tree(table).Latest("a")
	_, _, getErr := Table(tree).Get("z")
	for index, err := range []error{lookupErr, getErr, Tree(table).Scan("", Key{}, func(Entry) bool { return true }), Table(tree).Scan("", "", func(Row) bool { return true })} {
		if !errors.Is(err, ErrInvalidPage) {
			t.Errorf("query %d: err=%v, expected ErrInvalidPage", index, err)
		}
	}
}
