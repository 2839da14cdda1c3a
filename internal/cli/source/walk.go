package source

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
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
	switch {
	case w.exclude(w.Filter, name, isDirectory):
		return nil
	case err != nil:
	case !isDirectory:
		err = w.addRegularFile(name, info)
	case slices.ContainsFunc(w.ancestors, func(ancestor fs.FileInfo) bool { return os.SameFile(ancestor, info) }):
		err = fmt.Errorf("%q is a link to a directory that contains it", name)
	default:
		return w.walkDirectory(name, info, isLinked || !entry.IsDir())
	}
	if err != nil && w.SkipSpecial && !entry.Type().IsRegular() && !entry.IsDir() {
		w.Skipped = append(w.Skipped, name)
		return nil
	}
	return err
}
