package source

import (
	"unsafe"

	"golang.org/x/sys/windows"
)

// basicInfo is FILE_BASIC_INFO.
type basicInfo struct {
	creationTime                      uint64
	accessTime, writeTime, changeTime windows.Filetime
	attributes, _                     uint32
}

func readDescriptorStamp(descriptor uintptr) (fileStamp, error) {
	var info basicInfo
	err := windows.GetFileInformationByHandleEx(windows.Handle(descriptor), windows.FileBasicInfo, (*byte)(unsafe.Pointer(&info)), uint32(unsafe.Sizeof(info)))
	return fileStamp{Identity: info.creationTime, ChangeUnixNano: info.changeTime.Nanoseconds()}, err
}
