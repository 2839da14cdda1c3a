package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// AdoptCounts is the progress of one walk.
type AdoptCounts struct {
	// FileCount and ByteCount total the regular files found.
	FileCount int64 `json:"file_count"`
	ByteCount int64 `json:"byte_count"`
	// HashedCount is the number of those that were new or changed.
	HashedCount int64 `json:"hashed_count"`
	// WithdrawnCount is the number of links removed because their file changed or disappeared.
	WithdrawnCount int64 `json:"withdrawn_count"`
	// SkippedCount is the number of files and directories that were unreadable or being written.
	SkippedCount int64 `json:"skipped_count"`
}

// AdoptHooks connects a walk to the store's owner. All but the last are required.
type AdoptHooks struct {
	// IsExpired reports whether the object is to be deleted, and so must not be linked.
	IsExpired  func(content.ID) (bool, error)
	OnLink     func(content.ID)
	OnUnlink   func(content.ID) error
	OnProgress func(AdoptCounts)
	// OnRestoredLinks takes objects that were links when a backup copied their files. It may be nil.
	OnRestoredLinks func([]content.ID) error
}

// IsAdopted reports whether the object's name is a link into an adopted tree, or may be one after a read error.
func (s *Store) IsAdopted(id content.ID) bool {
	target, err := s.directory.ReadLink(formatPath(objectsName, id))
	if err == nil {
		return target != ""
	}
	info, err := s.home.Lstat(formatPath(objectsName, id))
	return err != nil || !info.Mode().IsRegular()
}

// Adopt makes each regular file under directories an object, by a symbolic link from the object's
// name, unless the store has that object already. It hashes only files whose size or modification
// time changed since the last call, and removes the links of changed and vanished files. It opens
// the directories only for reading. If one of them is missing it walks the others, keeps the
// hashes of the missing one, and returns an error. It skips the files whose links and trees would exceed
// the volume's reserve, and the error then wraps [ErrFull]. One call runs at a time.
func (s *Store) Adopt(ctx context.Context, directories []string, hooks AdoptHooks) error {
	s.limitFreedReserve()
	err := s.walkDirectories(ctx, directories, hooks, false)
	if errors.Is(err, ErrFull) && s.freed.hasGrown && s.freed.linkCount > 0 { // A moved file may precede its old path.
		err = s.walkDirectories(ctx, directories, hooks, false)
	}
	if errors.Is(err, ErrFull) && s.freed.hasDeferredFiles && s.freed.linkCount > 0 {
		err = s.walkDirectories(ctx, directories, hooks, true)
	}
	return err
}

func (s *Store) walkDirectories(ctx context.Context, directories []string, hooks AdoptHooks, isLast bool) error {
	isNewList := !s.HasAdopted(directories)
	roots, rootsErr := resolveRoots(directories)
	walk := &adoptWalk{ctx: ctx, store: s, hooks: hooks, isNewList: isNewList, roots: roots, missingRoots: locateMissingRoots(directories), isLast: isLast}
	err := walk.begin()
	if err != nil && isNewList { // The links of a removed directory may be what fills the volume.
		err = walk.withdrawOutsideRoots()
		if err == nil {
			err = walk.begin()
		}
	}
	if err != nil {
		return fmt.Errorf("adopt: %w", err)
	}
	index := walk.index
	walk.storeInfo, err = os.Stat(s.directory.FormatPath(""))
	for _, root := range roots {
		if err == nil {
			err = filepath.WalkDir(root, walk.visit)
		}
	}
	for err == nil && index.head != nil {
		err = walk.discardEntry(index.advance())
	}
	if err == nil && isNewList {
		err = walk.withdrawOutsideRoots()
	}
	err = errors.Join(err, rootsErr, walk.reportRestoredLinks())
	hooks.OnProgress(walk.counts)
	err = errors.Join(err, index.finish(walk.isChanged))
	if err == nil && isNewList {
		err = s.SaveRecord(adoptedRootsName, encodeRoots(directories))
	}
	if walk.spaceErr != nil {
		err = errors.Join(err, fmt.Errorf("fileCount=%d files have no space for their links or trees: %w", walk.unlinkedCount, walk.spaceErr))
	}
	if err != nil {
		return fmt.Errorf("adopt: %w", err)
	}
	return nil
}

type adoptWalk struct {
	ctx       context.Context
	store     *Store
	storeInfo fs.FileInfo
	hooks     AdoptHooks
	index     *adoptIndex
	counts    AdoptCounts
	isChanged bool
	// isNewList means that other directories were walked last.
	isNewList bool
	// roots are the resolved directories, without the missing ones.
	roots []string
	// missingRoots are the paths at which the missing directories would reappear.
	missingRoots []string
	// unlinkedCount files were skipped for lack of space, the last with spaceErr.
	unlinkedCount int64
	spaceErr      error
	// isInReserve means that the last call of reserveSpace found no space beyond the volume's reserve.
	isInReserve bool
	// isLast lets any file use Store.freed, to which the file at lastWithdrawnPath has added last.
	isLast            bool
	lastWithdrawnPath string
	// restoredIDs is the next argument of AdoptHooks.OnRestoredLinks.
	restoredIDs []content.ID
}

// begin records that a new list is being walked, and opens the index.
func (w *adoptWalk) begin() (err error) {
	if w.isNewList {
		w.store.hasEverAdopted.Store(true)
		if err := w.store.SaveRecord(adoptedRootsName, []byte(unfinishedRoots)); err != nil {
			return err
		}
	}
	w.index, err = w.store.openAdoptIndex()
	return err
}

func (w *adoptWalk) visit(path string, entry fs.DirEntry, err error) error {
	var info fs.FileInfo
	if err == nil {
		info, err = entry.Info()
	}
	switch {
	case w.ctx.Err() != nil:
		return w.ctx.Err()
	case err != nil:
		w.counts.SkippedCount++
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
			return nil
		}
		return w.keepEntries(path, entry)
	case os.SameFile(info, w.storeInfo):
		return fs.SkipDir
	case !info.Mode().IsRegular():
		return nil
	}
	w.counts.FileCount++
	w.counts.ByteCount += info.Size()
	defer func() { w.hooks.OnProgress(w.counts) }()
	for w.index.head != nil && comparePaths(string(w.index.head.Path), path) <= 0 {
		known := w.index.advance()
		if string(known.Path) == path && known.matches(info) {
			w.index.add(known)
			return w.link(known, "")
		}
		if err := w.discardEntry(known); err != nil {
			return err
		}
	}
	return w.adoptFile(&adoptedFile{Path: []byte(path), Size: info.Size(), ModifiedUnixNano: info.ModTime().UnixNano()})
}

// keepEntries leaves the indexed files at and below path as they are, after a read error that says nothing about them.
func (w *adoptWalk) keepEntries(path string, entry fs.DirEntry) error {
	for w.index.head != nil && comparePaths(string(w.index.head.Path), path) < 0 {
		if err := w.discardEntry(w.index.advance()); err != nil {
			return err
		}
	}
	for w.index.head != nil && isInsideRoots(string(w.index.head.Path), []string{path}) {
		w.index.add(w.index.advance())
	}
	if entry != nil && entry.IsDir() {
		return fs.SkipDir
	}
	return nil
}

func (f *adoptedFile) matches(info fs.FileInfo) bool {
	return f.Size == info.Size() && f.ModifiedUnixNano == info.ModTime().UnixNano()
}

// adoptFile hashes and links a new or changed file.
func (w *adoptWalk) adoptFile(file *adoptedFile) error {
	return w.hashFile(file, func(id content.ID, treePath string) error {
		file.ID, w.isChanged = id, true
		w.index.add(file)
		return w.link(file, treePath)
	})
}

// hashFile passes the ID of file, and the temporary file of its tree if it has one, to onHashed.
// A file that cannot be read now, or has no space, is tried at the next walk.
func (w *adoptWalk) hashFile(file *adoptedFile, onHashed func(id content.ID, treePath string) error) error {
	treeBytes := computeTreeBytes(file.Size)
	if !w.reserveSpace(file, treeBytes) {
		return nil
	}
	defer w.store.home.space.reservedBytes.Add(-treeBytes)
	source, err := w.store.fileSystem.Open(string(file.Path))
	if err != nil {
		w.counts.SkippedCount++
		return nil
	}
	defer func() { _ = source.Close() }() // Read-only.
	data := &observedReader{source: io.NewSectionReader(source, 0, file.Size), observer: contextWriter{w.ctx}}
	var id content.ID
	var treePath string
	if file.Size > maxTreelessSize {
		treePath = newTemporaryPath()
		defer func() { _ = w.store.home.Remove(treePath) }() // Absent after the rename.
		writes := w.store.home.NewWriter()
		id, err = writeTree(writes, treePath, data, file.Size)
		writes.Close()
	} else {
		id, err = content.BuildTree(&treeComparer{}, data, file.Size)
	}
	if info, statErr := source.Stat(); err != nil || statErr != nil || !file.matches(info) {
		w.counts.SkippedCount++
		return w.ctx.Err()
	}
	w.counts.HashedCount++
	return onHashed(id, treePath)
}

// contextWriter fails every write once its context has ended.
type contextWriter struct{ ctx context.Context }

func (w contextWriter) Write(data []byte) (int, error) { return len(data), w.ctx.Err() }

// link gives file its object name, if that is free or leads into a removed directory.
// Neither the link nor the tree is synced: the
// next walk restores a lost link, and [Store.Check] a lost tree.
func (w *adoptWalk) link(file *adoptedFile, treePath string) error {
	s, id := w.store, file.ID
	if _, info, err := search(s.Disks, objectsName, id, (*disk).Stat); err == nil && !w.isLinkedOutsideRoots(id) {
		return w.recordRestoredLink(file, info)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if target, _ := s.directory.ReadLink(formatPath(quarantineName, id)); target == string(file.Path) {
		return nil // Its bytes changed, although its size and time did not.
	}
	if isExpired, err := w.hooks.IsExpired(id); isExpired || err != nil {
		return err
	}
	if treePath == "" && HasStoredTree(file.Size) && s.IsTreeAbsent(id) { // It was deleted with the link to a duplicate.
		return w.hashFile(file, func(actualID content.ID, treePath string) error {
			if actualID != id {
				return nil // Its bytes changed, although its size and time did not.
			}
			return w.link(file, treePath)
		})
	}
	if treePath == "" && !w.reserveSpace(file, 0) {
		return nil
	}
	if err := s.installLink(file, treePath); err != nil {
		return fmt.Errorf("link %s: %w", file.Path, markFull(err))
	}
	w.recordUsedSpace(file, treePath != "")
	w.hooks.OnLink(id)
	return nil
}

func (s *Store) installLink(file *adoptedFile, treePath string) error {
	id, path := file.ID, formatPath(objectsName, file.ID)
	s.prefixLocks[id[0]].Lock()
	defer s.prefixLocks[id[0]].Unlock()
	if target, _ := s.directory.ReadLink(formatPath(objectsName, id)); target != "" { // After an error, the next walk replaces it.
		defer s.openFiles.remove(id)
		if err := s.home.Remove(path); err != nil {
			return err
		}
	}
	if treePath != "" {
		if err := s.home.replace(id, treePath, formatPath(treesName, id), content.TreeSize(file.Size)); err != nil {
			return err
		}
	}
	if err := s.directory.Link(string(file.Path), path); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil // A copy arrived meanwhile.
}

// discardEntry withdraws an indexed file that the walk did not find unchanged, unless it may be in a missing directory.
func (w *adoptWalk) discardEntry(file *adoptedFile) error {
	if isInsideRoots(string(file.Path), w.missingRoots) && !isInsideRoots(string(file.Path), w.roots) {
		w.index.add(file)
		return nil
	}
	return w.withdraw(file)
}

// withdraw removes the links to a file that changed or disappeared.
func (w *adoptWalk) withdraw(file *adoptedFile) error {
	w.isChanged = true
	freed := w.measureFreedReserve(file.ID)
	wasLinked, err := w.store.removeLinks(file)
	if !wasLinked {
		return err
	}
	if err == nil && freed.linkCount > 0 {
		w.recordFreedReserve(file, freed)
	}
	w.counts.WithdrawnCount++
	return errors.Join(err, w.hooks.OnUnlink(file.ID))
}

func (s *Store) removeLinks(file *adoptedFile) (wasLinked bool, err error) {
	id := file.ID
	s.prefixLocks[id[0]].Lock()
	defer s.prefixLocks[id[0]].Unlock()
	for _, kind := range []string{quarantineName, objectsName} {
		target, readErr := s.directory.ReadLink(formatPath(kind, id))
		err = errors.Join(err, readErr)
		if target == string(file.Path) {
			wasLinked = kind == objectsName
			err = errors.Join(err, s.home.unlink(kind, id))
		}
	}
	if wasLinked {
		err = errors.Join(err, s.home.unlink(treesName, id))
	}
	return wasLinked, err
}
