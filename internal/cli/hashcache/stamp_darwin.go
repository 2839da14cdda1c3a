package hashcache

import (
	"syscall"

	"golang.org/x/sys/unix"
)

func getChangeTime(status *syscall.Stat_t) int64 { return status.Ctimespec.Nano() }

func isLocalFileSystem(path string) bool {
	var fileSystem unix.Statfs_t
	return unix.Statfs(path, &fileSystem) == nil && fileSystem.Flags&unix.MNT_LOCAL != 0
}
