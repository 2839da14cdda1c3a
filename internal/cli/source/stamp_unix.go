//go:build unix

package source

import (
	"os"

	"golang.org/x/sys/unix"
)

func readStamp(file *os.File) (fileStamp, error) {
	var status unix.Stat_t
	err := unix.Fstat(int(file.Fd()), &status)
	return fileStamp{Identity: status.Ino, ChangeUnixNano: status.Ctim.Nano()}, err
}
