package objectstore

import (
	"io/fs"
	"os"
	"time"
)

// restoredBatchCount is the number of objects in one call of [AdoptHooks.OnRestoredLinks].
const restoredBatchCount = 4096

// MayBeRestoredLink reports whether the open file may have the bytes of any other file, and so must not be sent unverified.
// A backup follows links, also one out of an adopted tree. [Reader.Tree] verifies an object that has no stored tree.
// Only a file that has passed [Reader.IsInside] is exempt: any other may have lost its name since it was opened.
func (r *Reader) MayBeRestoredLink() bool {
	return r.store.hasEverAdopted.Load() && HasStoredTree(r.object.Size) && !r.isAdopted.Load()
}

// recordRestoredLink takes the stored object of file. One that is another file with the same size and modification
// time comes from a backup that followed its link: the store dates its own copies by their arrival.
func (w *adoptWalk) recordRestoredLink(file *adoptedFile, stored fs.FileInfo) error {
	if w.hooks.OnRestoredLinks == nil || stored.Size() != file.Size || stored.ModTime().Unix() != time.Unix(0, file.ModifiedUnixNano).Unix() || w.store.IsAdopted(file.ID) {
		return nil
	}
	if adopted, err := w.store.fileSystem.Stat(string(file.Path)); err == nil && file.matches(adopted) && !os.SameFile(adopted, stored) {
		w.restoredIDs = append(w.restoredIDs, file.ID)
	}
	if len(w.restoredIDs) < restoredBatchCount {
		return nil
	}
	return w.reportRestoredLinks()
}

func (w *adoptWalk) reportRestoredLinks() error {
	ids := w.restoredIDs
	w.restoredIDs = nil
	if len(ids) == 0 {
		return nil
	}
	return w.hooks.OnRestoredLinks(ids)
}
