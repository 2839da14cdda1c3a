package ledger

import (
	"errors"
	"io/fs"
	"regexp"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var (
	pebbleFileName = regexp.MustCompile(`^(\d{6,}\.(sst|log|blob)|(MANIFEST|OPTIONS)-\d+|marker\..+|.+\.dbtmp|CURRENT|LOCK)$`)
	dataFileName   = regexp.MustCompile(`^\d{6,}\.(sst|log|blob)$`)
)

// Discard deletes the closed ledger in directory, and keeps the files of other programs there. If it
// is interrupted, the next [Open] finds either the old ledger or none.
func Discard(directory string) error { return discard(vfs.Default, directory) }

func discard(fileSystem vfs.FS, directory string) error {
	return discardPath(fileSystem, directory, directory)
}

// discardPath renames the ledger at path, and then deletes it. Files of other programs move to directory.
func discardPath(fileSystem vfs.FS, path, directory string) error {
	discarded := path + ".discarded"
	if err := deleteDiscarded(fileSystem, discarded, directory); err != nil {
		return err
	}
	if err := fileSystem.Rename(path, discarded); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return deleteDiscarded(fileSystem, discarded, directory)
}

// deleteDiscarded first moves every file that is not the ledger's back to directory.
func deleteDiscarded(fileSystem vfs.FS, discarded, directory string) error {
	names, err := fileSystem.List(discarded)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, name := range names {
		if name == rebuildDirectoryName || pebbleFileName.MatchString(name) {
			continue
		}
		if err := fileSystem.MkdirAll(directory, 0o755); err != nil {
			return err
		}
		if err := fileSystem.Rename(fileSystem.PathJoin(discarded, name), fileSystem.PathJoin(directory, name)); err != nil {
			return err
		}
	}
	return fileSystem.RemoveAll(discarded)
}
