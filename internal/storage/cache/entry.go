package cache

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

const (
	// diskBlockSize is the allocation unit that the size limit assumes.
	diskBlockSize = 4096
	// entryMemoryBytes is charged for an entry's checksums and its part of the index.
	entryMemoryBytes = 1536
	// fileSuffix marks the only files that this package deletes.
	fileSuffix = ".mirrormesh-piece"
)

// entry is one piece. Its file holds the proof and then the bytes. A file is written once and never
// reused, because a socket may still refer to its pages after sendfile has returned.
type entry struct {
	pieceKey
	objectSize  int64
	proofLength int64
	costBytes   int64
	path        string

	// A checksum is written before the progress that covers it is published.
	proofChecksum  uint64
	groupChecksums []uint64
	progress       atomic.Pointer[progress]
	// checkedAt is when all checksums last matched, in nanoseconds since Cache.startedAt.
	checkedAt atomic.Int64

	// Cache.mutex guards the remaining fields.
	cancelFetch context.CancelFunc
	frequency   frequency
	pinCount    int
	queueIndex  int
	isRemoved   bool
}

// progress is an immutable state of a fetch.
type progress struct {
	// byteCount is the length of the whole groups that are in the file, after the proof.
	byteCount int64
	err       error
	// superseded is closed when there is a later state.
	superseded chan struct{}
}

func (c *Cache) newEntryLocked(key pieceKey, objectSize int64) *entry {
	c.fileCount++
	created := &entry{
		pieceKey:       key,
		objectSize:     objectSize,
		path:           filepath.Join(c.config.Directory, fmt.Sprintf("%s-%d%s", c.filePrefix, c.fileCount, fileSuffix)),
		groupChecksums: make([]uint64, content.GroupCount(key.piece.Length)),
	}
	if c.config.HasProofs {
		created.proofLength = int64(content.ProofSize(objectSize, key.piece))
	}
	blockCount := (created.proofLength + key.piece.Length + diskBlockSize - 1) / diskBlockSize
	created.costBytes = blockCount*diskBlockSize + entryMemoryBytes
	created.progress.Store(&progress{superseded: make(chan struct{})})
	created.checkedAt.Store(int64(time.Since(c.startedAt)))
	return created
}

func (e *entry) publishProgress(byteCount int64, err error) {
	previous := e.progress.Swap(&progress{byteCount: byteCount, err: err, superseded: make(chan struct{})})
	close(previous.superseded)
}

func (e *entry) isComplete() bool { return e.progress.Load().byteCount == e.piece.Length }

// findFileOffset converts an offset in the object.
func (e *entry) findFileOffset(offset int64) int64 { return e.proofLength + offset - e.piece.Offset }

func (e *entry) createFile() (*os.File, error) {
	const flags = os.O_WRONLY | os.O_CREATE | os.O_EXCL
	file, err := os.OpenFile(e.path, flags, 0o600)
	if errors.Is(err, fs.ErrNotExist) {
		_ = os.Mkdir(filepath.Dir(e.path), 0o700) // The second OpenFile reports a failure.
		return os.OpenFile(e.path, flags, 0o600)
	}
	return file, err
}

// deleteFiles frees the space of removed entries. Truncation does so while a slow reader still has
// the file open. A file that cannot be deleted is left to the next process.
func deleteFiles(removed []*entry) {
	for _, current := range removed {
		_ = os.Truncate(current.path, 0)
		_ = os.Remove(current.path)
	}
}

func deleteLeftoverFiles(directory string) {
	files, _ := os.ReadDir(directory) // It need not exist.
	for _, file := range files {
		if strings.HasSuffix(file.Name(), fileSuffix) {
			_ = os.Remove(filepath.Join(directory, file.Name())) // A process that still uses it fetches it again.
		}
	}
}
