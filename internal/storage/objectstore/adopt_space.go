package objectstore

import "github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"

// freedReserve counts the links and trees that a walk has removed while the volume was at its reserve.
// No object can take that space, so the walk may use it again, as for a file with a new time or path.
type freedReserve struct{ linkCount, treeBytes int64 }

func computeTreeBytes(size int64) int64 { return Footprint(size) - roundToBlocks(size) }

// reserveSpace reports whether a link and a tree of treeBytes fit on the volume. The caller then releases treeBytes.
// The quota does not apply, since an adopter chooses it without regard to its adopted files.
func (w *adoptWalk) reserveSpace(treeBytes int64) bool {
	err := w.store.CheckReserve(treeBytes)
	w.isInReserve = err != nil
	if w.isInReserve && (w.freed.linkCount == 0 || w.freed.treeBytes < treeBytes) {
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
	w.freed.linkCount--
	if hasNewTree {
		w.freed.treeBytes -= computeTreeBytes(file.Size)
	}
}

// measureFreedReserve returns what the removal of the link of id would add to adoptWalk.freed.
func (w *adoptWalk) measureFreedReserve(id content.ID) freedReserve {
	if w.store.CheckReserve(0) == nil {
		return freedReserve{}
	}
	treeBytes, _ := w.store.measureFile(w.store.formatPath(treesName, id)) // A small file has none.
	return freedReserve{linkCount: 1, treeBytes: treeBytes}
}
