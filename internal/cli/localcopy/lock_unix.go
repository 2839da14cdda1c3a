//go:build unix

package localcopy

import (
	"errors"
	"os"
	"syscall"
)

// isHeldElsewhere locks file if it can. It returns false on a file system without locks.
func isHeldElsewhere(file *os.File) bool {
	return errors.Is(syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK)
}
