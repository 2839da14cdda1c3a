package localcopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/source"
)

// pathSet holds the archive's paths, relative to the tree. The value is true for a directory.
type pathSet map[string]bool

func (s pathSet) addFile(filePath string) {
	s[filePath] = false
	for parent := path.Dir(filePath); !s[parent]; parent = path.Dir(parent) {
		s[parent] = true
	}
}

// extraEntry is a local file or directory that the archive lacks, or one that could not be examined.
type extraEntry struct {
	path        string
	isDirectory bool
	err         error
}

// extraFinder walks a local tree. It follows no symbolic link.
type extraFinder struct {
	local    fs.FS
	expected pathSet
	// pathsByFoldedName is built at the first unexpected name.
	pathsByFoldedName map[string]string
	extras            []extraEntry
}

// listExtra returns the entries of local that expected lacks, children before their directory.
func listExtra(ctx context.Context, local fs.FS, expected pathSet) ([]extraEntry, error) {
	finder := extraFinder{local: local, expected: expected}
	finder.walkDirectory(ctx, ".")
	return finder.extras, ctx.Err()
}

func (f *extraFinder) walkDirectory(ctx context.Context, directory string) {
	entries, err := fs.ReadDir(f.local, directory)
	if ignoreNotExist(err) != nil { // Another run may have removed the directory.
		f.extras = append(f.extras, extraEntry{path: directory, isDirectory: true, err: err})
	}
	for _, entry := range entries {
		entryPath := f.findArchivePath(path.Join(directory, entry.Name()), entries)
		if entry.IsDir() && ctx.Err() == nil {
			f.walkDirectory(ctx, entryPath)
		}
		isDirectory, isExpected := f.expected[entryPath]
		if !isExpected || (isDirectory != entry.IsDir() && entry.Type() != fs.ModeSymlink) {
			f.extras = append(f.extras, extraEntry{path: entryPath, isDirectory: entry.IsDir()})
		}
	}
}

func foldLastName(filePath string) string {
	directory, name := path.Split(filePath)
	return directory + foldName(name)
}

// findArchivePath returns the archive's spelling of localPath if the file system equates the two,
// and otherwise localPath. It does so if that spelling exists without being among siblings.
func (f *extraFinder) findArchivePath(localPath string, siblings []fs.DirEntry) string {
	if _, isExpected := f.expected[localPath]; isExpected {
		return localPath
	}
	if f.pathsByFoldedName == nil {
		f.pathsByFoldedName = make(map[string]string, len(f.expected))
		for expectedPath := range f.expected {
			if expectedPath != "." { // The root is no entry, but it folds like a name of only dots and spaces.
				f.pathsByFoldedName[foldLastName(expectedPath)] = expectedPath
			}
		}
	}
	archivePath, isSimilar := f.pathsByFoldedName[foldLastName(localPath)]
	_, isListed := slices.BinarySearchFunc(siblings, path.Base(archivePath), func(entry fs.DirEntry, name string) int {
		return strings.Compare(entry.Name(), name)
	})
	if isSimilar && !isListed {
		if _, err := fs.Lstat(f.local, archivePath); err == nil {
			return archivePath
		} else if ignoreNotExist(err) != nil {
			f.extras = append(f.extras, extraEntry{path: localPath, err: err})
		}
	}
	return localPath
}

// planDeletion lists the local entries that the archive lacks. It fails if one is a private key, since
// the output is then probably the wrong directory. It holds every path in memory.
func (d *treeDownload) planDeletion(ctx context.Context) ([]extraEntry, error) {
	expected := pathSet{}
	for file, err := range d.Files {
		if err != nil {
			return nil, err
		}
		expected.addFile(d.trimDirectory(file.Path))
	}
	extras, err := listExtra(ctx, rootFS{d.Local}, expected)
	if err != nil {
		return nil, err
	}
	extras = slices.DeleteFunc(extras, func(extra extraEntry) bool { return path.Dir(extra.path) == stagingDirectory })
	for _, extra := range extras {
		err := extra.err
		if err == nil && !source.IsPartialName(path.Base(extra.path)) {
			err = CheckReplaceable(ctx, d.archive, d.Local, extra.path)
		}
		if err != nil {
			return nil, err
		}
	}
	return extras, nil
}

// deleteExtra stops at a file that it cannot delete. It continues after such a directory, and returns the first one's error in directoryErr.
func (d *treeDownload) deleteExtra(extras []extraEntry) (directoryErr, _ error) {
	for _, extra := range extras {
		err := d.Local.Remove(extra.path)
		switch {
		case errors.Is(err, fs.ErrNotExist):
		case extra.isDirectory && errors.Is(err, fs.ErrExist): // It is not empty: a file may have been added since the plan.
		case extra.isDirectory:
			directoryErr = cmp.Or(directoryErr, err)
		case err == nil:
			d.summary.DeletedCount++
		default:
			return directoryErr, fmt.Errorf("delete files that the archive lacks: %w", err)
		}
	}
	return directoryErr, nil
}
