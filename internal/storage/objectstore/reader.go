package objectstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
)

// smallBufferPool holds buffers for a whole object that has no stored tree.
var smallBufferPool = sync.Pool{New: func() any { return new([maxTreelessSize]byte) }}

// Reader reads one stored object and its tree, without verifying them. It is safe for
// concurrent use, and stays readable after the object is removed or replaced.
type Reader struct {
	store  *Store
	object content.Object
	file   *sharedFile
	// wasOpen means that file was read recently.
	wasOpen bool
	// isAdopted means that [Reader.IsInside] has found file in an adopted tree.
	isAdopted atomic.Bool

	treeMutex sync.Mutex
	tree      io.ReaderAt // Nil until first use.
	isClosed  bool
}

// Open opens an object. The error wraps [ErrNotFound] if there is no file of that ID and size.
func (s *Store) Open(object content.Object) (*Reader, error) {
	file := s.acquireOpenFile(object.ID)
	wasOpen := file != nil
	if !wasOpen {
		var err error
		file, err = s.openSharedFile(object.ID)
		if err != nil {
			return nil, err
		}
	}
	if _, isUnmovable := s.unmovable.Load(object.ID); isUnmovable || file.info.Size() != object.Size {
		_ = file.Close() // Read-only.
		return nil, fmt.Errorf("open object %s: no intact file of size=%d: %w", object.ID, object.Size, ErrNotFound)
	}
	return &Reader{store: s, object: object, file: file, wasOpen: wasOpen}, nil
}

func (s *Store) openObject(id content.ID, only *disk) (*disk, backend.File, fs.FileInfo, error) {
	d, file, err := search(s.Disks, objectsName, id, func(d *disk, name string) (backend.File, error) {
		if only != nil && d != only {
			return nil, fs.ErrNotExist
		}
		return d.Open(name)
	})
	if err == nil {
		var info fs.FileInfo
		info, err = file.Stat()
		if err == nil && info.Mode().IsRegular() {
			return d, file, info, nil
		} else if err == nil {
			err = fmt.Errorf("mode=%s is not that of a regular file", info.Mode())
		}
		_ = file.Close() // Read-only.
	}
	return d, nil, nil, fmt.Errorf("open object %s: %w", id, d.classifyReadError(err))
}

// ReadAt implements [io.ReaderAt].
func (r *Reader) ReadAt(buffer []byte, offset int64) (int, error) {
	return r.file.ReadAt(buffer, offset)
}

// File returns the descriptor, for sendfile. It is nil under a test's [backend.FileSystem].
func (r *Reader) File() *os.File {
	return backend.GetOSFile(r.file.File)
}

// GetDiskPath returns the directory of the disk that r reads.
func GetDiskPath(r *Reader) string { return r.file.disk.directory }

// IsWrittenAfterTree reports whether the file of r may have been written since the store hashed it. The store writes an object's tree last.
func IsWrittenAfterTree(r *Reader) bool {
	data, dataErr := r.file.Stat()
	tree, treeErr := r.file.disk.Stat(formatPath(treesName, r.object.ID))
	return dataErr != nil || treeErr != nil || data.ModTime().After(tree.ModTime())
}

// Tree returns the object's outboard tree. The first read opens its file or, for a small object,
// computes it; that read fails with [content.ErrMismatch] if the object's bytes are damaged.
func (r *Reader) Tree() io.ReaderAt { return (*treeReader)(r) }

// CachedTree is [Reader.Tree], but may return the tree that an earlier reader computed from the same
// unmodified file. It then does not detect damage.
func (r *Reader) CachedTree() io.ReaderAt {
	if tree := r.file.computedTree.Load(); tree != nil {
		return *tree
	}
	return r.Tree()
}

// Close releases the object's descriptors.
func (r *Reader) Close() error {
	r.treeMutex.Lock()
	defer r.treeMutex.Unlock()
	if r.isClosed {
		return fs.ErrClosed
	}
	r.isClosed = true
	if treeFile, ok := r.tree.(io.Closer); ok {
		return errors.Join(treeFile.Close(), r.file.Close())
	}
	return r.file.Close()
}

type treeReader Reader

func (r *treeReader) ReadAt(buffer []byte, offset int64) (int, error) {
	tree, err := r.load()
	if err != nil {
		return 0, fmt.Errorf("load tree of %s: %w", r.object.ID, err)
	}
	return tree.ReadAt(buffer, offset)
}

func (r *treeReader) load() (tree io.ReaderAt, err error) {
	r.treeMutex.Lock()
	defer r.treeMutex.Unlock()
	switch {
	case r.isClosed:
		return nil, fs.ErrClosed
	case r.tree != nil:
		return r.tree, nil
	case r.object.Size > maxTreelessSize:
		tree, err = r.file.disk.Open(formatPath(treesName, r.object.ID))
		if errors.Is(err, fs.ErrNotExist) { // The object may have moved since it was opened.
			_, tree, err = search(r.store.Disks, treesName, r.object.ID, (*disk).Open)
		}
	default:
		tree, err = r.compute()
	}
	if err == nil {
		r.tree = tree
	}
	return tree, err
}

func (r *treeReader) compute() (io.ReaderAt, error) {
	buffer := smallBufferPool.Get().(*[maxTreelessSize]byte)
	defer smallBufferPool.Put(buffer)
	data := buffer[:r.object.Size]
	if byteCount, err := r.file.ReadAt(data, 0); byteCount < len(data) {
		return nil, err
	}
	tree, id := content.ComputeTree(data)
	if id != r.object.ID {
		return nil, content.ErrMismatch
	}
	computed := io.ReaderAt(bytes.NewReader(tree))
	r.file.computedTree.Store(&computed)
	return computed, nil
}
