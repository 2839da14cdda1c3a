package objectstore

import (
	"io"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/descriptors"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
)

// maxOpenFileSize bounds the disk space that a cached descriptor retains if another program deletes its file.
const maxOpenFileSize = 1 << 20

// maxOpenFileCount bounds the descriptors that stay open between reads.
var maxOpenFileCount = descriptors.GetBudget().CachedObjectCount

// sharedFile is an object's descriptor, with one reference for each [Reader] and one for [openFileCache].
type sharedFile struct {
	backend.File
	disk           *disk
	info           fs.FileInfo
	referenceCount atomic.Int64
	// computedTree is the last tree that a reader has computed from the file, or nil.
	computedTree atomic.Pointer[io.ReaderAt]
}

func newSharedFile(d *disk, file backend.File, info fs.FileInfo) *sharedFile {
	shared := &sharedFile{File: file, disk: d, info: info}
	shared.referenceCount.Store(1)
	return shared
}

// Close releases one reference. The last one closes the descriptor.
func (f *sharedFile) Close() error {
	if f.referenceCount.Add(-1) > 0 {
		return nil
	}
	return f.File.Close()
}

// openFileCache keeps the most recently read small objects open. It does no I/O while it holds its mutex.
type openFileCache struct {
	mutex sync.Mutex
	files *simplelru.LRU[content.ID, *sharedFile]
}

func newOpenFileCache() *openFileCache {
	files, _ := simplelru.NewLRU[content.ID, *sharedFile](maxOpenFileCount, nil) // It fails only for a size below 1.
	return &openFileCache{files: files}
}

// acquire returns a new reference to the file of id, or nil.
func (c *openFileCache) acquire(id content.ID) *sharedFile {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	file, ok := c.files.Get(id)
	if ok {
		file.referenceCount.Add(1)
	}
	return file
}

func (c *openFileCache) add(id content.ID, file *sharedFile) {
	file.referenceCount.Add(1)
	c.mutex.Lock()
	evicted, isReplaced := c.files.Peek(id)
	if !isReplaced && c.files.Len() == maxOpenFileCount {
		_, evicted, _ = c.files.RemoveOldest()
	}
	c.files.Add(id, file)
	c.mutex.Unlock()
	if evicted != nil {
		_ = evicted.Close() // Read-only.
	}
}

func (c *openFileCache) remove(id content.ID) {
	c.mutex.Lock()
	file, ok := c.files.Peek(id)
	c.files.Remove(id)
	c.mutex.Unlock()
	if ok {
		_ = file.Close() // Read-only.
	}
}

// removeAll releases the descriptors, which would keep a disk from being unmounted.
func (c *openFileCache) removeAll() {
	c.mutex.Lock()
	ids := c.files.Keys()
	c.mutex.Unlock()
	for _, id := range ids {
		c.remove(id)
	}
}

// acquireOpenFile returns the cached descriptor of id if its path still names that file, unmodified.
// Otherwise it returns nil. So a deletion or replacement by any program takes effect at once.
func (s *Store) acquireOpenFile(id content.ID) *sharedFile {
	file := s.openFiles.acquire(id)
	if file == nil {
		return nil
	}
	current, err := file.disk.Stat(formatPath(objectsName, id))
	if err == nil && os.SameFile(current, file.info) && isUnchanged(current, file.info) && current.Mode() == file.info.Mode() {
		return file
	}
	s.openFiles.remove(id)
	_ = file.Close() // Read-only.
	return nil
}

// openSharedFile opens the file of id, and caches the descriptor of a small one on the real disk.
func (s *Store) openSharedFile(id content.ID) (*sharedFile, error) {
	d, file, info, err := s.openObject(id, nil)
	if err != nil {
		return nil, err
	}
	shared := newSharedFile(d, file, info)
	if backend.GetOSFile(file) != nil && info.Size() <= maxOpenFileSize {
		s.openFiles.add(id, shared)
	}
	return shared, nil
}
