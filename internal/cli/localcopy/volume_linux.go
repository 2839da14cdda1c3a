package localcopy

import (
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
)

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
	if syscall.Fstat(int(directory.Fd()), &opened.status) != nil || (!durable.HasDurableSyncfs(directory) && !isInMemory(directory)) {
		_ = directory.Close() // It is read-only.
		return nil
	}
	return opened
}

func isInMemory(directory *os.File) bool {
	var fileSystem unix.Statfs_t
	return unix.Fstatfs(int(directory.Fd()), &fileSystem) == nil && fileSystem.Type == unix.TMPFS_MAGIC
}

func (v *linuxVolume) Close() error { return v.directory.Close() }

func (v *linuxVolume) containsFile(info fs.FileInfo) bool {
	status, ok := info.Sys().(*syscall.Stat_t)
	return ok && status.Dev == v.status.Dev
}

func (v *linuxVolume) syncAll() error { return durable.SyncVolume(v.directory) }

func (v *linuxVolume) checkWriteback(directory *os.Root, name string) error {
	if durable.ReportsSyncfsErrors() {
		return nil
	}
	return reopenFile(directory, name, func(file *os.File) error {
		return os.NewSyscallError("sync_file_range", unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE))
	})
}

// startWriteback does not wait for the disk. The later sync reports any failure.
func startWriteback(file *os.File, offset, length int64) {
	_ = unix.SyncFileRange(int(file.Fd()), offset, length, unix.SYNC_FILE_RANGE_WRITE)
}
