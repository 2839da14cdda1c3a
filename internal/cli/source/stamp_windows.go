package source

import (
	"os"
	"unsafe"

	"golang.org/x/sys/windows"
)

// basicInfo is FILE_BASIC_INFO.
type basicInfo struct {
	creationTime                      uint64
	accessTime, writeTime, changeTime windows.Filetime
	attributes, _                     uint32
}

func readStamp(file *os.File) (fileStamp, error) {
	var info basicInfo
	err := windows.GetFileInformationByHandleEx(windows.Handle(file.Fd()), windows.FileBasicInfo, (*byte)(unsafe.Pointer(&info)), uint32(unsafe.Sizeof(info)))
	return fileStamp{Identity: info.creationTime, ChangeUnixNano: info.changeTime.Nanoseconds()}, err
}
