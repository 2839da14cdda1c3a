package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

// listBatchCount is the number of children that one query asks for.
const listBatchCount = 2048

// Child is one item of a directory.
type Child struct {
	// Name is one path segment, unless the listing is recursive. That of a subdirectory ends in "/".
	Name string
	// File is zero for a subdirectory.
	File File
}

// IsDirectory reports whether c is a subdirectory.
func (c Child) IsDirectory() bool { return strings.HasSuffix(c.Name, "/") }

// ListOptions selects a listing. The zero value selects all of it, in the newest epoch.
type ListOptions struct {
	// Epoch, if not 0, is the epoch to list.
	Epoch uint64
	// After, if set, starts the listing after the child of that name.
	After string
	// Recursive selects the files at every depth. Their names are paths relative to the directory.
	Recursive bool
}

// List returns the proven, complete contents of directory in one epoch, in the byte order of their
// names. "" is the root. A directory without a file is [ErrNotFound], or [ErrUnconfirmed] if a later epoch
// may have one. An error ends the sequence.
func (c *Client) List(ctx context.Context, directory string, options ListOptions) iter.Seq2[Child, error] {
	return newSequence(func(yield func(Child) bool) error {
		if options.Recursive {
			return c.walkDirectory(ctx, directory, options, yield)
		}
		directory, err := parseDirectory(directory)
		if err != nil {
			return err
		}
		query := protocol.Query{List: &protocol.List{Directory: directory, After: options.After, Limit: listBatchCount}}
		selected, err := c.SelectEpoch(ctx, options.Epoch)
		if err != nil {
			return err
		}
		query.AsOf = selected.Number
		for part, isComplete := (*view)(nil), query.AsOf == 0; !isComplete; {
			part, err = c.continueWalk(ctx, query, part)
			if err != nil {
				return fmt.Errorf("list %q: %w", directory, err)
			}
			children, err := query.RunList(part.tree())
			if err != nil && !errors.Is(err, manifest.ErrMissingPage) {
				return err
			}
			isComplete = err == nil && len(children) < listBatchCount
			if interrupted, ok := errors.AsType[*manifest.InterruptedScanError](err); ok && len(children) == 0 {
				children, err = c.findNextChild(ctx, directory, interrupted.After, query.AsOf)
				if err != nil {
					return err
				}
				isComplete = len(children) == 0
			}
			for _, child := range children {
				item := Child{Name: child.Name}
				if !child.IsDirectory() {
					item.File = newFile(child.Entry)
				}
				if !yield(item) {
					return nil
				}
			}
			if len(children) > 0 {
				// A new value, since a cancelled call may still read the old one.
				query.List, part = &protocol.List{Directory: directory, After: children[len(children)-1].Name, Limit: listBatchCount}, nil
			}
		}
		if query.List.After == "" {
			return checkEmptyDirectory(directory, selected)
		}
		return nil
	})
}

// findNextChild returns the child of directory, if any, with the first entry of epoch after the given key. A listing
// can resume only after a child, so it cannot pass a long run of entries that were not live in epoch.
func (c *Client) findNextChild(ctx context.Context, directory string, after manifest.Key, epoch uint64) (children []manifest.Child, err error) {
	scan := &protocol.Scan{Prefix: manifest.FormatPrefix(directory), AfterPath: after.Path, AfterAddedEpoch: after.AddedEpoch}
	err = c.scanManifest(ctx, protocol.Query{Scan: scan, AsOf: epoch}, func(entry manifest.Entry) bool {
		children = append(children, manifest.NewChild(scan.Prefix, entry))
		return false
	})
	return children, err
}

// Walk returns every file under directory in one epoch, in the byte order of their paths, with
// proof that none is omitted. Epoch 0 selects the newest. "" is the root. A directory without a
// file is [ErrNotFound]. An error ends the sequence.
func (c *Client) Walk(ctx context.Context, directory string, epoch uint64) iter.Seq2[File, error] {
	return newSequence(func(yield func(File) bool) error {
		return c.walkDirectory(ctx, directory, ListOptions{Epoch: epoch}, func(child Child) bool { return yield(child.File) })
	})
}

func (c *Client) walkDirectory(ctx context.Context, directory string, options ListOptions, yield func(Child) bool) error {
	directory, err := parseDirectory(directory)
	if err != nil {
		return err
	}
	prefix := manifest.FormatPrefix(directory)
	query := protocol.Query{Scan: &protocol.Scan{Prefix: prefix}}
	if options.After != "" {
		query.Scan.AfterPath, query.Scan.AfterAddedEpoch = prefix+options.After, manifest.NewestEpoch
	}
	selected, err := c.SelectEpoch(ctx, options.Epoch)
	if err != nil {
		return err
	}
	query.AsOf = selected.Number
	isEmpty := options.After == ""
	if query.AsOf > 0 {
		err = c.scanManifest(ctx, query, func(entry manifest.Entry) bool {
			isEmpty = false
			return yield(Child{Name: entry.Path[len(prefix):], File: newFile(entry)})
		})
	}
	if err == nil && isEmpty {
		return checkEmptyDirectory(directory, selected)
	}
	return err
}

// HasRetiredFiles reports whether any file under directory had been retired, deleted or replaced by epoch.
// It tells a directory that was retired or deleted from one that never existed. Epoch 0 selects the newest.
func (c *Client) HasRetiredFiles(ctx context.Context, directory string, epoch uint64) (isFound bool, err error) {
	directory, err = parseDirectory(directory)
	if err != nil {
		return false, err
	}
	selected, err := c.SelectEpoch(ctx, epoch)
	if err != nil {
		return false, err
	}
	query := protocol.Query{Scan: &protocol.Scan{Prefix: manifest.FormatPrefix(directory), ChangedOnly: true}}
	err = c.scanManifest(ctx, query, func(entry manifest.Entry) bool {
		isFound = !entry.IsLive() && entry.EndedEpoch() <= selected.Number
		return !isFound
	})
	return isFound, err
}

// scanManifest runs query.Scan to its end, or until visit returns false.
func (c *Client) scanManifest(ctx context.Context, query protocol.Query, visit func(manifest.Entry) bool) error {
	for part := (*view)(nil); ; {
		var err error
		part, err = c.continueWalk(ctx, query, part)
		if err != nil {
			return fmt.Errorf("scan %q: %w", query.Scan.Prefix, err)
		}
		next := *query.Scan
		err = query.RunScan(part.tree(), func(entry manifest.Entry) bool {
			next.AfterPath, next.AfterAddedEpoch = entry.Path, entry.AddedEpoch
			return visit(entry)
		})
		if !errors.Is(err, manifest.ErrMissingPage) {
			return err
		}
		if interrupted, ok := errors.AsType[*manifest.InterruptedScanError](err); ok {
			next.AfterPath, next.AfterAddedEpoch = interrupted.After.Path, interrupted.After.AddedEpoch
		}
		if next != *query.Scan {
			query.Scan, part = &next, nil
		}
	}
}

// checkEmptyDirectory returns the error of a directory without a file in epoch. Only the root of a confirmed epoch has none.
func checkEmptyDirectory(directory string, epoch Epoch) error {
	if directory == "" && !epoch.IsUnconfirmed {
		return nil
	}
	return epoch.ConvertMiss(fmt.Errorf("directory %q: %w in epoch %d", directory, ErrNotFound, epoch.Number))
}

// newSequence returns the values that produce yields, followed by its error if there is one.
func newSequence[T any](produce func(yield func(T) bool) error) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		isOpen := true
		err := produce(func(value T) bool {
			isOpen = isOpen && yield(value, nil)
			return isOpen
		})
		if err != nil && isOpen {
			var zero T
			yield(zero, err)
		}
	}
}
