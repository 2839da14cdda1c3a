// Package snapshot presents one directory in one epoch as a file system.
//
// Invariant: an error matches [fs.ErrNotExist] only for a path that the manifest of that epoch provably lacks.
package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"unicode/utf8"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/cachedread"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/listing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/read"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

// Snapshot implements client.Snapshot.
type Snapshot struct {
	// Context ends the requests of the methods that take none, and of the files that they open.
	Context context.Context
	// Epoch and Directory never change.
	Epoch     model.Epoch
	Directory string

	client *session.Client
	reader *cachedread.Reader
	walk   *walkAhead
	// confirmedEpoch is 0, or a confirmed epoch that was found after an unconfirmed Epoch.
	confirmedEpoch *atomic.Uint64
}

// Open implements client.Client.OpenSnapshot.
func Open(ctx context.Context, c *session.Client, reader *cachedread.Reader, options model.SnapshotOptions) (Snapshot, error) {
	directory, err := listing.ParseDirectory(options.Directory)
	if err != nil {
		return Snapshot{}, err
	}
	if options.Tag != "" && options.Epoch != 0 {
		return Snapshot{}, fmt.Errorf("%w: tag=%q and epoch=%d must not both be set", model.ErrInvalidArgument, options.Tag, options.Epoch)
	}
	c.RequestHolderMap()
	if options.Tag != "" {
		if options.Epoch, err = listing.FindTagEpoch(ctx, c, directory, options.Tag); err != nil {
			return Snapshot{}, err
		}
	}
	epoch, err := c.SelectEpoch(ctx, options.Epoch)
	reader.Order.RecordTree(cachedread.Tree{Directory: directory, Epoch: epoch.Number})
	return Snapshot{ctx, epoch, directory, c, reader, new(walkAhead), new(atomic.Uint64)}, err
}

// Walk implements client.Snapshot.Walk.
func (s Snapshot) Walk(ctx context.Context, selection model.Selection) iter.Seq2[model.File, error] {
	return listing.NewSequence(func(yield func(model.File) bool) error {
		ranges, err := convertSelection(s.Directory, selection)
		if err != nil {
			return err
		}
		if stored := s.client.Pages.File; stored != nil && stored.Epoch != 0 {
			// With the pages that have changed, the scan finds all others on the disk. It fetches whatever this fails to.
			changes := protocol.Scan{Prefix: manifest.FormatPrefix(s.Directory), Ranges: ranges, ChangedOnly: true}
			_ = listing.ScanManifest(ctx, s.client, protocol.Query{Scan: &changes, AsOf: min(stored.Epoch, s.client.Checkpoint().Header.Epoch)}, func(manifest.Entry) bool { return true })
		}
		return listing.ScanDirectory(ctx, s.client, s.Epoch, listing.Directory{Path: s.Directory, Ranges: ranges}, func(child model.Child) bool { return yield(child.File) })
	})
}

func convertSelection(directory string, selection model.Selection) (ranges []manifest.PathRange, _ error) {
	root := manifest.FormatPrefix(directory)
	for _, name := range selection.Paths {
		name, err := listing.ParseDirectory(name)
		if err != nil {
			return nil, err
		}
		if name != "" {
			ranges = append(ranges, manifest.NewPathRange(root+name, root+name))
		}
		ranges = append(ranges, manifest.NewPrefixRange(root+manifest.FormatPrefix(name)))
	}
	for _, prefix := range selection.Prefixes {
		if !utf8.ValidString(prefix) || len(prefix) > manifest.MaxPathBytes {
			return nil, fmt.Errorf("%w: prefix=%.200q must be at most %d bytes of UTF-8", model.ErrInvalidArgument, prefix, manifest.MaxPathBytes)
		}
		ranges = append(ranges, manifest.NewPrefixRange(root+prefix))
	}
	return manifest.MergeRanges(ranges), nil
}

// Stat implements [fs.StatFS].
func (s Snapshot) Stat(name string) (fs.FileInfo, error) {
	info, err := s.describePath(name)
	if err != nil {
		return nil, newPathError("stat", name, err)
	}
	return info, nil
}

// Open implements [fs.FS].
func (s Snapshot) Open(name string) (fs.File, error) {
	info, err := s.describePath(name)
	switch {
	case err != nil:
		return nil, newPathError("open", name, err)
	case info.IsDir():
		return &directory{snapshot: s, name: name}, nil
	case info.file.RetiredEpoch != 0:
		return nil, newPathError("open", name, &model.RetiredError{File: info.file})
	}
	return newFile(s, name, info), nil
}

// ReadFile implements [fs.ReadFileFS].
func (s Snapshot) ReadFile(name string) ([]byte, error) {
	opened, err := s.Open(name)
	if err != nil {
		return nil, err
	}
	defer func() { _ = opened.Close() }()
	regular, ok := opened.(*file)
	if !ok {
		return nil, newPathError("read", name, syscall.EISDIR)
	}
	return regular.readAll()
}

// ReadDir implements [fs.ReadDirFS].
func (s Snapshot) ReadDir(name string) (entries []fs.DirEntry, _ error) {
	archivePath, err := s.joinPath(name)
	if err == nil {
		err = listing.ScanDirectory(s.Context, s.client, s.Epoch, listing.Directory{Path: archivePath, IsShallow: true}, func(child model.Child) bool {
			entries = append(entries, &fileInfo{strings.TrimSuffix(child.Name, "/"), child.File})
			return true
		})
	}
	if isMiss(err) || errors.Is(err, model.ErrUnconfirmed) { // A file may have taken the path of a retired directory.
		if _, err = s.describePath(name); err == nil {
			err = syscall.ENOTDIR
		}
	}
	if err != nil {
		return nil, newPathError("readdir", name, err)
	}
	s.walk.recordListing(s, archivePath, len(entries))
	// The manifest sorts a subdirectory by its name with a slash.
	slices.SortFunc(entries, func(a, b fs.DirEntry) int { return strings.Compare(a.Name(), b.Name()) })
	return entries, nil
}

// joinPath returns the path of name in the archive.
func (s Snapshot) joinPath(name string) (string, error) {
	if name == "." {
		return s.Directory, nil
	}
	archivePath := manifest.FormatPrefix(s.Directory) + name
	if err := manifest.ValidatePath(archivePath); err != nil {
		return "", fmt.Errorf("%w: %w", fs.ErrInvalid, err)
	}
	return archivePath, nil
}

func (s Snapshot) describePath(name string) (*fileInfo, error) {
	archivePath, err := s.joinPath(name)
	if err != nil {
		return nil, err
	}
	file, err := findPath(s, archivePath, s.Epoch.Number)
	if s.Epoch.IsUnconfirmed && isMiss(err) {
		err = confirmMiss(s, archivePath, err)
	}
	file.IsUnconfirmed = s.Epoch.IsUnconfirmed && file.Path != ""
	return &fileInfo{path.Base(name), file}, err
}

func isMiss(err error) bool {
	return errors.Is(err, model.ErrNotFound) || errors.Is(err, model.ErrRetired)
}

// findPath returns the file at archivePath in epoch, or the zero File for a directory.
func findPath(s Snapshot, archivePath string, epoch uint64) (file model.File, _ error) {
	var fileErr error
	if archivePath != s.Directory && epoch > 0 {
		if file, fileErr = read.ResolvePath(s.Context, s.client, archivePath, epoch); !isMiss(fileErr) {
			return file, fileErr
		}
	}
	// A directory may have taken the path of a retired file.
	err := listing.ScanDirectory(s.Context, s.client, model.Epoch{Number: epoch}, listing.Directory{Path: archivePath}, func(model.Child) bool { return false })
	if errors.Is(err, model.ErrNotFound) {
		err = cmp.Or(fileErr, err)
	}
	// As a file, the path would hide the retired files under it.
	if retired, isRetired := errors.AsType[*model.RetiredError](err); isRetired && retired.File.Path == archivePath {
		descendant, scanErr := listing.FindRetiredDescendant(s.Context, s.client, archivePath, epoch)
		if err = cmp.Or(scanErr, err); descendant.IsRetired() {
			err = &model.RetiredError{File: listing.NewFile(descendant)}
		}
	}
	return file, err
}

// confirmMiss returns miss, the result of findPath in the unconfirmed epoch of s, if a confirmed epoch has the same result.
// That epoch has every change that had returned when s was opened.
func confirmMiss(s Snapshot, archivePath string, miss error) error {
	if s.confirmedEpoch.Load() == 0 {
		newest, err := s.client.Refresh(s.Context)
		if err != nil {
			return s.Epoch.ConvertMiss(miss)
		}
		s.confirmedEpoch.CompareAndSwap(0, newest.Number)
	}
	_, err := findPath(s, archivePath, s.confirmedEpoch.Load())
	switch {
	case err != nil && !isMiss(err):
		return err
	case err != nil && errors.Is(err, model.ErrRetired) == errors.Is(miss, model.ErrRetired):
		return miss
	}
	return s.Epoch.ConvertMiss(miss)
}

// newPathError returns nil if err is nil.
func newPathError(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, model.ErrNotFound) {
		err = notExistError{err}
	} else if errors.Is(err, fs.ErrNotExist) { // For example, from a missing local file.
		err = fmt.Errorf("%w: %s", model.ErrUnavailable, err.Error())
	}
	return &fs.PathError{Op: operation, Path: name, Err: err}
}

// notExistError matches [fs.ErrNotExist] as well as the error that it wraps.
type notExistError struct{ error }

func (e notExistError) Unwrap() []error { return []error{e.error, fs.ErrNotExist} }
