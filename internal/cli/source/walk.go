package source

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"unicode/utf8"
)

// maxLinkedEntryCount bounds the entries reached through links to directories, which can multiply each other.
const maxLinkedEntryCount = 1 << 22

// directoryBatchCount bounds the entries of one directory that are in memory.
const directoryBatchCount = 4096

// maxLinkChainLength bounds the links that lead from one name to its file.
const maxLinkChainLength = 255

// annexObjectPattern matches the paths at which git-annex keeps the files of a working tree or of a submodule.
var annexObjectPattern = regexp.MustCompile(`(^|/)\.git/(modules/.+/)?annex/objects/`)

// walker lists a directory tree.
type walker struct {
	*Tree
	Options
	// ancestors are the directories being listed, outermost first.
	ancestors        []fs.FileInfo
	linkedEntryCount int
}

func (t *Tree) walk(options Options) error {
	info, err := t.root.Stat(".")
	if err != nil {
		return err
	}
	return (&walker{Tree: t, Options: options}).walkDirectory(".", info, false)
}

func (w *walker) walkDirectory(directory string, info fs.FileInfo, isLinked bool) error {
	if !utf8.ValidString(directory) {
		return fmt.Errorf("directory name %q is not valid UTF-8", directory)
	}
	w.ancestors = append(w.ancestors, info)
	for entry, err := range readDirectory(w.root.FS(), directory) {
		if isLinked {
			w.linkedEntryCount++
		}
		if w.linkedEntryCount > maxLinkedEntryCount {
			return fmt.Errorf("links to directories add more than %d entries, up to %q", maxLinkedEntryCount, directory)
		}
		if err == nil {
			err = w.addEntry(path.Join(directory, entry.Name()), entry, isLinked)
		}
		if err != nil {
			return err
		}
	}
	w.ancestors = w.ancestors[:len(w.ancestors)-1]
	return nil
}

// readDirectory yields the entries of directory, sorted only within runs of directoryBatchCount. An error is last.
func readDirectory(root fs.FS, directory string) iter.Seq2[fs.DirEntry, error] {
	return func(yield func(fs.DirEntry, error) bool) {
		file, err := root.Open(directory)
		if err != nil {
			yield(nil, err)
			return
		}
		defer func() { _ = file.Close() }()
		for err == nil {
			var entries []fs.DirEntry
			entries, err = file.(fs.ReadDirFile).ReadDir(directoryBatchCount)
			slices.SortFunc(entries, func(left, right fs.DirEntry) int { return cmp.Compare(left.Name(), right.Name()) })
			for _, entry := range entries {
				if !yield(entry, nil) {
					return
				}
			}
		}
		if !errors.Is(err, io.EOF) {
			yield(nil, err)
		}
	}
}

func (w *walker) addEntry(name string, entry fs.DirEntry, isLinked bool) error {
	info, err := entry.Info()
	if err != nil || !entry.Type().IsRegular() {
		info, err = w.statFile(name)
	}
	isDirectory := entry.IsDir() || (err == nil && info.IsDir())
	if w.exclude(w.Filter, name, isDirectory) {
		return nil
	}
	entryType := entry.Type()
	if err == nil && (isLinked || entryType&fs.ModeSymlink != 0) {
		if err = w.checkLinkTarget(w.Filter, name, isDirectory, "--exclude or --skip-special"); err != nil {
			entryType = fs.ModeSymlink // An entry under a link is skipped like a link.
		}
	}
	switch {
	case IsPartialName(entry.Name()):
		w.Skipped = append(w.Skipped, name)
		return nil
	case err != nil:
	case !isDirectory:
		err = w.addRegularFile(name, info)
	case slices.ContainsFunc(w.ancestors, func(ancestor fs.FileInfo) bool { return os.SameFile(ancestor, info) }):
		err = fmt.Errorf("%q is a link to a directory that contains it", name)
	default:
		return w.walkDirectory(name, info, isLinked || !entry.IsDir())
	}
	if err != nil && w.SkipSpecial && !entryType.IsRegular() && !entryType.IsDir() && w.isSkippable(name, err) {
		w.Skipped = append(w.Skipped, name)
		return nil
	}
	return err
}

// CheckLinkTargets fails if one of the files resolves to content that filter leaves out.
func (t *Tree) CheckLinkTargets(filter Filter) error {
	for file, err := range t.ListFiles() {
		if err == nil {
			err = t.checkLinkTarget(filter, file.Name, false, "--exclude")
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkLinkTarget fails if name resolves to or through a name that filter leaves out. The error suggests suggestedFlags.
func (t *Tree) checkLinkTarget(filter Filter, name string, isDirectory bool, suggestedFlags string) error {
	targets, err := t.resolveLinkChain(name)
	if err != nil {
		return fmt.Errorf("resolve %q: %w", name, err)
	}
	for _, target := range targets {
		if !annexObjectPattern.MatchString(target) && (filter.MatchesPattern(target, isDirectory) || filter.findVersionControl(target) != "") {
			return fmt.Errorf("%q resolves to %q, which is left out; remove the link, or pass %s", name, target, suggestedFlags)
		}
	}
	return nil
}

// resolveLinkChain returns name and each successive link target, with the links in their directories resolved.
func (t *Tree) resolveLinkChain(name string) ([]string, error) {
	root, err := filepath.EvalSymlinks(t.root.Name())
	if err != nil {
		return nil, err
	}
	var targets []string
	for current := filepath.Join(root, filepath.FromSlash(name)); len(targets) < maxLinkChainLength; {
		directory, base := filepath.Split(current)
		directory, resolveErr := filepath.EvalSymlinks(cmp.Or(directory, "."))
		current = filepath.Join(directory, base)
		info, statErr := os.Lstat(current)
		target, err := filepath.Rel(root, current)
		if err := cmp.Or(resolveErr, statErr, err); err != nil {
			return nil, err
		}
		targets = append(targets, filepath.ToSlash(target))
		if info.Mode()&fs.ModeSymlink == 0 {
			return targets, nil
		}
		link, err := os.Readlink(current)
		if err != nil {
			return nil, err
		}
		current = directory + string(filepath.Separator) + link // filepath.Join would remove a ".." that follows a link.
	}
	return nil, syscall.ELOOP
}

// isSkippable reports whether err is a property of the link or special file name, and no failure of the storage.
func (t *Tree) isSkippable(name string, err error) bool {
	if _, isSystemError := errors.AsType[syscall.Errno](err); !isSystemError {
		return true
	}
	// os.Root reports any failure to read a link as ELOOP or ENOTDIR, so the kernel must confirm the cause.
	_, err = os.Stat(filepath.Join(t.root.Name(), filepath.FromSlash(name)))
	code, _ := errors.AsType[syscall.Errno](err)
	return code.Is(fs.ErrNotExist) || code.Is(fs.ErrPermission) || slices.Contains([]syscall.Errno{syscall.ENOTDIR, syscall.ELOOP, syscall.ENAMETOOLONG}, code)
}
