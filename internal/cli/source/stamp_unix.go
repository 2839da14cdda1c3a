//go:build unix

package source

import (
	"golang.org/x/sys/unix"
)

func readDescriptorStamp(descriptor uintptr) (fileStamp, error) {
	var status unix.Stat_t
	err := unix.Fstat(int(descriptor), &status)
	return fileStamp{Identity: status.Ino, ChangeUnixNano: status.Ctim.Nano()}, err
}
