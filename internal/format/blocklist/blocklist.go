// Package blocklist names the files that one operator must not send to readers.
//
// Invariant: an entry that could never match a file is an error, so a mistyped
// block does not go unnoticed.
package blocklist

import (
	"errors"
	"fmt"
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
}

// Parse accepts paths, directories and "blake3:HEX".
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
		l.ids[id] = true
		return err
	}
	if strings.HasPrefix(entry, "sha256:") {
		return errors.New("name the file by its path or as blake3:HEX")
	}
	path := strings.Trim(entry, "/")
	l.paths[path] = true
	return manifest.ValidatePath(path)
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
