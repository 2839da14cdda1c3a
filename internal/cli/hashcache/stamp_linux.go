package hashcache

import (
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	zfsMagic    = 0x2fc12fc1
	lustreMagic = 0x0bd00bd0
	gpfsMagic   = 0x47504653
	beeGFSMagic = 0x19830326
)

// The file systems of both lists store a change time. SMB is absent because Samba reports the modification time instead.
var (
	diskTypes    = []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.BCACHEFS_SUPER_MAGIC, unix.OVERLAYFS_SUPER_MAGIC, zfsMagic}
	networkTypes = []uint32{unix.NFS_SUPER_MAGIC, unix.CEPH_SUPER_MAGIC, lustreMagic, gpfsMagic, beeGFSMagic}
)

func getChangeTime(status *syscall.Stat_t) int64 { return status.Ctim.Nano() }

func readDeviceTraits(path string) (deviceTraits, error) {
	var fileSystem unix.Statfs_t
	err := unix.Statfs(path, &fileSystem)
	kind := uint32(fileSystem.Type)
	if !slices.Contains(diskTypes, kind) {
		return deviceTraits{isLocal: kind == unix.TMPFS_MAGIC, showsChanges: slices.Contains(networkTypes, kind)}, err
	}
	volumeID := uint64(uint32(fileSystem.Fsid.Val[0]))<<32 | uint64(uint32(fileSystem.Fsid.Val[1]))
	return deviceTraits{isLocal: true, showsChanges: true, isOverlay: kind == unix.OVERLAYFS_SUPER_MAGIC, volumeID: volumeID}, err
}

// hasBirthTime is true on the file systems of disks, and false in a SquashFS, EROFS or ISO 9660 image.
func hasBirthTime(path string) bool {
	var status unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &status) == nil && status.Mask&unix.STATX_BTIME != 0
}
