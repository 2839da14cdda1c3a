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
	if syscall.Fstat(int(directory.Fd()), &opened.status) != nil || !durable.HasDurableSyncfs(directory) {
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

func (v *linuxVolume) syncAll() error { return durable.SyncVolume(v.directory) }

// checkWriteback is needed before Linux 5.8, whose syncfs reports no write errors.
func (v *linuxVolume) checkWriteback(file *os.File) error {
	return os.NewSyscallError("sync_file_range", unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE))
}

// startWriteback does not wait for the disk. The later sync reports any failure.
func startWriteback(file *os.File, offset, length int64) {
	_ = unix.SyncFileRange(int(file.Fd()), offset, length, unix.SYNC_FILE_RANGE_WRITE)
}
