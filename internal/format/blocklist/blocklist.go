// Package blocklist names the files that one operator must not send to readers.
//
// Invariant: an entry that could never match a file is an error, so a mistyped
// block does not go unnoticed.
package blocklist

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// List is immutable. A nil *List is empty.
type List struct {
	ids map[content.ID]bool
	// paths holds files and directories, without a trailing slash.
	paths map[string]bool
	// entries holds what each entry names.
	entries []parsedEntry
}

// parsedEntry has the ID, or else the paths, that text may mean.
type parsedEntry struct {
	text  string
	id    content.ID
	paths []string
}

// Parse accepts paths, directories and "blake3:HEX". An entry that starts with /files/ also names the path of that URL.
func Parse(entries []string) (*List, error) {
	if len(entries) == 0 {
		return nil, nil
	}
	list := &List{ids: map[content.ID]bool{}, paths: map[string]bool{}}
	for _, entry := range entries {
		if err := list.add(entry); err != nil {
			return nil, fmt.Errorf("entry %q: %w", entry, err)
		}
	}
	return list, nil
}

func (l *List) add(entry string) error {
	if text, ok := strings.CutPrefix(entry, "blake3:"); ok {
		id, err := signing.ParseHash(text)
		l.ids[id], l.entries = true, append(l.entries, parsedEntry{text: entry, id: id})
		return err
	}
	if strings.HasPrefix(entry, "sha256:") {
		return errors.New("name the file by its path or as blake3:HEX")
	}
	paths := []string{strings.Trim(entry, "/")}
	if escaped, isURLPath := strings.CutPrefix(entry, "/files/"); isURLPath {
		if path, err := url.PathUnescape(strings.TrimSuffix(escaped, "/")); err == nil && manifest.ValidatePath(path) == nil {
			paths = append(paths, path)
		}
	}
	for _, path := range paths {
		l.paths[path] = true
	}
	l.entries = append(l.entries, parsedEntry{text: entry, paths: paths})
	return manifest.ValidatePath(paths[0])
}

// ListUnmatched returns the entries that name no version of a file in tree, and no ID for which hasID is true.
// An entry whose lookup fails counts as matched.
func (l *List) ListUnmatched(tree manifest.Tree, hasID func(content.ID) bool) (unmatched []string) {
	if l == nil {
		return nil
	}
	hasPath := func(path string) bool {
		_, isFound, err := tree.Latest(path)
		scanErr := tree.Scan(path+"/", manifest.Key{}, func(manifest.Entry) bool { isFound = true; return false })
		return isFound || err != nil || scanErr != nil
	}
	for _, entry := range l.entries {
		if !slices.ContainsFunc(entry.paths, hasPath) && (entry.paths != nil || !hasID(entry.id)) {
			unmatched = append(unmatched, entry.text)
		}
	}
	return unmatched
}

// Contains reports whether l names id, path or a directory above path.
func (l *List) Contains(id content.ID, path string) bool {
	if l == nil {
		return false
	}
	for ; path != ""; path = path[:max(strings.LastIndexByte(path, '/'), 0)] {
		if l.paths[path] {
			return true
		}
	}
	return l.ids[id]
}
