// Package localcopy writes files of an archive to the local disk, and compares local files with it.
//
// Invariants: a file receives its final name only when every byte is verified and synced; no archive
// path or symbolic link makes a write reach another path; nothing is deleted until every file is
// downloaded; and an unpublished private key is never replaced or deleted. See docs/design/local-copies.md.
package localcopy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path"
	"syscall"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/hashcache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/source"
)

const (
	// maxPartialLossCount bounds the repetitions of a download whose partial file other runs remove.
	maxPartialLossCount = 8
	// maxUnsyncedBytes exceeds the end of a partial file that a power loss can damage.
	maxUnsyncedBytes = 4 << 30
)

// errUnchanged ends the read of a file whose local copy is correct.
var errUnchanged = errors.New("the local file is correct")

// ReadFunc is [client.Client.Read] or [client.Client.ReadFile], bound to one file. Without a range, it may write
// to output as an [io.WriterAt], concurrently and in any order.
type ReadFunc func(ctx context.Context, options client.ReadOptions, output io.Writer) (client.ReadResult, error)

// Observer receives the progress of a download. Its methods are called concurrently.
type Observer interface {
	// AddTotal announces work to do, and AddDone work that is complete. Either count may be negative.
	AddTotal(fileCount, byteCount int64)
	AddDone(fileCount, byteCount int64)
	// ReportWait is called repeatedly while another process downloads to the same path.
	ReportWait()
}

// FileDownload is the download of one file, which a later run can resume.
type FileDownload struct {
	Read    ReadFunc
	Options client.ReadOptions
	// Directory has the last name of Path, which is the path in the tree of Comparer.Cache.
	Directory *os.Root
	Path      string
	Comparer  Comparer
	Observer  Observer
	// CheckReplaceable, if set, is called before a download, and may refuse it.
	CheckReplaceable func() error
}

// FileResult describes a file that has its final name.
type FileResult struct {
	client.ReadResult
	// IsUnchanged is set if the local file was already correct.
	IsUnchanged bool
}

// Save keeps a correct local file and replaces any other, unless d.Options selects a range. It waits for another process
// that saves the same path, continues an interrupted download of the same bytes, and removes those of other versions.
func (d FileDownload) Save(ctx context.Context) (FileResult, error) {
	result, err := d.saveUnderLock(ctx)
	if err == nil {
		removeOtherVersions(d.Directory, formatPartialName(result.File.BLAKE3, d.Options.Range, path.Base(d.Path)))
	}
	return result, err
}

func (d FileDownload) saveUnderLock(ctx context.Context) (FileResult, error) {
	name := path.Base(d.Path)
	if source.IsPartialName(name) {
		return FileResult{}, newReservedNameError(name)
	}
	lock, err := acquireLock(ctx, d.Directory, formatPartialPrefix(d.Options.Range, name)+lockSuffix, d.Observer)
	if err != nil {
		return FileResult{}, err
	}
	defer lock.release()
	return d.saveWithRetries(ctx, lock)
}

func (d FileDownload) saveWithRetries(ctx context.Context, lock *lockFile) (result FileResult, err error) {
	isWhole := d.Options.Range == client.Range{}
	partial := newPartialFile(d.Directory, path.Base(d.Path), d.Options.Range, lock, d.Observer)
	defer partial.abandon()
	if isWhole {
		partial.rename = func(privateName string) error {
			return renameAndRecord(d.Comparer.Cache, d.Directory, privateName, d.Path, result.File)
		}
	}
	options := d.Options
	options.Prepare = func(file client.File) (_ int64, err error) {
		if d.Options.Prepare != nil {
			_, err = d.Options.Prepare(file)
		}
		if err == nil && isWhole && d.Comparer.IsSaved(ctx, d.Directory, d.Path, file) {
			err = errUnchanged
		}
		if err == nil && d.CheckReplaceable != nil {
			err = d.CheckReplaceable()
		}
		if err != nil {
			return 0, err
		}
		return partial.open(file)
	}
	for range maxPartialLossCount + 1 {
		if result.ReadResult, err = d.fillPartial(ctx, partial, options); err == nil {
			err = partial.commit(result.File.Modified)
		}
		if !errors.Is(err, errPartialLost) {
			break
		}
		partial.isPrivate = true
	}
	if errors.Is(err, errUnchanged) {
		lock.clearPrefix()
		d.Observer.AddDone(0, result.File.Size-partial.reportedCount)
		result.IsUnchanged, err = true, nil
	}
	return result, err
}

// fillPartial reads until partial has the right bytes. If those of an earlier run are damaged, it replaces their end, and then all.
func (d FileDownload) fillPartial(ctx context.Context, partial *partialFile, options client.ReadOptions) (client.ReadResult, error) {
	for fallbackBytes := int64(maxUnsyncedBytes); ; fallbackBytes = math.MaxInt64 {
		result, err := d.Read(ctx, options, partial)
		// The library computes the SHA-256 only of bytes that it writes in order, from the first.
		if err != nil || (partial.resumedCount == 0 && (!d.Comparer.ChecksSHA256 || partial.length < result.File.Size)) {
			return result, err
		}
		isIntact, err := d.Comparer.hasContent(ctx, partial.file, result.File)
		if err != nil || isIntact {
			return result, err
		}
		if partial.resumedCount == 0 {
			return result, fmt.Errorf("%q: %w: its bytes do not have the SHA-256 that the manifest states", result.File.Path, client.ErrVerification)
		}
		partial.maxResumedCount = max(0, partial.resumedCount-fallbackBytes)
	}
}

// renameAndRecord gives the complete file privateName the last name of localPath, and caches its hash. It holds the
// file open meanwhile, so that the entry is for that inode even if another process replaces it at once.
func renameAndRecord(cache *hashcache.Cache, directory *os.Root, privateName, localPath string, file client.File) error {
	if cache == nil {
		return directory.Rename(privateName, path.Base(localPath))
	}
	if opened, err := directory.OpenFile(privateName, os.O_RDONLY|syscall.O_NONBLOCK, 0); err == nil {
		if err = directory.Rename(privateName, path.Base(localPath)); err == nil {
			cache.RecordWritten(localPath, opened, clampFileTime(file.Modified), hashcache.Facts{BLAKE3: file.BLAKE3})
		}
		if _ = opened.Close(); err == nil { // It is read-only.
			return nil
		}
	}
	return directory.Rename(privateName, path.Base(localPath)) // Some network file systems rename no open file.
}
