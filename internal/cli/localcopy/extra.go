package localcopy

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/selection"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/source"
)

// recoveryDirectory belongs to fsck at the top of an ext4 or XFS volume.
const recoveryDirectory = "lost+found"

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
	selector *selection.Selector
	// pathsByFoldedName is built at the first unexpected name.
	pathsByFoldedName map[string]string
	extras            []extraEntry
}

// listExtra returns the entries of local that selector selects and expected lacks, children before their directory.
func listExtra(ctx context.Context, local fs.FS, expected pathSet, selector *selection.Selector) ([]extraEntry, error) {
	finder := extraFinder{local: local, expected: expected, selector: selector}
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
		isDirectory, isExpected := f.expected[entryPath]
		if entryPath == recoveryDirectory && entry.IsDir() && !isExpected {
			continue
		}
		if entry.IsDir() && ctx.Err() == nil && f.selector.MaySelectUnder(entryPath) {
			f.walkDirectory(ctx, entryPath)
		}
		isExtra := !isExpected || (isDirectory != entry.IsDir() && entry.Type() != fs.ModeSymlink)
		// A partial file may belong to a file that is not selected.
		if isExtra && f.selector.SelectsPath(entryPath, entry.IsDir()) && (f.selector == nil || !source.IsPartialName(entry.Name())) {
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
// the output is then probably the wrong directory. An entry that the user may not read could be one: it keeps its
// err, and is not deleted. planDeletion holds every path in memory.
func (d *treeDownload) planDeletion(ctx context.Context) ([]extraEntry, error) {
	if !d.DeletesExtra || d.Local == nil {
		return nil, nil
	}
	expected := pathSet{}
	for file, err := range d.Files {
		if err != nil {
			return nil, err
		}
		expected.addFile(d.trimDirectory(file.Path))
	}
	extras, err := listExtra(ctx, rootFS{d.Local}, expected, d.Selector)
	if err != nil {
		return nil, err
	}
	extras = slices.DeleteFunc(extras, func(extra extraEntry) bool {
		return path.Dir(extra.path) == stagingDirectory || d.isKept(extra.path, expected)
	})
	for index := range extras {
		extra := &extras[index]
		if err := d.Guard.CheckName(extra.path, extra.isDirectory); err != nil {
			return nil, err
		}
		if extra.err == nil && !source.IsPartialName(path.Base(extra.path)) {
			extra.err = CheckReplaceable(ctx, d.archive, d.Comparer.Cache, d.Local, extra.path, extra.path)
		}
		if extra.err != nil && !errors.Is(extra.err, fs.ErrPermission) {
			return nil, extra.err
		}
	}
	return extras, nil
}

// isKept reports whether the local entry name, which the archive lacks, must stay. Version-control data does unless
// the archive has it too, since publish leaves it out.
func (d *treeDownload) isKept(name string, expected pathSet) bool {
	if versionControl := source.FindVersionControl(name); versionControl != "" && !expected[versionControl] {
		return true
	}
	return slices.ContainsFunc(d.KeptPaths, func(kept string) bool {
		return strings.HasPrefix(name+"/", kept+"/") || strings.HasPrefix(kept, name+"/")
	})
}

// deleteExtra deletes every entry that it can. The error names the first maxFailureCount others.
func (d *treeDownload) deleteExtra(extras []extraEntry) error {
	var failures []error
	isKept := map[string]bool{}
	for _, extra := range extras {
		if isKept[extra.path] {
			continue
		}
		err := extra.err
		if err == nil {
			err = d.Local.Remove(extra.path)
		}
		switch {
		case errors.Is(err, fs.ErrNotExist):
		case extra.isDirectory && errors.Is(err, fs.ErrExist): // It is not empty: it has a kept file, or one added since the plan.
		case err != nil:
			isKept[extra.path] = true
			if len(failures) < maxFailureCount {
				failures = append(failures, fmt.Errorf("delete %q: %w", extra.path, err))
			}
		case !extra.isDirectory:
			d.report.summary.DeletedCount++
		}
	}
	if len(isKept) == 0 {
		return nil
	}
	return fmt.Errorf("%w\n%d entries that the archive lacks were not deleted", errors.Join(failures...), len(isKept))
}
