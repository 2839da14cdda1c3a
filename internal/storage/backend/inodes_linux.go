package backend

import "golang.org/x/sys/unix"

// countInodes returns the free and the total inodes of the volume that holds path, or zeros if it has no such limit.
func countInodes(path string) (freeCount, totalCount uint64) {
	var volume unix.Statfs_t
	if unix.Statfs(path, &volume) != nil {
		return 0, 0 // The measurement of its bytes reports the error.
	}
	return volume.Ffree, volume.Files
}
