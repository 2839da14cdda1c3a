package manifest

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func newEntryRecord(entry Entry) record {
	return record{entry.Key(), appendEntryValue(nil, &entry), summarizeEntry(entry)}
}

func newRowRecord(row Row) record {
	return record{makeRowKey(row.Key), appendRowValue(nil, row), summarizeRow(row)}
}

func buildLeaf(paths ...string) *Page {
	var records []record
	for _, path := range paths {
		records = append(records, newEntryRecord(newEntry(path, 1, 0)))
	}
	return buildPage(manifestPage, 0, records)
}

func TestEveryAlteredProofByteIsDetected(t *testing.T) {
	entries := makeFlatEntries(100)
	tree := buildTree(t, entries)
	recorder := NewRecorder(tree.Source)
	if _, ok, err := (Tree{tree.Root, recorder}).Latest(entries[50].Path); !ok {
		t.Fatalf("Latest: ok=false err=%v, expected the entry", err)
	}
	for pageIndex, data := range recorder.Pages() {
		for offset := range data {
			altered := slices.Clone(recorder.Pages())
			altered[pageIndex] = bytes.Clone(data)
			altered[pageIndex][offset] ^= 1
			proof, err := NewPageSet(altered)
			if err == nil {
				_, _, err = Tree{tree.Root, proof}.Latest(entries[50].Path)
			}
			if err == nil {
				t.Fatalf("page %d with offset=%d altered was accepted", pageIndex, offset)
			}
		}
	}
}

func TestPageThatContradictsItsParentIsRejected(t *testing.T) {
	left, right, wide := buildLeaf("a", "b"), buildLeaf("c", "d"), buildLeaf("a", "c")
	rename := func(page *Page, path string) record {
		reference := newReferenceRecord(page)
		reference.key.Path = path
		return reference
	}
	miscounted := *right
	miscounted.summary.FileCount++
	for name, root := range map[string]*Page{
		"repeated child":  buildPage(manifestPage, 1, []record{newReferenceRecord(left), rename(left, "c")}),
		"wrong first key": buildPage(manifestPage, 1, []record{newReferenceRecord(left), rename(right, "bb")}),
		"overlapping":     buildPage(manifestPage, 1, []record{newReferenceRecord(wide), newReferenceRecord(right)}),
		"wrong level":     buildPage(manifestPage, 2, []record{newReferenceRecord(left), newReferenceRecord(right)}),
		"wrong summary":   buildPage(manifestPage, 1, []record{newReferenceRecord(left), newReferenceRecord(&miscounted)}),
	} {
		pages := PageSet{}
		pages.Add(root, left, right, wide)
		if err := (Tree{root.Hash(), pages}).Scan("", Key{}, func(Entry) bool { return true }); !errors.Is(err, ErrInvalidPage) {
			t.Errorf("%s: err=%v, expected ErrInvalidPage", name, err)
		}
	}
	if _, _, err := (Tree{left.Hash(), PageSet{left.Hash(): right}}).Latest("c"); !errors.Is(err, ErrInvalidPage) {
		t.Errorf("page under another hash: err=%v, expected ErrInvalidPage", err)
	}
}

func FuzzParsePage(f *testing.F) {
	for _, page := range buildTree(f, append(makeFlatEntries(20), newEntry("old", 1, 2))).Source.(PageSet) {
		f.Add(page.Bytes())
	}
	f.Add(buildPage(tablePage, 0, []record{newRowRecord(Row{"\xff", 3, []byte{1}})}).Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		page, err := ParsePage(data)
		if err != nil {
			return
		}
		records := make([]record, page.count())
		for index := range records {
			records[index] = page.record(index)
			if page.level == 0 && page.kind == tablePage {
				records[index] = newRowRecord(readRow(page, index))
			} else if page.level == 0 {
				records[index] = newEntryRecord(page.entry(index))
			}
		}
		if actual := buildPage(page.kind, page.level, records); !bytes.Equal(actual.Bytes(), data) || actual.Reference() != page.Reference() {
			t.Fatalf("re-encoded page = %x, expected %x", actual.Bytes(), data)
		}
	})
}

// FuzzQueries uses an arbitrary page as the root above valid pages.
func FuzzQueries(f *testing.F) {
	valid := buildTree(f, makeFlatEntries(300)).Source.(PageSet)
	for _, page := range valid {
		f.Add(page.Bytes(), "data/001")
	}
	f.Fuzz(func(t *testing.T, data []byte, path string) {
		root, err := ParsePage(data)
		if err != nil {
			return
		}
		tree := Tree{root.Hash(), sourceFunc(func(hash signing.Hash) (*Page, error) {
			if hash == root.Hash() {
				return root, nil
			}
			return valid.Page(hash)
		})}
		_, _, _ = tree.Latest(path)
		_, _ = tree.List(path, "", NewestEpoch, 100)
		_, _ = tree.Update([]Entry{newEntry(path, 2, 0)})
		_, _, _ = Table(tree).Get(path)
		_, _ = Table(tree).Update([]Row{{Key: path}})
		var previous Key
		_ = tree.Scan("", Key{}, func(entry Entry) bool {
			if entry.Key().Compare(previous) <= 0 {
				t.Fatalf("Scan visited %+v after %+v", entry.Key(), previous)
			}
			previous = entry.Key()
			return true
		})
	})
}

type sourceFunc func(signing.Hash) (*Page, error)

func (f sourceFunc) Page(hash signing.Hash) (*Page, error) { return f(hash) }
