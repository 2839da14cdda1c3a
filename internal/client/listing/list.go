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

// listBatchCount is the number of children that one query asks for.
const listBatchCount = 2048

// List implements client.Client.List.
func List(ctx context.Context, c *session.Client, directory string, options model.ListOptions) iter.Seq2[model.Child, error] {
	return NewSequence(func(yield func(model.Child) bool) error {
		if options.Recursive {
			return walkDirectory(ctx, c, directory, options, yield)
		}
		directory, err := ParseDirectory(directory)
		if err != nil {
			return err
		}
		query := protocol.Query{List: &protocol.List{Directory: directory, After: options.After, Limit: listBatchCount}}
		selected, err := c.SelectEpoch(ctx, options.Epoch)
		if err != nil {
			return err
		}
		query.AsOf = selected.Number
		for part, isComplete := (*session.View)(nil), query.AsOf == 0; !isComplete; {
			part, err = c.ContinueWalk(ctx, query, part)
			if err != nil {
				return fmt.Errorf("list %q: %w", directory, err)
			}
			children, err := query.RunList(part.Tree())
			if err != nil && !errors.Is(err, manifest.ErrMissingPage) {
				return err
			}
			isComplete = err == nil && len(children) < listBatchCount
			if interrupted, ok := errors.AsType[*manifest.InterruptedScanError](err); ok && len(children) == 0 {
				children, err = findNextChild(ctx, c, directory, interrupted.After, query.AsOf)
				if err != nil {
					return err
				}
				isComplete = len(children) == 0
			}
			for _, child := range children {
				item := model.Child{Name: child.Name}
				if !child.IsDirectory() {
					item.File = NewFile(child.Entry)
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
			return CheckEmptyDirectory(directory, selected)
		}
		return nil
	})
}

// findNextChild returns the child of directory, if any, with the first entry of epoch after the given key. A listing
// can resume only after a child, so it cannot pass a long run of entries that were not live in epoch.
func findNextChild(ctx context.Context, c *session.Client, directory string, after manifest.Key, epoch uint64) (children []manifest.Child, err error) {
	scan := &protocol.Scan{Prefix: manifest.FormatPrefix(directory), AfterPath: after.Path, AfterAddedEpoch: after.AddedEpoch}
	err = ScanManifest(ctx, c, protocol.Query{Scan: scan, AsOf: epoch}, func(entry manifest.Entry) bool {
		children = append(children, manifest.NewChild(scan.Prefix, entry))
		return false
	})
	return children, err
}

// Walk implements client.Client.Walk.
func Walk(ctx context.Context, c *session.Client, directory string, epoch uint64) iter.Seq2[model.File, error] {
	return NewSequence(func(yield func(model.File) bool) error {
		return walkDirectory(ctx, c, directory, model.ListOptions{Epoch: epoch}, func(child model.Child) bool { return yield(child.File) })
	})
}

func walkDirectory(ctx context.Context, c *session.Client, directory string, options model.ListOptions, yield func(model.Child) bool) error {
	directory, err := ParseDirectory(directory)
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
		err = ScanManifest(ctx, c, query, func(entry manifest.Entry) bool {
			isEmpty = false
			return yield(model.Child{Name: entry.Path[len(prefix):], File: NewFile(entry)})
		})
	}
	if err == nil && isEmpty {
		return CheckEmptyDirectory(directory, selected)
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

// ScanManifest runs query.Scan to its end, or until visit returns false.
func ScanManifest(ctx context.Context, c *session.Client, query protocol.Query, visit func(manifest.Entry) bool) error {
	for part := (*session.View)(nil); ; {
		var err error
		part, err = c.ContinueWalk(ctx, query, part)
		if err != nil {
			return fmt.Errorf("scan %q: %w", query.Scan.Prefix, err)
		}
		next := *query.Scan
		err = query.RunScan(part.Tree(), func(entry manifest.Entry) bool {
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

// CheckEmptyDirectory returns the error of a directory without a file in epoch. Only the root of a confirmed epoch has none.
func CheckEmptyDirectory(directory string, epoch model.Epoch) error {
	if directory == "" && !epoch.IsUnconfirmed {
		return nil
	}
	return epoch.ConvertMiss(fmt.Errorf("directory %q: %w in epoch %d", directory, model.ErrNotFound, epoch.Number))
}
