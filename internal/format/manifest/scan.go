package manifest

import "strings"

// afterAllPaths sorts after every byte of valid UTF-8, so prefix+afterAllPaths ends the range of prefix.
const afterAllPaths = "\xff"

// scanner visits, in key order, the entries between after and end (both exclusive) that match.
// visit may raise after in order to skip entries.
type scanner struct {
	tree       Tree
	after, end Key
	matches    func(Summary) bool
	visit      func(leaf *Page, index int) bool
	// lastLeaf is the last leaf page whose entries have all been examined, if hasLeaf is set.
	lastLeaf node
	hasLeaf  bool
}

// InterruptedScanError is the error of a scan or a listing that had examined every entry up to After.
type InterruptedScanError struct {
	After Key
	Err   error
}

func (e *InterruptedScanError) Error() string { return e.Err.Error() }

// Unwrap returns e.Err.
func (e *InterruptedScanError) Unwrap() error { return e.Err }

func (t Tree) newScanner(prefix string, after Key, matches func(Summary) bool) *scanner {
	if start := (Key{Path: prefix}); after.Compare(start) < 0 {
		after = start
	}
	return &scanner{tree: t, after: after, end: Key{Path: prefix + afterAllPaths}, matches: matches}
}

func (s *scanner) run(visit func(Entry) bool) error {
	return s.runRecords(manifestPage, func(leaf *Page, index int) bool { return visit(leaf.entry(index)) })
}

func (s *scanner) runRecords(kind pageKind, visit func(leaf *Page, index int) bool) error {
	if s.tree.isEmpty() {
		return nil
	}
	root, err := loadRoot(s.tree, kind)
	if err == nil {
		s.visit = visit
		_, err = s.scanPage(root)
	}
	if err != nil && s.hasLeaf {
		if last := s.lastLeaf.key(s.lastLeaf.count() - 1); last.Compare(s.after) > 0 {
			return &InterruptedScanError{last, err}
		}
	}
	return err
}

// scanPage reports whether the scan continues after current.
func (s *scanner) scanPage(current node) (bool, error) {
	for index := max(0, current.findFloor(s.after)); index < current.count(); index++ {
		if current.compare(index, s.end) >= 0 || s.after.Compare(s.end) >= 0 {
			return false, nil
		}
		if s.isSkipped(current, index) {
			continue
		}
		if current.level == 0 {
			if !s.visit(current.Page, index) {
				return false, nil
			}
			continue
		}
		child, err := s.tree.loadChild(current, index)
		if err != nil {
			return false, err
		}
		if more, err := s.scanPage(child); !more {
			return false, err
		}
	}
	if current.level == 0 {
		s.lastLeaf, s.hasLeaf = current, true
	}
	return true, nil
}

// isSkipped reports whether record index of current provably holds nothing to visit.
func (s *scanner) isSkipped(current node, index int) bool {
	var isBeforeRange bool
	switch {
	case current.level == 0:
		isBeforeRange = current.compare(index, s.after) <= 0
	case index+1 < current.count():
		isBeforeRange = current.compare(index+1, s.after) <= 0
	case current.limit != nil:
		isBeforeRange = current.limit.compare(current.limitIndex, s.after) <= 0
	}
	return isBeforeRange || !s.matches(current.summarize(index))
}

// Scan calls visit, in key order and until it returns false, for every entry whose path starts
// with prefix and whose key is after the given one. Tombstones are included. To resume a scan,
// also after an error, pass the key of the last visited entry, or that of an [InterruptedScanError].
func (t Tree) Scan(prefix string, after Key, visit func(Entry) bool) error {
	return t.newScanner(prefix, after, func(Summary) bool { return true }).run(visit)
}

// ScanLive is [Tree.Scan] restricted to the entries that were live in epoch.
func (t Tree) ScanLive(prefix string, after Key, epoch uint64, visit func(Entry) bool) error {
	return t.newScanner(prefix, after, func(s Summary) bool { return s.mayBeLiveAt(epoch) }).runLive(epoch, visit)
}

// runLive skips the entries that were not live in epoch. A summary cannot exclude one that changed after it ended.
func (s *scanner) runLive(epoch uint64, visit func(Entry) bool) error {
	return s.run(func(entry Entry) bool { return !entry.IsLiveAt(epoch) || visit(entry) })
}

// ScanChanged is [Tree.Scan] restricted to the entries that changed after afterEpoch.
// It reads only the pages that lead to them.
func (t Tree) ScanChanged(prefix string, after Key, afterEpoch uint64, visit func(Entry) bool) error {
	return t.newScanner(prefix, after, func(s Summary) bool { return s.LastEpoch > afterEpoch }).run(visit)
}

// IsDirectory reports whether any file under path was live in epoch. The root, "", is always a directory.
func (t Tree) IsDirectory(path string, epoch uint64) (bool, error) {
	if path == "" {
		return true, nil
	}
	found := false
	err := t.ScanLive(path+"/", Key{}, epoch, func(Entry) bool { found = true; return false })
	return found, err
}

// Child is one item of a directory.
type Child struct {
	// Name is one path segment. That of a subdirectory ends in "/".
	Name string
	// Entry is the file's version, and zero for a subdirectory.
	Entry Entry
}

// NewChild returns the child that is or contains entry, of the directory whose paths start with prefix.
func NewChild(prefix string, entry Entry) Child {
	name := entry.Path[len(prefix):]
	if slash := strings.IndexByte(name, '/'); slash >= 0 {
		return Child{Name: name[:slash+1]}
	}
	return Child{Name: name, Entry: entry}
}

// IsDirectory reports whether c is a subdirectory.
func (c Child) IsDirectory() bool { return strings.HasSuffix(c.Name, "/") }

// List returns the first limit children that directory had in epoch, in the byte order of their
// names, starting after the child named after ("" for the first). Fewer than limit means that the
// listing is complete. directory has no trailing slash, and is "" for the root. A subdirectory
// costs one descent, whatever its size. With an error it returns the children found until then.
func (t Tree) List(directory, after string, epoch uint64, limit int) ([]Child, error) {
	if limit <= 0 {
		return nil, nil
	}
	prefix := directory
	if prefix != "" {
		prefix += "/"
	}
	var children []Child
	scan := t.newScanner(prefix, findKeyAfterChild(prefix, after), func(s Summary) bool { return s.mayBeLiveAt(epoch) })
	err := scan.runLive(epoch, func(entry Entry) bool {
		child := NewChild(prefix, entry)
		if child.IsDirectory() {
			scan.after = findKeyAfterChild(prefix, child.Name)
		}
		children = append(children, child)
		return len(children) < limit
	})
	return children, err
}

func findKeyAfterChild(prefix, name string) Key {
	if strings.HasSuffix(name, "/") {
		return Key{Path: prefix + name + afterAllPaths}
	}
	return Key{prefix + name, NewestEpoch}
}
