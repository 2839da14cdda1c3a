//go:build unix

package doctor

import "syscall"

// findDevice returns the device of the volume that holds path.
func findDevice(path string) (device uint64, found bool) {
	var info syscall.Stat_t
	err := syscall.Stat(path, &info)
	return uint64(info.Dev), err == nil //nolint:unconvert // Its type depends on the system.
}
