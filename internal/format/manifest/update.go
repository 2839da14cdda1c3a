package manifest

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sort"

	"lukechampine.com/blake3"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// A page ends after a record if it then has minRecordCount records and that record's key is a
// boundary, or maxRecordCount records, or a weight of maxPageWeight. The rule reads only the records
// since the previous page, so the pages of a level are a function of its records. See journal/manifest-tree.md.
const (
	minRecordCount     = 8
	boundaryModulus    = 8
	maxPageWeight      = 24 << 10
	maxTablePageWeight = 16 << 10
	recordBaseWeight   = 16
)

// getMaxWeight leaves room in a page of [MaxPageBytes] for one more record of the largest size.
func (k pageKind) getMaxWeight() int {
	if k == tablePage {
		return maxTablePageWeight
	}
	return maxPageWeight
}

func (b *treeBuilder) isBoundary(level int, key Key) bool {
	b.hashInput = append(binary.BigEndian.AppendUint64(append(b.hashInput[:0], byte(level)), key.AddedEpoch), key.Path...)
	return blake3.Sum256(b.hashInput)[0]%boundaryModulus == 0
}

// Delta is the difference between a tree and its updated form.
type Delta struct {
	Root    signing.Hash
	Summary Summary
	// NewPages are the pages that only the updated tree has; the caller stores them.
	NewPages []*Page
	// ObsoletePages are the pages that only the original tree has.
	ObsoletePages []signing.Hash
	// DeletedPages are further such pages, all of whose rows were deleted. No table of a later epoch can
	// have one, since a row records the epoch that wrote it.
	DeletedPages []signing.Hash
}

// edit is one key of an update, and the index of its entry or row.
type edit struct {
	key   Key
	index int
}

// valueEncoder appends the value of the edit with index. It appends nothing if that edit deletes its key.
type valueEncoder func(buffer []byte, index int) ([]byte, Summary)

// Update inserts entries, overwriting those with equal keys, and leaves t and its source unchanged.
// entries are in any order and have distinct keys. It reads and rewrites only the pages around them.
func (t Tree) Update(entries []Entry) (Delta, error) {
	edits := make([]edit, len(entries))
	for index, entry := range entries {
		if err := entry.Validate(); err != nil {
			return Delta{}, fmt.Errorf("update manifest: entry %d: %w", index, err)
		}
		edits[index] = edit{entry.Key(), index}
	}
	return t.applyEdits(manifestPage, edits, func(buffer []byte, index int) ([]byte, Summary) {
		return appendEntryValue(buffer, &entries[index]), summarizeEntry(entries[index])
	})
}

// applyEdits sorts edits and applies them.
func (t Tree) applyEdits(kind pageKind, edits []edit, encodeValue valueEncoder) (Delta, error) {
	if len(edits) == 0 {
		summary, err := t.Summary()
		return Delta{Root: t.Root, Summary: summary}, err
	}
	// This sort merges the ascending runs of publications in almost linear time.
	slices.SortStableFunc(edits, func(left, right edit) int { return left.key.Compare(right.key) })
	for index := 1; index < len(edits); index++ {
		if key := edits[index].key; key == edits[index-1].key {
			return Delta{}, fmt.Errorf("update tree: path=%.200q addedEpoch=%d occurs twice", key.Path, key.AddedEpoch)
		}
	}
	builder := newTreeBuilder(t, kind)
	builder.encodeValue = encodeValue
	if t.isEmpty() {
		builder.pushAll(edits)
		return builder.finish()
	}
	root, err := loadRoot(t, kind)
	if err == nil {
		err = builder.rewritePage(root, edits)
	}
	if err != nil {
		return Delta{}, fmt.Errorf("update tree %s: %w", t.Root, err)
	}
	return builder.finish()
}

// treeBuilder receives the records of the updated tree in key order, and keeps one open page per level.
type treeBuilder struct {
	tree     Tree
	kind     pageKind
	open     [MaxLevel + 2]openPage
	newPages []*Page
	obsolete map[signing.Hash]bool
	// values holds the results of encodeValue for the open leaf.
	encodeValue valueEncoder
	values      []byte
	hashInput   []byte
}

func newTreeBuilder(tree Tree, kind pageKind) *treeBuilder {
	return &treeBuilder{tree: tree, kind: kind, obsolete: map[signing.Hash]bool{}}
}

type openPage struct {
	records []record
	weight  int
}

// rewritePage pushes the contents of current, merged with edits, which all belong in its key range.
func (b *treeBuilder) rewritePage(current node, edits []edit) error {
	b.obsolete[current.hash] = true
	if current.level == 0 {
		b.mergeLeaf(current.Page, edits)
		return nil
	}
	for index := range current.count() {
		editCount := len(edits)
		if index+1 < current.count() {
			editCount = sort.Search(len(edits), func(i int) bool { return current.compare(index+1, edits[i].key) <= 0 })
		}
		// A subtree without edits is rebuilt identically if it starts at a page start on all its levels.
		if editCount == 0 && !hasRecords(b.open[:current.level]) {
			b.push(current.level, current.record(index))
			continue
		}
		child, err := b.tree.loadChild(current, index)
		if err != nil {
			return err
		}
		if err := b.rewritePage(child, edits[:editCount]); err != nil {
			return err
		}
		edits = edits[editCount:]
	}
	return nil
}

func (b *treeBuilder) mergeLeaf(leaf *Page, edits []edit) {
	for index := range leaf.count() {
		existing := leaf.record(index)
		position, isOverwritten := slices.BinarySearchFunc(edits, existing.key, func(next edit, key Key) int { return next.key.Compare(key) })
		b.pushAll(edits[:position])
		edits = edits[position:]
		if !isOverwritten {
			b.push(0, existing)
		}
	}
	b.pushAll(edits)
}

func hasRecords(pages []openPage) bool {
	return slices.ContainsFunc(pages, func(page openPage) bool { return len(page.records) > 0 })
}

func (b *treeBuilder) pushAll(edits []edit) {
	for _, next := range edits {
		if len(b.open[0].records) == 0 {
			b.values = b.values[:0]
		}
		start := len(b.values)
		values, summary := b.encodeValue(b.values, next.index)
		if b.values = values; len(values) > start {
			b.push(0, record{next.key, values[start:], summary})
		}
	}
}

func (b *treeBuilder) push(level int, next record) {
	page := &b.open[level]
	page.records = append(page.records, next)
	page.weight += recordBaseWeight + len(next.key.Path) + len(next.value)
	count := len(page.records)
	if level <= MaxLevel && (count == maxRecordCount || page.weight >= b.kind.getMaxWeight() || (count >= minRecordCount && b.isBoundary(level, next.key))) {
		b.closePage(level)
	}
}

func (b *treeBuilder) closePage(level int) {
	page := buildPage(b.kind, level, b.open[level].records)
	b.open[level] = openPage{records: b.open[level].records[:0]}
	if b.obsolete[page.hash] {
		delete(b.obsolete, page.hash)
	} else {
		b.newPages = append(b.newPages, page)
	}
	b.push(level+1, newReferenceRecord(page))
}

// finish closes the last page of each level, up to the first level that has only one page.
func (b *treeBuilder) finish() (Delta, error) {
	level := 0
	for ; level <= MaxLevel && (level == 0 || len(b.open[level].records) > 1 || hasRecords(b.open[level+1:])); level++ {
		if len(b.open[level].records) > 0 {
			b.closePage(level)
		}
	}
	delta := Delta{NewPages: b.newPages}
	if len(b.open[level].records) > 0 {
		root := decoder{data: b.open[level].records[0].value}
		delta.Root, delta.Summary = root.readReferenceValue()
	}
	// Deletions can leave only the last page of an interior level, which may have a single record.
	for isReused := b.kind == tablePage && len(b.newPages) == 0; isReused && delta.Root != (signing.Hash{}); {
		root, err := b.tree.loadPage(delta.Root)
		if err != nil {
			return Delta{}, err
		}
		if isReused = root.level > 0 && root.count() == 1; isReused {
			b.obsolete[delta.Root], delta.Root = true, root.Children()[0].Hash
		}
	}
	delta.ObsoletePages = slices.Collect(maps.Keys(b.obsolete))
	return delta, nil
}
