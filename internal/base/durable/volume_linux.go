package durable

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// syncfsTypes lists the file systems whose syncfs is as durable as fsync. That of FUSE, for one, may do nothing.
var syncfsTypes = []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC}

// HasDurableSyncfs reports whether [SyncVolume] may replace an fsync of each file on the volume of directory.
func HasDurableSyncfs(directory *os.File) bool {
	var fileSystem unix.Statfs_t
	return unix.Fstatfs(int(directory.Fd()), &fileSystem) == nil && slices.Contains(syncfsTypes, uint32(fileSystem.Type))
}

// ReportsSyncfsErrors is true from Linux 5.8. The syncfs of an earlier kernel succeeds after a failed write.
var ReportsSyncfsErrors = sync.OnceValue(func() bool {
	var name unix.Utsname
	var major, minor int
	if unix.Uname(&name) == nil {
		_, _ = fmt.Sscanf(unix.ByteSliceToString(name.Release[:]), "%d.%d", &major, &minor) // An unknown release counts as old.
	}
	return major > 5 || (major == 5 && minor >= 8)
})

// SyncVolume syncs the volume of directory. It reports write errors since the opening of directory, from Linux 5.8.
func SyncVolume(directory *os.File) error {
	// The fsync flushes the device's cache after the last metadata write, on ext4 without a journal too.
	return errors.Join(os.NewSyscallError("syncfs", unix.Syncfs(int(directory.Fd()))), directory.Sync())
}
