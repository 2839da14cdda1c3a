package objectstore

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

const canSyncVolume = true

// syncVolume makes every write to the volume that holds path durable. Linux reports write
// errors through syncfs since version 5.8.
func syncVolume(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(os.NewSyscallError("syncfs", unix.Syncfs(int(file.Fd()))), file.Close())
}
