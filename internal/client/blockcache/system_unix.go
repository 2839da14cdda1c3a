//go:build unix

package blockcache

import (
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// isPrivate reports whether only this user can write to the file. A checksum does not detect a forged block.
func isPrivate(info fs.FileInfo) bool {
	status, ok := info.Sys().(*syscall.Stat_t)
	return ok && int(status.Uid) == os.Geteuid() && info.Mode().Perm()&0o077 == 0
}

// measureFreeBytes returns 0 after a failure.
func measureFreeBytes(directory string) int64 {
	var volume unix.Statfs_t
	_ = unix.Statfs(directory, &volume)
	return int64(volume.Bavail * uint64(volume.Bsize))
}

// adviseRandomAccess keeps a page fault from reading, and a write from allocating, the surrounding pages.
func adviseRandomAccess(mapping []byte) { _ = unix.Madvise(mapping, unix.MADV_RANDOM) }
