//go:build unix

package main

import (
	"errors"
	"os"
	"os/user"
	"strconv"
	"syscall"
)

// serviceAccount is the user that the package creates and the systemd unit runs as.
const serviceAccount = "mirrormesh"

// assignToServiceAccount gives path to the service account, if that exists and this process is root.
func assignToServiceAccount(path string) error {
	account, err := user.Lookup(serviceAccount)
	if _, isUnknown := errors.AsType[user.UnknownUserError](err); isUnknown || os.Geteuid() != 0 {
		return nil
	} else if err != nil {
		return err
	}
	userID, userErr := strconv.Atoi(account.Uid)
	groupID, groupErr := strconv.Atoi(account.Gid)
	if err := errors.Join(userErr, groupErr); err != nil {
		return err
	}
	return os.Chown(path, userID, groupID)
}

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
