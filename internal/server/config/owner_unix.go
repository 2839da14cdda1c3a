//go:build unix

package config

import (
	"io/fs"
	"os"
	"syscall"
)

// restoreOwner gives path the owner and group in previous. Only root is sure to be allowed to.
func restoreOwner(path string, previous fs.FileInfo) error {
	owner := previous.Sys().(*syscall.Stat_t)
	if err := os.Chown(path, int(owner.Uid), int(owner.Gid)); os.Geteuid() == 0 {
		return err
	}
	return nil
}
