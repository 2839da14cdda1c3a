package source

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/tempfile"
)

// maxPreferredSize bounds the objects that are kept if not all fit. A second request costs them the most for each byte.
const maxPreferredSize = 1 << 20

// temporarySpace holds downloads in TMPDIR. One half keeps copies until the upload, and the other has files only during their scan.
// It is safe for concurrent use.
type temporarySpace struct {
	halfBytes int64
	transient *semaphore.Weighted
	// keptBytes is the length of the ranges that are reserved in the file that getKept creates.
	keptBytes atomic.Int64
	getKept   func() (tempfile.File, error)
	isCreated atomic.Bool
}

func newTemporarySpace(limitBytes int64) *temporarySpace {
	s := &temporarySpace{halfBytes: limitBytes / 2, transient: semaphore.NewWeighted(limitBytes / 2)}
	s.getKept = sync.OnceValues(func() (tempfile.File, error) {
		file, err := tempfile.Create()
		s.isCreated.Store(err == nil)
		return file, err
	})
	return s
}

// reserveKept returns the offset for a copy of size bytes, of a source that has sourceBytes.
func (s *temporarySpace) reserveKept(size, sourceBytes int64) (offset int64, ok bool) {
	for size > 0 && (size <= maxPreferredSize || sourceBytes <= s.halfBytes) {
		if offset = s.keptBytes.Load(); offset+size > s.halfBytes {
			break
		} else if s.keptBytes.CompareAndSwap(offset, offset+size) {
			return offset, true
		}
	}
	return 0, false
}

func (s *temporarySpace) writeKept(offset int64, contents io.Reader) error {
	file, err := s.getKept()
	if err != nil {
		return explainSpaceError(err)
	}
	return writeDownload(file, offset, contents)
}

// openKept follows a successful writeKept.
func (s *temporarySpace) openKept(offset, size int64) *io.SectionReader {
	file, _ := s.getKept()
	return io.NewSectionReader(file, offset, size)
}

// useTransient waits for size bytes of space, and calls use with a copy of contents.
func (s *temporarySpace) useTransient(ctx context.Context, size int64, contents io.Reader, use func(*io.SectionReader) error) error {
	if err := s.transient.Acquire(ctx, size); err != nil {
		return err
	}
	defer s.transient.Release(size)
	file, err := tempfile.Create()
	if err != nil {
		return explainSpaceError(err)
	}
	if err = writeDownload(file, 0, contents); err == nil {
		err = use(io.NewSectionReader(file, 0, size))
	}
	return errors.Join(err, file.Close())
}

func (s *temporarySpace) close() error {
	if !s.isCreated.Load() {
		return nil
	}
	file, _ := s.getKept()
	return file.Close()
}

func writeDownload(file tempfile.File, offset int64, contents io.Reader) error {
	block, _ := blockPool.Get().(*[blockBytes]byte)
	defer blockPool.Put(block)
	for count := blockBytes; count == blockBytes; offset += blockBytes {
		var err error
		if count, err = readBlock(contents, block); err != nil {
			return err
		}
		if _, err := file.WriteAt(block[:count], offset); err != nil {
			return explainSpaceError(err)
		}
	}
	return nil
}

func explainSpaceError(err error) error {
	return fmt.Errorf("store a download in TMPDIR: %w; set another TMPDIR, or lower --temporary-space", err)
}
