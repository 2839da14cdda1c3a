package manifest

// cursor answers many searches of one tree. It keeps the pages above its last result, so searches
// in ascending order read each page at most once, and skip the subtrees between their keys.
type cursor struct {
	// scan has the key of the last search that moved the cursor.
	scan scanner
	kind pageKind
	// frames lead from the root to the last result. Only the root remains if there was none.
	frames []cursorFrame
}

type cursorFrame struct {
	node
	index int
}

// findRecord returns the first matching record whose key is above after. The page is nil if there is none.
func (c *cursor) findRecord(after Key) (*Page, int, error) {
	if c.scan.tree.isEmpty() {
		return nil, 0, nil
	}
	if err := c.moveTo(after); err != nil {
		c.frames = nil
		return nil, 0, err
	}
	if last := c.frames[len(c.frames)-1]; last.index < last.count() {
		return last.Page, last.index, nil
	}
	return nil, 0, nil
}

func (c *cursor) moveTo(after Key) error {
	if len(c.frames) == 0 {
		root, err := loadRoot(c.scan.tree, c.kind)
		if err != nil {
			return err
		}
		c.frames = append(c.frames, cursorFrame{node: root})
	} else if last := c.frames[len(c.frames)-1]; c.scan.after.Compare(after) <= 0 && (last.index == last.count() || last.compare(last.index, after) > 0) {
		return nil
	}
	for len(c.frames) > 1 && !c.frames[len(c.frames)-1].coversKey(after) {
		c.frames = c.frames[:len(c.frames)-1]
	}
	c.scan.after = after
	last := &c.frames[len(c.frames)-1]
	for last.index = max(0, last.findFloor(after)); ; last = &c.frames[len(c.frames)-1] {
		for last.index < last.count() && c.scan.isSkipped(last.node, last.index) {
			last.index++
		}
		switch isExhausted := last.index == last.count(); {
		case isExhausted && len(c.frames) > 1:
			c.frames = c.frames[:len(c.frames)-1]
			c.frames[len(c.frames)-1].index++
		case isExhausted || last.level == 0:
			return nil
		default:
			child, err := c.scan.tree.loadChild(last.node, last.index)
			if err != nil {
				return err
			}
			c.frames = append(c.frames, cursorFrame{child, max(0, child.findFloor(after))})
		}
	}
}

func (n node) coversKey(key Key) bool {
	return n.compare(0, key) <= 0 && (n.limit == nil || n.limit.compare(n.limitIndex, key) > 0)
}

// EntryCursor searches a selection of a manifest's entries. Searches in ascending order read each page at most once,
// and other orders are correct too. It is not safe for concurrent use.
type EntryCursor struct{ cursor cursor }

// NewLiveCursor returns a cursor over the live entries of t.
func NewLiveCursor(t Tree) *EntryCursor {
	return &EntryCursor{cursor{scan: scanner{tree: t, matches: func(s Summary) bool { return s.FileCount > 0 }}, kind: manifestPage}}
}

// NewChangedCursor returns a cursor over the entries of t that changed after afterEpoch.
func NewChangedCursor(t Tree, afterEpoch uint64) *EntryCursor {
	return &EntryCursor{cursor{scan: scanner{tree: t, matches: func(s Summary) bool { return s.LastEpoch > afterEpoch }}, kind: manifestPage}}
}

// FindPath returns the first path of a selected entry that is not before start, or "" if there is none.
func (c *EntryCursor) FindPath(start string) (string, error) {
	leaf, index, err := c.cursor.findRecord(Key{Path: start})
	if leaf == nil {
		return "", err
	}
	return leaf.key(index).Path, nil
}

// RowCursor is an [EntryCursor] for the rows of a table.
type RowCursor struct{ cursor cursor }

// NewRowCursor returns a cursor over the rows of t.
func NewRowCursor(t Table) *RowCursor {
	return &RowCursor{cursor{scan: scanner{tree: Tree(t), matches: func(Summary) bool { return true }}, kind: tablePage}}
}

// FindRow returns the first row whose key is above after. Its Key is "" if there is none.
func (c *RowCursor) FindRow(after string) (Row, error) {
	leaf, index, err := c.cursor.findRecord(makeRowKey(after))
	if leaf == nil {
		return Row{}, err
	}
	return readRow(leaf, index), nil
}
