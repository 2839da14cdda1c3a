package objectstore

import "github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"

// freedReserve counts the links and trees that walks have removed while the volume was at its reserve.
// No object can take that space, so a walk may use it again, as for a file that has a new time or path, or has returned.
type freedReserve struct {
	linkCount, treeBytes int64
	// hasGrown means that the current call of [Store.Adopt] has added to it.
	hasGrown bool
}

// limitFreedReserve reduces what earlier walks have freed so that it leaves half of the reserve. Other writers may have used it since.
func (s *Store) limitFreedReserve() {
	availableBytes, totalBytes, _ := s.fileSystem.DiskSpace(s.directory)     // An error leaves nothing.
	maxBytes := max(0, availableBytes-computeReserveBytes(totalBytes)/2) / 2 // For links, and for trees.
	s.freed = freedReserve{linkCount: min(s.freed.linkCount, maxBytes/blockSize), treeBytes: min(s.freed.treeBytes, maxBytes)}
}

func computeTreeBytes(size int64) int64 { return Footprint(size) - roundToBlocks(size) }

// reserveSpace reports whether a link and a tree of treeBytes fit on the volume. The caller then releases treeBytes.
// The quota does not apply, since an adopter chooses it without regard to its adopted files.
func (w *adoptWalk) reserveSpace(treeBytes int64) bool {
	err := w.store.CheckReserve(treeBytes)
	w.isInReserve = err != nil
	if w.isInReserve && (w.store.freed.linkCount == 0 || w.store.freed.treeBytes < treeBytes) {
		w.unlinkedCount, w.spaceErr = w.unlinkedCount+1, err
		return false
	}
	w.store.space.reservedBytes.Add(treeBytes)
	w.store.ShrinkCache()
	return true
}

// recordUsedSpace follows the link for which reserveSpace was last called.
func (w *adoptWalk) recordUsedSpace(file *adoptedFile, hasNewTree bool) {
	if !w.isInReserve {
		return
	}
	w.store.freed.linkCount--
	if hasNewTree {
		w.store.freed.treeBytes -= computeTreeBytes(file.Size)
	}
}

// measureFreedReserve returns what the removal of the link of id would add to Store.freed.
func (w *adoptWalk) measureFreedReserve(id content.ID) freedReserve {
	if w.store.CheckReserve(0) == nil {
		return freedReserve{}
	}
	treeBytes, _ := w.store.measureFile(w.store.formatPath(treesName, id)) // A small file has none.
	return freedReserve{linkCount: 1, treeBytes: treeBytes}
}
