//go:build unix

package doctor

import "syscall"

// isMountPoint reports whether directory is on another device than its parent.
func isMountPoint(directory string) bool {
	var own, parent syscall.Stat_t
	return syscall.Stat(directory, &own) == nil && syscall.Stat(directory+"/..", &parent) == nil && own.Dev != parent.Dev
}
