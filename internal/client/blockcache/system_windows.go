package blockcache

import (
	"io/fs"
	"path/filepath"

	"golang.org/x/sys/windows"
)

// isPrivate relies on the access list of the user's cache directory.
func isPrivate(fs.FileInfo) bool { return true }

func isRemote(directory string) bool {
	root, err := windows.UTF16PtrFromString(filepath.VolumeName(directory) + `\`)
	return err == nil && windows.GetDriveType(root) == windows.DRIVE_REMOTE
}

// measureFreeBytes returns 0 after a failure.
func measureFreeBytes(directory string) int64 {
	var freeBytes uint64
	if name, err := windows.UTF16PtrFromString(directory); err == nil {
		_ = windows.GetDiskFreeSpaceEx(name, &freeBytes, nil, nil)
	}
	return int64(freeBytes)
}

func adviseRandomAccess([]byte) {}
