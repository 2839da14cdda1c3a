package objectstore

import "github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"

// freedReserve counts the links and trees that walks have removed while the volume was at its reserve.
// No object can take that space, so a walk may use it again, as for a file that has a new time or path, or has returned.
type freedReserve struct {
	linkCount, treeBytes int64
	// hasGrown means that the current call of [Store.Adopt] has added to it.
	hasGrown bool
	// hasDeferredFiles means that it has refused a file that would fit.
	hasDeferredFiles bool
}

// maxWithdrawnVersionCount bounds the memory of Store.withdrawnVersions.
const maxWithdrawnVersionCount = 1 << 20

// fileVersion is what a rename or a remount preserves of an adopted file.
type fileVersion struct{ size, modifiedUnixNano int64 }

func (f *adoptedFile) getVersion() fileVersion { return fileVersion{f.Size, f.ModifiedUnixNano} }

// recordFreedReserve adds what the withdrawal of file has freed.
func (w *adoptWalk) recordFreedReserve(file *adoptedFile, freed freedReserve) {
	s := w.store
	s.freed.hasGrown = true
	s.freed.linkCount += freed.linkCount
	s.freed.treeBytes += freed.treeBytes
	if len(s.withdrawnVersions) < maxWithdrawnVersionCount {
		s.withdrawnVersions[file.getVersion()] = true
	}
	w.lastWithdrawnPath = string(file.Path)
}

// mayUseFreedReserve defers a file that has neither the version nor the path of a withdrawn one to the last walk.
func (w *adoptWalk) mayUseFreedReserve(file *adoptedFile, treeBytes int64) bool {
	s := w.store
	if s.freed.linkCount == 0 || s.freed.treeBytes < treeBytes {
		return false
	}
	if w.isLast || s.withdrawnVersions[file.getVersion()] || string(file.Path) == w.lastWithdrawnPath {
		return true
	}
	s.freed.hasDeferredFiles = true
	return false
}

// limitFreedReserve reduces what earlier walks have freed so that it leaves half of the reserve. Other writers may have used it since.
func (s *Store) limitFreedReserve() {
	volume, _ := measureVolume(s.home)                                                     // An error leaves nothing.
	maxBytes := max(0, volume.AvailableBytes-computeReserveBytes(volume.TotalBytes)/2) / 2 // For links, and for trees.
	s.freed = freedReserve{linkCount: min(s.freed.linkCount, maxBytes/blockSize), treeBytes: min(s.freed.treeBytes, maxBytes)}
	if s.freed.linkCount == 0 {
		s.withdrawnVersions = map[fileVersion]bool{}
	}
}

func computeTreeBytes(size int64) int64 { return Footprint(size) - roundToBlocks(size) }

// reserveSpace reports whether a link and a tree of treeBytes fit on the volume. The caller then releases treeBytes.
// The quota does not apply, since an adopter chooses it without regard to its adopted files.
func (w *adoptWalk) reserveSpace(file *adoptedFile, treeBytes int64) bool {
	err := w.store.CheckReserve(treeBytes)
	w.isInReserve = err != nil
	if w.isInReserve && !w.mayUseFreedReserve(file, treeBytes) {
		w.unlinkedCount, w.spaceErr = w.unlinkedCount+1, err
		return false
	}
	w.store.home.space.reservedBytes.Add(treeBytes)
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
	treeBytes, _ := w.store.home.measureFile(formatPath(treesName, id)) // A small file has none.
	return freedReserve{linkCount: 1, treeBytes: treeBytes}
}
