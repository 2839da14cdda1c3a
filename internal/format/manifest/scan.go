package manifest

import (
	"errors"
	"strings"
)

// afterAllPaths sorts after every byte of valid UTF-8, so prefix+afterAllPaths ends the range of prefix.
const afterAllPaths = "\xff"

// scanner visits, in key order, the entries between after and end (both exclusive) that match.
// visit may raise after in order to skip entries.
type scanner struct {
	tree       Tree
	after, end Key
	// ranges, if set, narrow the scan further. Each is dropped once the scan has passed it, except the last.
	ranges  []PathRange
	matches func(Summary) bool
	visit   func(leaf *Page, index int) bool
	// lastLeaf is the last leaf page whose entries have all been examined, or nil.
	lastLeaf *Page
}

// InterruptedScanError is the error of a scan or a listing that had examined every entry up to After.
type InterruptedScanError struct {
	After Key
	// Remaining are the subtrees that it had found and not yet visited, in key order.
	Remaining []Reference
	Err       error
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
	return err
}

// scanPage reports whether the scan continues after current.
func (s *scanner) scanPage(current node) (bool, error) {
	for index := max(0, current.findFloor(s.after)); index < current.count(); index++ {
		if !s.advanceTo(current, index) {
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
			return false, s.recordInterruption(err, current, index)
		}
		if more, err := s.scanPage(child); err != nil {
			return false, s.recordInterruption(err, current, index+1)
		} else if !more {
			return false, nil
		}
	}
	if current.level == 0 {
		s.lastLeaf = current.Page
	}
	return true, nil
}

// advanceTo drops the ranges that end before record index of current. It reports whether any key is left to visit.
func (s *scanner) advanceTo(current node, index int) bool {
	for len(s.ranges) > 0 {
		if start := (Key{Path: s.ranges[0].Start}); s.after.Compare(start) < 0 {
			s.after = start
		}
		end := Key{Path: s.ranges[0].End}
		if end.Path == "" || (current.compare(index, end) < 0 && s.after.Compare(end) < 0) {
			break
		}
		if len(s.ranges) == 1 {
			return false
		}
		s.ranges = s.ranges[1:]
	}
	return current.compare(index, s.end) < 0 && s.after.Compare(s.end) < 0
}

// recordInterruption returns err as an [InterruptedScanError] with the children of parent from firstIndex.
// The scan calls it for each ancestor of the page that it could not load, from the lowest.
func (s *scanner) recordInterruption(err error, parent node, firstIndex int) error {
	interrupted, ok := errors.AsType[*InterruptedScanError](err)
	if !ok {
		interrupted = &InterruptedScanError{After: s.after, Err: err}
		if leaf := s.lastLeaf; leaf != nil && leaf.compare(leaf.count()-1, s.after) > 0 {
			interrupted.After = leaf.key(leaf.count() - 1)
		}
	}
	children := parent.Children()
	for index := firstIndex; index < len(children) && s.advanceTo(parent, index); index++ {
		if !s.isSkipped(parent, index) {
			interrupted.Remaining = append(interrupted.Remaining, children[index])
		}
	}
	return interrupted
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
	return t.ScanSelection(Selection{Prefix: prefix, After: after, Epoch: epoch}, visit)
}

// ScanChanged is [Tree.Scan] restricted to the entries that changed after afterEpoch.
// It reads only the pages that lead to them.
func (t Tree) ScanChanged(prefix string, after Key, afterEpoch uint64, visit func(Entry) bool) error {
	return t.ScanSelection(Selection{Prefix: prefix, After: after, Epoch: afterEpoch, ChangedOnly: true}, visit)
}

// Selection holds the arguments of [Tree.ScanLive] or, with ChangedOnly, of [Tree.ScanChanged].
type Selection struct {
	Prefix      string
	After       Key
	Epoch       uint64
	ChangedOnly bool
	// Ranges, if not empty, are disjoint and ascending, and select only their paths.
	Ranges []PathRange
	// IsShallow selects only the first entry of each subdirectory of Prefix, which then costs one descent.
	IsShallow bool
}

// ScanSelection is [Tree.Scan] restricted to selection. It reads no page twice.
func (t Tree) ScanSelection(selection Selection, visit func(Entry) bool) error {
	scan := t.newScanner(selection.Prefix, selection.After, func(s Summary) bool { return s.mayBeLiveAt(selection.Epoch) })
	if scan.ranges = selection.Ranges; selection.ChangedOnly {
		scan.matches = func(s Summary) bool { return s.LastEpoch > selection.Epoch }
	}
	return scan.run(func(entry Entry) bool {
		if !selection.ChangedOnly && !entry.IsLiveAt(selection.Epoch) {
			return true // A summary cannot exclude an entry that changed after it ended.
		}
		if selection.IsShallow && strings.Contains(entry.Path[len(selection.Prefix):], "/") {
			scan.after = FindKeyAfterChild(selection.Prefix, NewChild(selection.Prefix, entry).Name)
		}
		return visit(entry)
	})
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
	prefix := FormatPrefix(directory)
	var children []Child
	err := t.ScanSelection(Selection{Prefix: prefix, After: FindKeyAfterChild(prefix, after), Epoch: epoch, IsShallow: true}, func(entry Entry) bool {
		children = append(children, NewChild(prefix, entry))
		return len(children) < limit
	})
	return children, err
}

// FindKeyAfterChild returns the key after which a scan of the directory with prefix has passed its child name.
func FindKeyAfterChild(prefix, name string) Key {
	if subdirectory, ok := strings.CutSuffix(name, "/"); ok {
		return Key{Path: prefix + subdirectory + string('/'+1)}
	}
	return Key{prefix + name, NewestEpoch}
}
