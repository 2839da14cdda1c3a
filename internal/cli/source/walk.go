package source

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"unicode/utf8"
)

// maxLinkedEntryCount bounds the entries reached through links to directories, which can multiply each other.
const maxLinkedEntryCount = 1 << 22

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
	entries, err := fs.ReadDir(w.root.FS(), directory)
	if err != nil {
		return err
	}
	if isLinked {
		w.linkedEntryCount += len(entries)
	}
	if w.linkedEntryCount > maxLinkedEntryCount {
		return fmt.Errorf("links to directories add more than %d entries, up to %q", maxLinkedEntryCount, directory)
	}
	w.ancestors = append(w.ancestors, info)
	for _, entry := range entries {
		if err := w.addEntry(path.Join(directory, entry.Name()), entry, isLinked); err != nil {
			return err
		}
	}
	w.ancestors = w.ancestors[:len(w.ancestors)-1]
	return nil
}

func (w *walker) addEntry(name string, entry fs.DirEntry, isLinked bool) error {
	info, err := w.statFile(name)
	isDirectory := entry.IsDir() || (err == nil && info.IsDir())
	if w.exclude(w.Filter, name, isDirectory) {
		return nil
	}
	entryType := entry.Type()
	if err == nil && (isLinked || entryType&fs.ModeSymlink != 0) {
		if err = w.checkLinkTarget(name, isDirectory); err != nil {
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

// checkLinkTarget fails if name, which is or is under a link, resolves to content that the filter leaves out.
func (w *walker) checkLinkTarget(name string, isDirectory bool) error {
	root, rootErr := filepath.EvalSymlinks(w.root.Name())
	resolved, resolveErr := filepath.EvalSymlinks(filepath.Join(root, filepath.FromSlash(name)))
	target, err := filepath.Rel(root, resolved)
	if err := cmp.Or(rootErr, resolveErr, err); err != nil {
		return fmt.Errorf("resolve %q: %w", name, err)
	}
	target = filepath.ToSlash(target)
	isAnnexed := strings.Contains("/"+target, "/.git/annex/objects/") // git-annex keeps the working tree's files there.
	if !isAnnexed && (w.Filter.MatchesPattern(target, isDirectory) || w.Filter.findVersionControl(target) != "") {
		return fmt.Errorf("%q resolves to %q, which is left out; remove the link, or pass --exclude or --skip-special", name, target)
	}
	return nil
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
