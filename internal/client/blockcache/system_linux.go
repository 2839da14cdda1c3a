package blockcache

import (
	"slices"

	"golang.org/x/sys/unix"
)

const lustreMagic, gpfsMagic, beegfsMagic, panfsMagic, wekaMagic = 0x0bd00bd0, 0x47504653, 0x19830326, 0xaad7aaea, 0x18031977

var remoteTypes = []uint32{
	unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC, unix.CEPH_SUPER_MAGIC, unix.AFS_SUPER_MAGIC, unix.AFS_FS_MAGIC,
	unix.V9FS_MAGIC, unix.FUSE_SUPER_MAGIC, lustreMagic, gpfsMagic, beegfsMagic, panfsMagic, wekaMagic,
}

func isRemote(directory string) bool {
	var volume unix.Statfs_t
	return unix.Statfs(directory, &volume) == nil && slices.Contains(remoteTypes, uint32(volume.Type))
}
