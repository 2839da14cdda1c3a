package hashcache

import (
	"errors"
	"io/fs"
	"os"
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

// readDeviceTraits trusts no share, since Samba calls itself NTFS and reports the modification time as the change time.
func readDeviceTraits(path string) (deviceTraits, error) {
	var root, kind [windows.MAX_PATH + 1]uint16
	encodedPath, err := windows.UTF16PtrFromString(path)
	if err == nil {
		err = windows.GetVolumePathName(encodedPath, &root[0], uint32(len(root)))
	}
	var serialNumber uint32
	if err == nil {
		err = windows.GetVolumeInformation(&root[0], nil, 0, &serialNumber, nil, nil, &kind[0], uint32(len(kind)))
	}
	isLocal, name := windows.GetDriveType(&root[0]) == windows.DRIVE_FIXED, windows.UTF16ToString(kind[:])
	return deviceTraits{isLocal: isLocal, showsChanges: isLocal && (name == "NTFS" || name == "ReFS"), volumeID: uint64(serialNumber)}, err
}

// isOwnFile leaves the decision to the access control list of the cache directory.
func isOwnFile(fs.FileInfo) bool { return true }
