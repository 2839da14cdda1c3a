//go:build unix

package hashcache

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

func convertInfo(info fs.FileInfo) (stamp, bool) {
	status, ok := info.Sys().(*syscall.Stat_t)
	if !ok {
		return stamp{}, false
	}
	//nolint:unconvert // The type of Dev depends on the system.
	return stamp{device: uint64(status.Dev), inode: status.Ino, size: info.Size(), modifiedUnixNano: info.ModTime().UnixNano(), changedUnixNano: getChangeTime(status)}, true
}

func readStamp(file *os.File) (stamp, error) {
	info, err := file.Stat()
	if err != nil {
		return stamp{}, err
	}
	if current, ok := convertInfo(info); ok {
		return current, nil
	}
	return stamp{}, errors.ErrUnsupported
}

// isOwnFile reports whether this user owns the file. Another user could store any hash in it.
func isOwnFile(info fs.FileInfo) bool {
	status, ok := info.Sys().(*syscall.Stat_t)
	return ok && int(status.Uid) == os.Geteuid()
}
