//go:build !linux

package gateway

import "os"

// readChangeTime returns the file's modification time in nanoseconds, or 0.
func readChangeTime(file *os.File) int64 {
	info, err := file.Stat()
	if err != nil {
		return 0
	}
	return info.ModTime().UnixNano()
}

func createMemoryFile() *os.File { return nil }
