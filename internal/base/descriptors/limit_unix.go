//go:build unix

package descriptors

import (
	"math"
	"syscall"
)

// readLimit returns the soft limit, which the Go runtime has raised to the hard one.
func readLimit() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return FullLimit
	}
	return int(min(limit.Cur, math.MaxInt32))
}
