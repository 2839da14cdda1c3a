// Package listing scans the certified manifest and table: directories, differences, versions and tags.
//
// Invariant: every result is proven complete under a certified root.
package listing

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

// List implements client.Client.List.
func List(ctx context.Context, c *session.Client, directory string, options model.ListOptions) iter.Seq2[model.Child, error] {
	return NewSequence(func(yield func(model.Child) bool) error {
		directory, err := ParseDirectory(directory)
		if err != nil {
			return err
		}
		selected, err := c.SelectEpoch(ctx, options.Epoch)
		if err != nil {
			return err
		}
		return ScanDirectory(ctx, c, selected, Directory{Path: directory, After: options.After, IsShallow: !options.Recursive}, yield)
	})
}

// Walk implements client.Client.Walk.
func Walk(ctx context.Context, c *session.Client, directory string, epoch uint64) iter.Seq2[model.File, error] {
	return func(yield func(model.File, error) bool) {
		List(ctx, c, directory, model.ListOptions{Epoch: epoch, Recursive: true})(func(child model.Child, err error) bool { return yield(child.File, err) })
	}
}

// Directory selects children of a directory.
type Directory struct {
	// Path is a result of [ParseDirectory].
	Path string
	// After, if set, is the name after which the children begin.
	After string
	// Ranges and IsShallow are those of [manifest.Selection].
	Ranges    []manifest.PathRange
	IsShallow bool
}

// ScanDirectory calls visit, until it returns false, with the children that directory had in epoch, which c has verified.
// It returns the result of [CheckEmptyDirectory] if the whole directory is selected and has none.
func ScanDirectory(ctx context.Context, c *session.Client, epoch model.Epoch, directory Directory, visit func(model.Child) bool) (err error) {
	prefix, lastName := manifest.FormatPrefix(directory.Path), directory.After
	scan := protocol.Scan{Prefix: prefix, Ranges: directory.Ranges, IsShallow: directory.IsShallow, IsShort: !directory.IsShallow}
	if after := manifest.FindKeyAfterChild(prefix, lastName); directory.IsShallow && lastName != "" {
		scan.AfterPath, scan.AfterAddedEpoch = after.Path, after.AddedEpoch
	} else if lastName != "" {
		scan.AfterPath, scan.AfterAddedEpoch = prefix+lastName, manifest.NewestEpoch
	}
	if epoch.Number > 0 {
		err = scanFromCache(ctx, c, protocol.Query{Scan: &scan, AsOf: epoch.Number}, func(entry manifest.Entry) bool {
			child := model.Child{Name: entry.Path[len(prefix):]}
			if directory.IsShallow {
				child.Name = manifest.NewChild(prefix, entry).Name
			}
			if child.Name == lastName {
				return true // Each part of the scan that meets a subdirectory has an entry of it.
			}
			if lastName = child.Name; !child.IsDirectory() {
				child.File = NewFile(entry)
				child.File.IsUnconfirmed = epoch.IsUnconfirmed
			}
			return visit(child)
		})
	}
	if err == nil && lastName == "" && len(directory.Ranges) == 0 {
		return CheckEmptyDirectory(ctx, c, directory.Path, epoch)
	}
	return err
}

// HasRetiredFiles implements client.Client.HasRetiredFiles.
func HasRetiredFiles(ctx context.Context, c *session.Client, directory string, epoch uint64) (isFound bool, err error) {
	directory, err = ParseDirectory(directory)
	if err != nil {
		return false, err
	}
	selected, err := c.SelectEpoch(ctx, epoch)
	if err != nil {
		return false, err
	}
	query := protocol.Query{Scan: &protocol.Scan{Prefix: manifest.FormatPrefix(directory), ChangedOnly: true}}
	err = ScanManifest(ctx, c, query, func(entry manifest.Entry) bool {
		isFound = !entry.IsLive() && entry.EndedEpoch() <= selected.Number
		return !isFound
	})
	return isFound, err
}

// CheckEmptyDirectory returns the error of a directory without a file in epoch, which c has verified: a [*model.RetiredError]
// if [manifest.FindRetiredPath] finds a version, and otherwise [model.ErrNotFound]. Only the root of a confirmed epoch has none.
func CheckEmptyDirectory(ctx context.Context, c *session.Client, directory string, epoch model.Epoch) error {
	if directory == "" && !epoch.IsUnconfirmed {
		return nil
	}
	// The cached pages suffice, however large the directory is, if it was created after epoch.
	retired, err := manifest.FindRetiredPathInTree(manifest.Tree{Root: c.Checkpoint().Header.ManifestRoot, Source: c.Pages}, directory, epoch.Number)
	if errors.Is(err, manifest.ErrMissingPage) {
		retired, err = manifest.FindRetiredPath(newRangeScan(ctx, c), directory, epoch.Number)
	}
	switch {
	case err != nil:
		return err
	case retired.IsRetired():
		return epoch.ConvertMiss(&model.RetiredError{File: NewFile(retired)})
	}
	return epoch.ConvertMiss(fmt.Errorf("directory %q: %w in epoch %d", directory, model.ErrNotFound, epoch.Number))
}

// FindRetiredDescendant is [manifest.FindRetiredPath] for the paths under directory, without the file of that name.
func FindRetiredDescendant(ctx context.Context, c *session.Client, directory string, epoch uint64) (manifest.Entry, error) {
	return manifest.FindRetiredPath(func(_ []manifest.PathRange, visit func(manifest.Entry) bool) error {
		return newRangeScan(ctx, c)([]manifest.PathRange{manifest.NewDirectoryRange(directory)}, visit)
	}, directory, epoch)
}

func newRangeScan(ctx context.Context, c *session.Client) manifest.RangeScan {
	return func(ranges []manifest.PathRange, visit func(manifest.Entry) bool) error {
		return ScanManifest(ctx, c, protocol.Query{Scan: &protocol.Scan{Ranges: ranges, ChangedOnly: true, IsShort: true}}, visit)
	}
}

// scanFromCache is [ScanManifest] that first reads the cached pages one at a time, so a short listing costs only its own entries.
func scanFromCache(ctx context.Context, c *session.Client, query protocol.Query, visit func(manifest.Entry) bool) error {
	header, rest := c.Checkpoint().Header, *query.Scan
	if query.AsOf <= header.Epoch && c.CheckSkippedEpoch(ctx, query.AsOf) == nil {
		err := query.RunScan(manifest.Tree{Root: header.ManifestRoot, Source: c.Pages}, func(entry manifest.Entry) bool {
			rest.AfterPath, rest.AfterAddedEpoch = entry.Path, entry.AddedEpoch
			return visit(entry)
		})
		if !errors.Is(err, manifest.ErrMissingPage) {
			return err
		}
	}
	query.Scan = &rest
	return ScanManifest(ctx, c, query, visit)
}
