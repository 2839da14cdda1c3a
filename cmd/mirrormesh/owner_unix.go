//go:build unix

package main

import (
	"os"
	"syscall"
)

// copyOwner gives path to the owner of reference if this process is root. The service account
// that owns the data directory can then read the server's key, and no other key.
func copyOwner(reference, path string) error {
	info, err := os.Stat(reference)
	if err != nil || os.Geteuid() != 0 {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	return os.Chown(path, int(owner.Uid), int(owner.Gid))
}
