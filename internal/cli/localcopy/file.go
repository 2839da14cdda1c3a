// Package localcopy writes files of an archive to the local disk, and compares local files with it.
//
// Invariants: a file receives its final name only when every byte is verified and synced; no archive
// path or symbolic link makes a write reach another path; nothing is deleted until every file is
// downloaded; and an unpublished private key is never replaced or deleted.
package localcopy

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"syscall"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/source"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// An incomplete download has the name partialPrefix + HEX + partialSuffix.
const (
	partialPrefix = source.PartialPrefix
	partialSuffix = source.PartialSuffix
)

// maxPartialLossCount bounds the repetitions of a download whose partial file other runs remove.
const maxPartialLossCount = 8

// errPartialLost means that another process has renamed or removed the partial file.
var errPartialLost = errors.New("the partial download has disappeared")

// ReadFunc is [client.Client.Read] or [client.Client.ReadFile], bound to one file.
type ReadFunc func(ctx context.Context, options client.ReadOptions, output io.Writer) (client.ReadResult, error)

// Observer receives the progress of a download. Its methods are called concurrently.
type Observer interface {
	// AddTotal announces work to do, and AddDone work that is complete. Either count may be negative.
	AddTotal(fileCount, byteCount int64)
	AddDone(fileCount, byteCount int64)
}

// partialFile is the file that a download writes before it has its final name. Every write puts
// verified bytes at their own offset, so two processes that share the file do not damage it.
type partialFile struct {
	directory *os.Root
	finalName string
	selection client.Range
	canResume bool
	// isPrivate selects a name that no other process uses, and that no later run continues.
	isPrivate bool
	observer  Observer
	syncer    *syncBatcher

	// sharedName is the name that a later run continues. name equals it unless isPrivate is set.
	sharedName, name string
	file             *os.File
	// offset is that of the next write. The first resumedCount bytes are from an earlier run.
	offset, resumedCount int64
}

// SaveFile downloads one file to name in directory, which it replaces. It continues an interrupted
// download of the same bytes, unless options selects a range, and removes those of other versions.
func SaveFile(ctx context.Context, read ReadFunc, options client.ReadOptions, directory *os.Root, name string, observer Observer) (client.ReadResult, error) {
	result, err := saveFile(ctx, read, options, directory, name, observer, nil)
	if err == nil {
		removeOtherVersions(directory, formatPartialName(result.File.BLAKE3, options.Range, name))
	}
	return result, err
}

func saveFile(ctx context.Context, read ReadFunc, options client.ReadOptions, directory *os.Root, name string, observer Observer, syncer *syncBatcher) (client.ReadResult, error) {
	if source.IsPartialName(name) {
		return client.ReadResult{}, newReservedNameError(name)
	}
	partial := &partialFile{directory: directory, finalName: name, selection: options.Range, canResume: options.Range == client.Range{}, observer: observer, syncer: syncer}
	defer partial.abandon()
	prepare := options.Prepare
	options.Prepare = func(file client.File) (int64, error) {
		if prepare != nil {
			if _, err := prepare(file); err != nil {
				return 0, err
			}
		}
		return partial.open(file)
	}
	result, err := partial.download(ctx, read, options)
	for retryCount := 0; errors.Is(err, errPartialLost) && retryCount < maxPartialLossCount; retryCount++ {
		if state, _ := CompareFile(directory, name, result.File); state == Equal && options.Range == (client.Range{}) {
			return result, nil
		}
		partial.isPrivate = true
		result, err = partial.download(ctx, read, options)
	}
	return result, err
}

func (p *partialFile) download(ctx context.Context, read ReadFunc, options client.ReadOptions) (client.ReadResult, error) {
	result, err := read(ctx, options, p)
	if err == nil && p.resumedCount > 0 {
		var isIntact bool
		isIntact, err = hasContent(io.NewSectionReader(p.file, 0, p.offset), result.File)
		if err == nil && !isIntact {
			p.canResume = false
			result, err = read(ctx, options, p)
		}
	}
	if err != nil {
		return result, err
	}
	return result, p.commit(result.File.Modified)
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
func (p *partialFile) open(file client.File) (int64, error) {
	p.abandon()
	p.observer.AddDone(0, -p.offset)
	p.offset, p.resumedCount = 0, 0
	p.sharedName = formatPartialName(file.BLAKE3, p.selection, p.finalName)
	p.name = p.sharedName
	if p.isPrivate {
		p.name = derivePrivateName(p.sharedName)
	}
	var err error
	// O_NONBLOCK means nothing for a regular file, and saves package os four calls of fcntl.
	p.file, err = p.directory.OpenFile(p.name, os.O_RDWR|os.O_CREATE|os.O_EXCL|syscall.O_NONBLOCK, 0o666)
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
	if err == nil && p.canResume {
		// One byte is always read, so that a holder confirms that the path is current.
		p.resumedCount = max(0, min(info.Size(), file.Size-1))
		p.offset = p.resumedCount
		p.observer.AddDone(0, p.offset)
	}
	return p.offset, convertNotExist(err)
}

func (p *partialFile) Write(data []byte) (int, error) {
	count, err := p.file.WriteAt(data, p.offset)
	p.offset += int64(count)
	p.observer.AddDone(0, int64(count))
	return count, err
}

// commit gives the file its final name. A process that shares the file may have done so already, and
// the partial name may then belong to a third one's incomplete download. So commit first moves that
// name to one that no other process uses, and checks which file it has moved.
func (p *partialFile) commit(modified time.Time) error {
	written, err := p.file.Stat()
	if err == nil && written.Size() != p.offset {
		err = p.file.Truncate(p.offset)
	}
	if err == nil {
		err = p.syncer.syncFile(p.file, written)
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
	if err := p.directory.Rename(privateName, p.finalName); err != nil {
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
	_ = p.file.Close() // A later run verifies whatever was written.
	if p.offset == 0 || p.isPrivate || p.selection != (client.Range{}) {
		_ = p.directory.Remove(p.name)
	}
	p.file = nil
}

func hasContent(data io.Reader, file client.File) (bool, error) {
	object, err := content.Describe(data)
	return object.ID == file.BLAKE3 && object.SHA256 == file.SHA256, err
}

// CompareFile compares name in directory with file. It reads the bytes only if the sizes are equal.
func CompareFile(directory *os.Root, name string, file client.File) (State, error) {
	info, err := directory.Stat(name)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return Missing, nil
	} else if err != nil {
		return Modified, err
	}
	if !info.Mode().IsRegular() || info.Size() != file.Size {
		return Modified, nil
	}
	local, err := directory.Open(name)
	if err != nil {
		return Modified, err
	}
	defer func() { _ = local.Close() }()
	if isEqual, err := hasContent(local, file); err != nil || !isEqual {
		return Modified, err
	}
	return Equal, nil
}
