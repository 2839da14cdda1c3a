package hashcache

import (
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

const zfsMagic = 0x2fc12fc1

var localTypes = []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.TMPFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC, zfsMagic}

func getChangeTime(status *syscall.Stat_t) int64 { return status.Ctim.Nano() }

// isLocalFileSystem reports whether the times of path come from this machine's clock, and Stat is never outdated.
func isLocalFileSystem(path string) bool {
	var fileSystem unix.Statfs_t
	return unix.Statfs(path, &fileSystem) == nil && slices.Contains(localTypes, uint32(fileSystem.Type))
}
