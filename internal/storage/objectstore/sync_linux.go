package objectstore

import (
	"os"

	"golang.org/x/sys/unix"
)

func (osFileSystem) OpenVolume(path string) (File, error) {
	file, err := os.Open(path)
	return volumeFile{file}, err
}

type volumeFile struct{ *os.File }

// Sync reports write errors since Linux 5.8.
func (f volumeFile) Sync() error { return os.NewSyscallError("syncfs", unix.Syncfs(int(f.Fd()))) }
