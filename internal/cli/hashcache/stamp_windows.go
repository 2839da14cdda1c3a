package hashcache

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"unsafe"

	"golang.org/x/sys/windows"
)

// basicInfo is FILE_BASIC_INFO.
type basicInfo struct {
	creationTime, accessTime, writeTime, changeTime windows.Filetime
	attributes, _                                   uint32
}

// convertInfo fails, since only a handle has the change time.
func convertInfo(fs.FileInfo) (stamp, bool) { return stamp{}, false }

func readStamp(file *os.File) (stamp, error) {
	var basic basicInfo
	var identity windows.ByHandleFileInformation
	var basicErr, identityErr error
	connection, err := file.SyscallConn()
	if err == nil {
		err = connection.Control(func(handle uintptr) {
			basicErr = windows.GetFileInformationByHandleEx(windows.Handle(handle), windows.FileBasicInfo, (*byte)(unsafe.Pointer(&basic)), uint32(unsafe.Sizeof(basic)))
			identityErr = windows.GetFileInformationByHandle(windows.Handle(handle), &identity)
		})
	}
	return stamp{
		device: uint64(identity.VolumeSerialNumber), inode: uint64(identity.FileIndexHigh)<<32 | uint64(identity.FileIndexLow),
		size:             int64(identity.FileSizeHigh)<<32 | int64(identity.FileSizeLow),
		modifiedUnixNano: basic.writeTime.Nanoseconds(), changedUnixNano: basic.changeTime.Nanoseconds(),
	}, errors.Join(err, basicErr, identityErr)
}

func isLocalFileSystem(path string) bool {
	root, err := windows.UTF16PtrFromString(filepath.VolumeName(path) + `\`)
	return err == nil && windows.GetDriveType(root) == windows.DRIVE_FIXED
}
