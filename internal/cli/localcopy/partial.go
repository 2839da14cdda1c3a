package localcopy

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/source"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// An incomplete download has the name partialPrefix + HEX + partialSuffix.
	partialPrefix = source.PartialPrefix
	partialSuffix = source.PartialSuffix
	// createFlags has O_NONBLOCK, which means nothing for a regular file, and saves package os four calls of fcntl.
	createFlags = os.O_RDWR | os.O_CREATE | os.O_EXCL | syscall.O_NONBLOCK
	// The kernel is told to write each writebackBytes to the disk, so that the final sync is short.
	writebackBytes = 8 << 20
)

// errPartialLost means that another process has renamed or removed the partial file.
var errPartialLost = errors.New("the partial download has disappeared")

// extent is a range of bytes, without end.
type extent struct{ start, end int64 }

// partialFile is the file that a download writes before it has its final name. Every write puts verified bytes
// at their own offset, and none is ever cut off, so two processes that share the file do not damage it.
type partialFile struct {
	directory *os.Root
	finalName string
	selection client.Range
	lock      *lockFile
	observer  Observer
	// rename gives the complete file its final name.
	rename func(privateName string) error
	// maxResumedCount bounds the bytes of an earlier run that are kept.
	maxResumedCount int64
	// isPrivate selects a name that no other process uses, and that no later run continues.
	isPrivate bool

	// sharedName is the name that a later run continues. name equals it unless isPrivate is set.
	sharedName, name string
	file             *os.File
	id               client.Hash
	// The complete file has length bytes. The first resumedCount are from an earlier run.
	length, resumedCount int64

	mutex sync.Mutex
	// offset is the end of the bytes that have no hole before them. laterExtents, sorted, are the other written ones.
	offset        int64
	laterExtents  []extent
	reportedCount int64
}

func newPartialFile(directory *os.Root, finalName string, selection client.Range, lock *lockFile, observer Observer) *partialFile {
	partial := &partialFile{directory: directory, finalName: finalName, selection: selection, lock: lock, observer: observer}
	partial.rename = func(privateName string) error { return directory.Rename(privateName, finalName) }
	if selection == (client.Range{}) {
		partial.maxResumedCount = math.MaxInt64
	}
	return partial
}

func newReservedNameError(name string) error {
	return fmt.Errorf("name=%q is reserved for incomplete downloads", name)
}

func generatePrivateName() string { return partialPrefix + rand.Text() + partialSuffix }

// convertNotExist turns the error for a partial name that no longer exists into errPartialLost.
func convertNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return errPartialLost
	}
	return err
}

// formatPartialPrefix returns the start of the partial names of every version of finalName. All results have one length.
func formatPartialPrefix(selection client.Range, finalName string) string {
	key := fmt.Appendf(nil, "%d %d %s", selection.Offset, selection.Length, finalName)
	return partialPrefix + signing.HashBytes("partial-name/2", key).String()[:32]
}

func formatPartialName(id client.Hash, selection client.Range, finalName string) string {
	return formatPartialPrefix(selection, finalName) + id.String()[:32] + partialSuffix
}

// open opens the partial file of this version and returns the number of bytes to keep.
func (p *partialFile) open(file client.File) (_ int64, err error) {
	p.abandon()
	p.observer.AddDone(0, -p.reportedCount)
	p.id, p.offset, p.resumedCount, p.reportedCount, p.laterExtents = file.BLAKE3, 0, 0, 0, nil
	if _, p.length, err = p.selection.Clamp(file.Size); err != nil {
		return 0, err
	}
	p.sharedName = formatPartialName(file.BLAKE3, p.selection, p.finalName)
	p.name = p.sharedName
	if p.isPrivate {
		p.name = derivePrivateName(p.sharedName)
	}
	p.file, err = p.directory.OpenFile(p.name, createFlags, 0o666)
	if !errors.Is(err, fs.ErrExist) {
		return 0, err
	}
	info, err := p.directory.Lstat(p.name)
	if err != nil {
		return 0, convertNotExist(err)
	}
	if !info.Mode().IsRegular() {
		return 0, fmt.Errorf("partial download %q is not a regular file; remove it", p.name)
	}
	p.file, err = p.directory.OpenFile(p.name, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrPermission) && !p.isPrivate { // It belongs to another user.
		p.isPrivate = true
		return p.open(file)
	}
	if err == nil {
		p.resumedCount = min(countResumedBytes(p.lock, file, info.Size()), p.maxResumedCount)
		p.offset, p.reportedCount = p.resumedCount, p.resumedCount
		p.observer.AddDone(0, p.offset)
	}
	return p.offset, convertNotExist(err)
}

// countResumedBytes always leaves one byte to read, so that a holder confirms that the path is current.
func countResumedBytes(lock *lockFile, file client.File, partialSize int64) int64 {
	return max(0, min(lock.limitPrefix(file.BLAKE3, partialSize), file.Size-1))
}

func (p *partialFile) Write(data []byte) (int, error) { return p.WriteAt(data, p.offset) }

// WriteAt is safe for concurrent use.
func (p *partialFile) WriteAt(data []byte, offset int64) (int, error) {
	count, err := p.file.WriteAt(data, offset)
	p.observer.AddDone(0, int64(count))
	p.mutex.Lock()
	index, _ := slices.BinarySearchFunc(p.laterExtents, offset, func(written extent, start int64) int { return cmp.Compare(written.start, start) })
	p.laterExtents = slices.Insert(p.laterExtents, index, extent{offset, offset + int64(count)})
	previousOffset, hadHoles := p.offset, len(p.laterExtents) > 1
	for len(p.laterExtents) > 0 && p.laterExtents[0].start <= p.offset {
		p.offset, p.laterExtents = max(p.offset, p.laterExtents[0].end), p.laterExtents[1:]
	}
	p.reportedCount += int64(count)
	start, end := previousOffset/writebackBytes*writebackBytes, p.offset/writebackBytes*writebackBytes
	if hadHoles || len(p.laterExtents) > 0 || end > start {
		p.lock.recordPrefix(p.id, p.offset)
	}
	p.mutex.Unlock()
	if end > start {
		startWriteback(p.file, start, end-start)
	}
	return count, err
}

// commit gives the file its final name. A process that shares the file may have done so already, and
// the partial name may then belong to a third one's incomplete download. So commit first moves that
// name to one that no other process uses, and checks which file it has moved.
func (p *partialFile) commit(modified time.Time) error {
	if p.offset != p.length {
		return fmt.Errorf("the download has byteCount=%d of length=%d", p.offset, p.length)
	}
	p.lock.clearPrefix()
	written, err := p.file.Stat()
	if err == nil && written.Size() != p.length {
		err = p.file.Truncate(p.length)
	}
	if err == nil {
		err = durable.SyncIfSupported(p.file)
	}
	err = errors.Join(err, p.file.Close())
	p.file = nil
	if err != nil {
		_ = p.directory.Remove(p.name) // err already reports the failure.
		return err
	}
	privateName := derivePrivateName(p.sharedName)
	if err := p.directory.Rename(p.name, privateName); err != nil {
		return convertNotExist(err)
	}
	// Some network file systems change a file's identity when it is renamed.
	if named, err := p.directory.Lstat(privateName); err == nil && !p.isPrivate && !os.SameFile(named, written) {
		_ = p.directory.Remove(privateName) // Its writer starts again.
		return errPartialLost
	}
	_ = p.directory.Chtimes(privateName, time.Time{}, clampFileTime(modified)) // A shared file system may allow it only to the mount's owner.
	if err := p.rename(privateName); err != nil {
		return p.rollBackCommit(privateName, err)
	}
	return nil
}

// clampFileTime limits modified to the years 1677 to 2262. Chtimes converts it to nanoseconds in an int64.
func clampFileTime(modified time.Time) time.Time {
	const maxUnixSeconds = math.MaxInt64 / int64(time.Second)
	return time.Unix(min(max(modified.Unix(), -maxUnixSeconds), maxUnixSeconds), 0)
}

// rollBackCommit classifies renameErr, with which privateName did not receive its final name. It keeps
// the file only if a later run can complete it.
func (p *partialFile) rollBackCommit(privateName string, renameErr error) error {
	if _, err := p.directory.Lstat(privateName); errors.Is(err, fs.ErrNotExist) {
		return convertNotExist(renameErr)
	}
	err := convertNameError(renameErr)
	if p.isPrivate || errors.Is(err, errInvalidName) {
		_ = p.directory.Remove(privateName) // err already reports the failure.
	} else {
		_ = p.directory.Rename(privateName, p.name)
	}
	return err
}

// abandon closes the partial file, and removes it unless a later run can continue it.
func (p *partialFile) abandon() {
	if p.file == nil {
		return
	}
	isUseless := p.offset == 0 || p.isPrivate || p.selection != (client.Range{})
	if info, err := p.file.Stat(); isUseless || (err == nil && info.Size() == p.offset) {
		p.lock.clearPrefix()
	} else {
		p.lock.recordPrefix(p.id, p.offset)
	}
	_ = p.file.Close() // A later run verifies whatever was written.
	if isUseless {
		_ = p.directory.Remove(p.name)
	}
	p.file = nil
}
