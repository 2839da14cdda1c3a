package benchmark

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// evictFile drops the clean pages of path from the page cache. Its inode stays cached.
func evictFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
}
