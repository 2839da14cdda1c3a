package hashcache

import (
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// changeTimeTypes store a change time.
var changeTimeTypes = []string{"apfs", "hfs", "zfs", "nfs"}

func getChangeTime(status *syscall.Stat_t) int64 { return status.Ctimespec.Nano() }

func readDeviceTraits(path string) (deviceTraits, error) {
	var fileSystem unix.Statfs_t
	err := unix.Statfs(path, &fileSystem)
	return deviceTraits{isLocal: fileSystem.Flags&unix.MNT_LOCAL != 0, showsChanges: slices.Contains(changeTimeTypes, unix.ByteSliceToString(fileSystem.Fstypename[:]))}, err
}
