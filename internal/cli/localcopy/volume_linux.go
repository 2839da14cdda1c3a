package localcopy

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// syncfsTypes lists the file systems whose syncfs is as durable as fsync. That of FUSE, for one, may do nothing.
var syncfsTypes = []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC}

type linuxVolume struct {
	// directory is opened before any write, so that syncfs reports every failure.
	directory *os.File
	status    syscall.Stat_t
}

// openVolume returns the volume of root, or nil if it cannot be synced as a whole.
func openVolume(root *os.Root) volume {
	directory, err := root.Open(".")
	if err != nil {
		return nil
	}
	opened := &linuxVolume{directory: directory}
	var fileSystem syscall.Statfs_t
	err = errors.Join(syscall.Fstat(int(directory.Fd()), &opened.status), syscall.Fstatfs(int(directory.Fd()), &fileSystem))
	if err != nil || !slices.Contains(syncfsTypes, uint32(fileSystem.Type)) {
		_ = directory.Close() // It is read-only.
		return nil
	}
	return opened
}

func (v *linuxVolume) Close() error { return v.directory.Close() }

func (v *linuxVolume) containsFile(info fs.FileInfo) bool {
	status, ok := info.Sys().(*syscall.Stat_t)
	return ok && status.Dev == v.status.Dev
}

func (v *linuxVolume) syncAll() error {
	// The fsync flushes the device's cache after the last metadata write, on ext4 without a journal too.
	return errors.Join(unix.Syncfs(int(v.directory.Fd())), v.directory.Sync())
}

// checkWriteback is needed before Linux 5.8, whose syncfs reports no write errors.
func (v *linuxVolume) checkWriteback(file *os.File) error {
	return os.NewSyscallError("sync_file_range", unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE))
}
