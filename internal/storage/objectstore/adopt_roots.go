package objectstore

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

const (
	// adoptedRootsName is the record of the directories that were last walked to their end.
	adoptedRootsName = "adopted.roots"
	// unfinishedRoots is that record during the first walk of another list. It encodes no list of directories.
	unfinishedRoots = "\x00"
	// maxLinkCount ends the resolution of a cycle of links.
	maxLinkCount = 40
)

func encodeRoots(directories []string) []byte { return []byte(strings.Join(directories, "\x00")) }

// HasAdopted reports whether exactly these directories were last walked, and to their end.
func (s *Store) HasAdopted(directories []string) bool {
	saved, _ := s.LoadRecord(adoptedRootsName) // No record is the empty list.
	return bytes.Equal(saved, encodeRoots(directories))
}

// resolveRoots returns absolute paths in walk order, without those that lie inside another.
// It omits each directory that it cannot resolve, and the error names those.
func resolveRoots(directories []string) (outermost []string, unresolvedErr error) {
	var roots []string
	for _, directory := range directories {
		root, err := filepath.Abs(directory)
		if err == nil {
			root, err = filepath.EvalSymlinks(root)
		}
		if err == nil {
			roots = append(roots, root)
		}
		unresolvedErr = errors.Join(unresolvedErr, err)
	}
	slices.SortFunc(roots, comparePaths)
	for _, root := range roots {
		if !isInsideRoots(root, outermost) {
			outermost = append(outermost, root)
		}
	}
	return outermost, unresolvedErr
}

// locateMissingRoots returns the directories that cannot be resolved, with the links that remain in their paths followed.
func locateMissingRoots(directories []string) (missingRoots []string) {
	for _, directory := range directories {
		root, err := filepath.Abs(directory)
		if _, resolveErr := filepath.EvalSymlinks(root); err == nil && resolveErr != nil {
			missingRoots = append(missingRoots, resolveExistingLinks(root, new(maxLinkCount)))
		}
	}
	return missingRoots
}

// resolveExistingLinks is [filepath.EvalSymlinks] for an absolute path that need not exist.
func resolveExistingLinks(path string, remainingLinkCount *int) string {
	parent := filepath.Dir(path)
	if parent == path {
		return path
	}
	parent = resolveExistingLinks(parent, remainingLinkCount)
	path = filepath.Join(parent, filepath.Base(path))
	target, err := os.Readlink(path)
	if err != nil || *remainingLinkCount == 0 {
		return path
	}
	*remainingLinkCount--
	if !filepath.IsAbs(target) {
		target = filepath.Join(parent, target)
	}
	return resolveExistingLinks(filepath.Clean(target), remainingLinkCount)
}

func isInsideRoots(path string, roots []string) bool {
	return slices.ContainsFunc(roots, func(root string) bool {
		return strings.HasPrefix(path+separator, strings.TrimSuffix(root, separator)+separator)
	})
}

// isOutsideRoots takes a result of [backend.Directory.ReadLink].
func (w *adoptWalk) isOutsideRoots(target string) bool {
	return target != "" && !isInsideRoots(target, w.roots) && !isInsideRoots(target, w.missingRoots)
}

// isLinkedOutsideRoots reports whether withdrawOutsideRoots will remove the link of id.
func (w *adoptWalk) isLinkedOutsideRoots(id content.ID) bool {
	if !w.isNewList {
		return false
	}
	target, _ := w.store.directory.ReadLink(formatPath(objectsName, id)) // After an error, the next walk links the file.
	return w.isOutsideRoots(target)
}

// withdrawOutsideRoots removes every link to a file outside the walk's roots. The index does not
// name the links of a walk that was killed.
func (w *adoptWalk) withdrawOutsideRoots() error {
	for prefix := range PrefixCount {
		ids, err := w.store.List(byte(prefix))
		err = errors.Join(err, w.ctx.Err())
		if err != nil {
			return err
		}
		for _, id := range ids {
			target, err := w.store.directory.ReadLink(formatPath(objectsName, id))
			if err != nil {
				return err
			}
			if !w.isOutsideRoots(target) {
				continue
			}
			if err := w.withdraw(&adoptedFile{Path: []byte(target), ID: id}); err != nil {
				return err
			}
		}
	}
	return nil
}

// IsOwnCopy reports whether the open file has the object's name itself, and was not reached by a link.
func (r *Reader) IsOwnCopy() bool {
	return r.isSameFile(r.file.disk.Lstat(formatPath(objectsName, r.object.ID)))
}

// IsInside reports whether the open file lies in one of directories. The owner of an adopted
// tree can replace a file in it with a link to any other.
func (r *Reader) IsInside(directories []string) bool {
	path, err := filepath.EvalSymlinks(r.store.directory.FormatPath(formatPath(objectsName, r.object.ID)))
	roots, _ := resolveRoots(directories) // A missing directory contains nothing.
	isInside := err == nil && isInsideRoots(path, roots) && r.isSameFile(r.store.fileSystem.Lstat(path))
	r.isAdopted.Store(isInside)
	return isInside
}

func (r *Reader) isSameFile(named fs.FileInfo, namedErr error) bool {
	opened, openedErr := r.file.Stat()
	return openedErr == nil && namedErr == nil && os.SameFile(opened, named)
}
