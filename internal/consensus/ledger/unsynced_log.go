package ledger

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
)

// syncLogs makes the write-ahead logs in directory read as they would after a power loss. An opening for
// writing does not need it, since that copies the logs to synced tables.
func syncLogs(fileSystem vfs.FS, directory string) error {
	names, err := fileSystem.List(directory)
	for _, name := range names {
		if err == nil && strings.HasSuffix(name, ".log") {
			err = syncLog(fileSystem, fileSystem.PathJoin(directory, name))
		}
	}
	return err
}

func syncLog(fileSystem vfs.FS, path string) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	if err = file.Sync(); err == nil && file.Fd() != vfs.InvalidFd {
		err = durable.DropPageCache(file.Fd())
	}
	return errors.Join(err, file.Close())
}
