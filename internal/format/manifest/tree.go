package manifest

import (
	"fmt"
	"math"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// NewestEpoch selects the tree's own epoch when it is passed as the epoch of a query.
const NewestEpoch = math.MaxUint64

// Tree is the manifest with hash Root. The zero Root is the empty manifest. A Tree is as safe for
// concurrent use as its Source.
type Tree struct {
	Root   signing.Hash
	Source PageSource
}

// node is a page with the upper bound that its ancestors put on its keys: every key is below that
// of record limitIndex of limit. limit is nil on the right edge of the tree.
type node struct {
	*Page
	limit      *Page
	limitIndex int
}

func (t Tree) isEmpty() bool { return t.Root == signing.Hash{} }

func (t Tree) loadPage(hash signing.Hash) (node, error) {
	page, err := t.Source.Page(hash)
	if err == nil {
		err = checkPageHash(page, hash)
	}
	return node{Page: page}, err
}

func checkPageHash(page *Page, expected signing.Hash) error {
	if page.hash != expected {
		return fmt.Errorf("%w: hash=%s, expected %s", ErrInvalidPage, page.hash, expected)
	}
	return nil
}

// loadChild loads child index of parent and checks it against its reference. Levels strictly
// decrease and key ranges are disjoint, so no walk can cycle or reach a page twice.
func (t Tree) loadChild(parent node, index int) (node, error) {
	_, _, value := parent.split(index)
	hash, summary := value.readReferenceValue()
	child, err := t.loadPage(hash)
	if err != nil {
		return node{}, err
	}
	child.limit, child.limitIndex = parent.limit, parent.limitIndex
	if index+1 < parent.count() {
		child.limit, child.limitIndex = parent.Page, index+1
	}
	if child.kind != parent.kind || child.level != parent.level-1 || child.summary != summary || compareRecords(child.Page, 0, parent.Page, index) != 0 || (child.limit != nil && compareRecords(child.Page, child.count()-1, child.limit, child.limitIndex) >= 0) {
		return node{}, fmt.Errorf("%w: the kind, level, summary or key range of page %s contradicts its parent %s", ErrInvalidPage, hash, parent.hash)
	}
	return child, nil
}

// findFloor descends toward key as far as level. It returns the page that it reached and the
// index of its last record at or before key. The index is -1 if key precedes the whole tree.
func (t Tree) findFloor(key Key, level int) (*Page, int, error) {
	if t.isEmpty() {
		return nil, -1, nil
	}
	current, err := t.loadPage(t.Root)
	for err == nil {
		index := current.findFloor(key)
		if index < 0 || current.level <= level {
			return current.Page, index, nil
		}
		current, err = t.loadChild(current, index)
	}
	return nil, -1, err
}

// findRecord is findFloor for a leaf of the given kind.
func (t Tree) findRecord(kind pageKind, key Key) (*Page, int, error) {
	leaf, index, err := t.findFloor(key, 0)
	if leaf != nil && leaf.kind != kind {
		return nil, -1, newKindError(leaf, kind)
	}
	return leaf, index, err
}

func newKindError(page *Page, expected pageKind) error {
	return fmt.Errorf("%w: page %s has kind=%d, expected %d", ErrInvalidPage, page.hash, page.kind, expected)
}

// loadRoot loads the root of a tree that is not empty.
func loadRoot(tree Tree, kind pageKind) (node, error) {
	root, err := tree.loadPage(tree.Root)
	if err == nil && root.kind != kind {
		err = newKindError(root.Page, kind)
	}
	return root, err
}

// Latest returns the newest version of path, in any state, and whether there is one.
func (t Tree) Latest(path string) (Entry, bool, error) { return t.Lookup(path, NewestEpoch) }

// Lookup returns the newest version of path that was added at or before epoch, and whether there
// is one. It may have ended by then: see [Entry.IsLiveAt]. It reads one page of each level.
func (t Tree) Lookup(path string, epoch uint64) (Entry, bool, error) {
	leaf, index, err := t.findRecord(manifestPage, Key{path, epoch})
	entry, ok := matchEntry(leaf, index, path)
	return entry, ok, err
}

// matchEntry returns record index of leaf, a result of [Tree.findRecord], if it has path.
func matchEntry(leaf *Page, index int, path string) (Entry, bool) {
	if index < 0 {
		return Entry{}, false
	}
	_, addedEpoch, value := leaf.split(index)
	key := Key{path, addedEpoch}
	if leaf.compare(index, key) != 0 {
		return Entry{}, false
	}
	return value.readEntryValue(key), true
}

// IsRestorable is [Entry.IsRestorable] for an entry of t.
func (t Tree) IsRestorable(entry Entry) (bool, error) {
	if !entry.IsRetired() {
		return false, nil
	}
	next, _, err := t.Lookup(entry.Path, entry.RetiredEpoch)
	return entry.IsRestorable(next), err
}

// Summary returns the totals of the whole manifest.
func (t Tree) Summary() (Summary, error) {
	if t.isEmpty() {
		return Summary{}, nil
	}
	root, err := t.loadPage(t.Root)
	if err != nil {
		return Summary{}, err
	}
	return root.summary, nil
}

// Contains reports whether the referenced page is part of t. It reads only pages above that level.
func (t Tree) Contains(reference Reference) (bool, error) {
	if reference.Hash == t.Root {
		return true, nil
	}
	parent, index, err := t.findFloor(reference.FirstKey, reference.Level+1)
	if index < 0 || parent.level != reference.Level+1 {
		return false, err
	}
	_, _, value := parent.split(index)
	return value.readHash() == reference.Hash, nil
}

// FindPagesNotIn returns the hashes of the pages of t that other lacks. It reads only interior pages.
func (t Tree) FindPagesNotIn(other Tree) ([]signing.Hash, error) {
	if t.isEmpty() {
		return nil, nil
	}
	root, err := t.loadPage(t.Root)
	if err != nil {
		return nil, err
	}
	if shared, err := other.Contains(root.Reference()); shared || err != nil {
		return nil, err
	}
	return t.appendPagesNotIn([]signing.Hash{t.Root}, root, other)
}

func (t Tree) appendPagesNotIn(hashes []signing.Hash, parent node, other Tree) ([]signing.Hash, error) {
	for index, reference := range parent.Children() {
		shared, err := other.Contains(reference)
		if err != nil {
			return nil, err
		}
		if shared {
			continue
		}
		hashes = append(hashes, reference.Hash)
		if reference.Level == 0 {
			continue
		}
		child, err := t.loadChild(parent, index)
		if err != nil {
			return nil, err
		}
		hashes, err = t.appendPagesNotIn(hashes, child, other)
		if err != nil {
			return nil, err
		}
	}
	return hashes, nil
}
