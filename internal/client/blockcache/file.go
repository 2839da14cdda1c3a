package blockcache

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/edsrzf/mmap-go"
	"github.com/gofrs/flock"
)

const (
	fileName = "blocks"
	// lockTimeout bounds the wait for a process that was paused while it opened the file.
	lockTimeout, lockRetryDelay = 2 * time.Second, 2 * time.Millisecond
)

var (
	errFault       = errors.New("the disk is full or the file was truncated")
	errInvalidFile = errors.New("the file has an invalid header, owner or mode")
	errOtherSize   = errors.New("the file has another size")
)

// memoryUnits are the units of a ring without a file.
type memoryUnits []byte

func (m memoryUnits) ReadAt(data []byte, offset int64) (int, error) {
	return copy(data, m[offset:]), nil
}
func (m memoryUnits) WriteAt(data []byte, offset int64) (int, error) {
	return copy(m[offset:], data), nil
}

// newMemoryRing uses memory outside the heap, which the system allocates page by page.
func newMemoryRing() *ring {
	memory, err := mmap.MapRegion(nil, memorySizeBytes, mmap.COPY, mmap.ANON, 0)
	if err != nil {
		panic(fmt.Errorf("allocate sizeBytes=%d for the content cache: %w", memorySizeBytes, err)) // As the runtime does without memory.
	}
	unitCount := computeUnitCount(memorySizeBytes)
	r := newRing(memory, unitCount)
	r.units = memoryUnits(memory[computeMetadataBytes(unitCount):])
	runtime.AddCleanup(r, unmapMemory, memory)
	return r
}

func unmapMemory(memory mmap.MMap) { _ = memory.Unmap() } // It fails only for an invalid mapping.

// fileUnits are the units that follow the metadata in a file.
type fileUnits struct {
	file  *os.File
	start int64
}

func (f fileUnits) ReadAt(data []byte, offset int64) (int, error) {
	return f.file.ReadAt(data, f.start+offset)
}

func (f fileUnits) WriteAt(data []byte, offset int64) (int, error) {
	return f.file.WriteAt(data, f.start+offset)
}

// lockDirectory returns the path of this user's file under directory, with a lock on its creation.
// On a network file system it is in the temporary directory, since machines cannot share a mapping.
func lockDirectory(directory string) (path string, unlock func() error, err error) {
	name := fmt.Sprintf("content-1-%d", max(os.Getuid(), 0))
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return "", nil, err
	}
	if isRemote(directory) {
		directory, name = os.TempDir(), "mirrormesh-"+name
	}
	directory = filepath.Join(directory, name)
	if err := os.Mkdir(directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", nil, err
	}
	if info, err := os.Lstat(directory); err != nil || !info.IsDir() || !isPrivate(info) {
		return "", nil, fmt.Errorf("path=%q must be a directory of this user with mode 700", directory)
	}
	ctx, cancel := context.WithTimeout(context.Background(), lockTimeout)
	defer cancel()
	lock := flock.New(filepath.Join(directory, "lock"))
	_, err = lock.TryLockContext(ctx, lockRetryDelay)
	return filepath.Join(directory, fileName), lock.Unlock, err
}

// openFileRing replaces a file that is invalid, or that does not have a sizeBytes other than 0.
func openFileRing(directory string, sizeBytes int64) (*ring, error) {
	path, unlock, err := lockDirectory(directory)
	if err != nil {
		return nil, err
	}
	defer func() { _ = unlock() }() // Its descriptor is closed anyway.
	r, err := mapFile(path, sizeBytes)
	if !errors.Is(err, errOtherSize) && !errors.Is(err, errInvalidFile) && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, io.EOF) {
		return r, err // A lack of descriptors or of address space must not empty the cache.
	}
	if sizeBytes == 0 {
		sizeBytes = max(MinSizeBytes, min(defaultSizeBytes, measureFreeBytes(filepath.Dir(path))/freeSpaceDivisor))
	}
	if err := replaceFile(path, computeUnitCount(sizeBytes)); err != nil {
		return nil, err
	}
	return mapFile(path, sizeBytes)
}

// replaceFile creates an empty file, and makes the users of the previous one switch to it.
func replaceFile(path string, unitCount int64) error {
	if previous, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
		_, _ = previous.WriteAt(binary.NativeEndian.AppendUint32(nil, 1), int64(isReplacedOffset)) // Otherwise they keep it until they end.
		_ = previous.Close()
	}
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.WriteFile(path, binary.NativeEndian.AppendUint64(binary.NativeEndian.AppendUint64(nil, uint64(unitCount)), ^uint64(unitCount)), 0o600); err != nil {
		return err
	}
	return os.Truncate(path, computeMetadataBytes(unitCount))
}

func mapFile(path string, sizeBytes int64) (_ *ring, err error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			_ = file.Close() // Nothing was written.
		}
	}()
	var start [32]byte
	_, readErr := file.ReadAt(start[:], 0)
	info, statErr := file.Stat()
	if err := errors.Join(readErr, statErr); err != nil {
		return nil, err
	}
	unitCount := int64(binary.NativeEndian.Uint64(start[:]))
	isValid := ^uint64(unitCount) == binary.NativeEndian.Uint64(start[8:]) && binary.NativeEndian.Uint32(start[isReplacedOffset:]) == 0 && isPrivate(info)
	if !isValid || unitCount < computeUnitCount(MinSizeBytes) || unitCount > computeUnitCount(MaxSizeBytes) || info.Size() < computeMetadataBytes(unitCount) {
		return nil, errInvalidFile
	}
	if sizeBytes != 0 && unitCount != computeUnitCount(sizeBytes) {
		return nil, errOtherSize
	}
	metadata, err := mmap.MapRegion(file, int(computeMetadataBytes(unitCount)), mmap.RDWR, 0, 0)
	if err != nil {
		return nil, err
	}
	adviseRandomAccess(metadata)
	r := newRing(metadata, unitCount)
	r.units = fileUnits{file, computeMetadataBytes(unitCount)}
	runtime.AddCleanup(r, unmapMemory, metadata)
	return r, nil
}
