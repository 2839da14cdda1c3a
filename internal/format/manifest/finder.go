package manifest

// finder answers many lookups in one tree. It keeps the pages above its last result, so a lookup
// of a nearby key descends from the lowest one that covers it. Every order of keys is correct.
type finder struct {
	tree Tree
	// nodes lead from the root to the last result.
	nodes []node
}

// findRecord is [Tree.findRecord].
func (f *finder) findRecord(kind pageKind, key Key) (*Page, int, error) {
	if f.tree.isEmpty() {
		return nil, -1, nil
	}
	if len(f.nodes) == 0 {
		root, err := loadRoot(f.tree, kind)
		if err != nil {
			return nil, -1, err
		}
		f.nodes = append(f.nodes, root)
	}
	for len(f.nodes) > 1 && !f.nodes[len(f.nodes)-1].coversKey(key) {
		f.nodes = f.nodes[:len(f.nodes)-1]
	}
	for {
		current := f.nodes[len(f.nodes)-1]
		index := current.findFloor(key)
		if index < 0 || current.level == 0 {
			return current.Page, index, nil
		}
		child, err := f.tree.loadChild(current, index)
		if err != nil {
			return nil, -1, err
		}
		f.nodes = append(f.nodes, child)
	}
}

// EntryFinder looks up many paths. In ascending order it reads each page at most once. It is not safe for concurrent use.
type EntryFinder struct{ finder finder }

// NewEntryFinder returns a finder of the entries of t.
func NewEntryFinder(t Tree) *EntryFinder { return &EntryFinder{finder{tree: t}} }

// Lookup is [Tree.Lookup].
func (f *EntryFinder) Lookup(path string, epoch uint64) (Entry, bool, error) {
	leaf, index, err := f.finder.findRecord(manifestPage, Key{path, epoch})
	entry, ok := matchEntry(leaf, index, path)
	return entry, ok, err
}

// RowFinder is an [EntryFinder] for the rows of a table.
type RowFinder struct{ finder finder }

// NewRowFinder returns a finder of the rows of t.
func NewRowFinder(t Table) *RowFinder { return &RowFinder{finder{tree: Tree(t)}} }

// Get is [Table.Get].
func (f *RowFinder) Get(key string) (Row, bool, error) {
	leaf, index, err := f.finder.findRecord(tablePage, makeRowKey(key))
	row, ok := matchRow(leaf, index, key)
	return row, ok, err
}
