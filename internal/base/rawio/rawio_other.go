//go:build !linux

package rawio

import (
	"net"
	"os"
)

// Wrap returns connection.
func Wrap(connection net.Conn) net.Conn { return connection }

// ReadAt is file.ReadAt.
func ReadAt(file *os.File, data []byte, offset int64) (int, error) { return file.ReadAt(data, offset) }

// ReadChangeTime returns the file's modification time in nanoseconds, or 0.
func ReadChangeTime(file *os.File) int64 {
	info, err := file.Stat()
	if err != nil {
		return 0
	}
	return info.ModTime().UnixNano()
}

// CreateMemoryFile returns nil.
func CreateMemoryFile() *os.File { return nil }
