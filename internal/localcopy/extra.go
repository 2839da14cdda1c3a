package localcopy

import (
	"context"
	"fmt"
	"io/fs"
	"path"
)

// walkExtra calls visit for each local file that expectedPaths lacks, and for each unreadable
// directory, with its error. It follows no symbolic link.
func (t Tree) walkExtra(ctx context.Context, expectedPaths map[string]bool, visit func(path string, err error) error) error {
	return fs.WalkDir(t.Local.FS(), ".", func(path string, entry fs.DirEntry, err error) error {
		if ctx.Err() == nil && (err != nil || !entry.IsDir() && !expectedPaths[path]) {
			return visit(path, err)
		}
		return ctx.Err()
	})
}

// DeleteExtra deletes the local files that the archive lacks, except partial downloads, and the
// directories that this empties. It deletes nothing unless the listing is complete, and holds every
// path in memory.
func (t Tree) DeleteExtra(ctx context.Context) (deletedCount int64, err error) {
	expectedPaths := map[string]bool{}
	for file, err := range t.Files {
		if err != nil {
			return 0, err
		}
		expectedPaths[t.trimDirectory(file.Path)] = true
	}
	err = t.walkExtra(ctx, expectedPaths, func(name string, err error) error {
		if err != nil || isPartialName(path.Base(name)) {
			return err
		}
		if err := t.Local.Remove(name); err != nil {
			return err
		}
		deletedCount++
		// Remove fails for the first directory that is not empty.
		for parent := path.Dir(name); parent != "." && t.Local.Remove(parent) == nil; {
			parent = path.Dir(parent)
		}
		return nil
	})
	if err != nil {
		return deletedCount, fmt.Errorf("delete files that the archive lacks: %w", err)
	}
	return deletedCount, nil
}
