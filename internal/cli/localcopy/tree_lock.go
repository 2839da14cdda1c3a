package localcopy

import (
	"context"
	"os"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/selection"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// TreeLock orders the downloads of one directory and selection into one tree. A download selects its epoch
// under the lock, so that it never takes the copy back to an earlier epoch than its predecessor's.
type TreeLock struct {
	// Name is that of the lock file, which the holder must not delete.
	Name  string
	local *os.Root
	file  *lockFile
}

// LockTree waits for other processes that download the same files of directory to the existing localPath.
func LockTree(ctx context.Context, localPath, directory string, selector *selection.Selector, observer Observer) (*TreeLock, error) {
	local, err := os.OpenRoot(localPath)
	if err != nil {
		return nil, err
	}
	lock := &TreeLock{local: local, Name: partialPrefix + signing.HashBytes("tree-lock/1", []byte(directory+"\x00"+selector.String())).String()[:32] + lockSuffix}
	if lock.file, err = acquireLock(ctx, local, lock.Name, observer); err != nil {
		lock.Release()
		return nil, err
	}
	return lock, nil
}

// IsTreeEmpty reports whether the tree is known to have nothing but the lock file.
func (l *TreeLock) IsTreeEmpty() bool {
	directory, err := l.local.Open(".")
	if err != nil {
		return false
	}
	defer func() { _ = directory.Close() }() // It is read-only.
	names, _ := directory.Readdirnames(2)    // An empty directory gives io.EOF.
	return !slices.ContainsFunc(names, func(name string) bool { return name != l.Name })
}

// Release accepts nil.
func (l *TreeLock) Release() {
	if l != nil {
		l.file.release()
		_ = l.local.Close() // Nothing is written through a directory handle.
	}
}
