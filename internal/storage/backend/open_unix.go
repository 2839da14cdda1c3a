//go:build unix

package backend

import (
	"syscall"

	"golang.org/x/sys/unix"
)

const noFollowFlag = syscall.O_NOFOLLOW

func (osFileSystem) CheckWritable(directory string) error {
	return unix.Access(directory, unix.W_OK|unix.X_OK)
}
