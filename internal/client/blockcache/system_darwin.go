package blockcache

import "golang.org/x/sys/unix"

func isRemote(directory string) bool {
	var volume unix.Statfs_t
	return unix.Statfs(directory, &volume) == nil && volume.Flags&unix.MNT_LOCAL == 0
}
