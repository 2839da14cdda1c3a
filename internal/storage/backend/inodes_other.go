//go:build !linux

package backend

// countInodes reports no limit on inodes.
func countInodes(string) (freeCount, totalCount uint64) { return 0, 0 }
