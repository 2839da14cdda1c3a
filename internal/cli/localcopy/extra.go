package localcopy

import (
	"context"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
)

// walkLocal calls visit for each local file and directory, parents first, and again for each
// unreadable directory, with its error. It follows no symbolic link.
func (t Tree) walkLocal(ctx context.Context, visit func(path string, isDirectory bool, err error) error) error {
	return fs.WalkDir(t.Local.FS(), ".", func(path string, entry fs.DirEntry, err error) error {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		return visit(path, err == nil && entry.IsDir(), err)
	})
}

// DeleteExtra deletes the local files that the archive lacks, and then every empty directory. It keeps
// only the partial downloads that [Tree.Download] would continue. It deletes nothing unless the listing
// is complete, and holds every path in memory.
func (t Tree) DeleteExtra(ctx context.Context) (deletedCount int64, err error) {
	expectedIDs := map[string]client.Hash{}
	for file, err := range t.Files {
		if err != nil {
			return 0, err
		}
		expectedIDs[t.trimDirectory(file.Path)] = file.BLAKE3
	}
	listPartialPaths := sync.OnceValue(func() map[string]bool {
		partialPaths := map[string]bool{}
		for name, id := range expectedIDs {
			parent, finalName := path.Split(name)
			partialPaths[parent+formatPartialName(id, client.Range{}, finalName)] = true
		}
		return partialPaths
	})
	var directories []string
	err = t.walkLocal(ctx, func(name string, isDirectory bool, err error) error {
		if isDirectory && name != "." {
			directories = append(directories, name)
		}
		if _, isExpected := expectedIDs[name]; err != nil || isDirectory || isExpected || isPartialName(path.Base(name)) && listPartialPaths()[name] {
			return err
		}
		err = t.Local.Remove(name)
		if err == nil {
			deletedCount++
		}
		return err
	})
	if err != nil {
		return deletedCount, fmt.Errorf("delete files that the archive lacks: %w", err)
	}
	for _, name := range slices.Backward(directories) {
		_ = t.Local.Remove(name) // It fails for a directory that is not empty.
	}
	return deletedCount, nil
}
