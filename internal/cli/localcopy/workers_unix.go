//go:build unix

package localcopy

import "syscall"

// getDescriptorLimit returns the number of files that the process may open, or 0 if it is unknown.
func getDescriptorLimit() int {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 0
	}
	return int(min(limit.Cur, 1<<30))
}
