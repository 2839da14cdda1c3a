package durable

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"regexp"
)

// maxLinkDepth is the number of symbolic links that Linux follows in one path.
const maxLinkDepth = 40

// descriptorDirectoryPattern matches the directories that list the open files of a process.
var descriptorDirectoryPattern = regexp.MustCompile(`^(/dev|/proc/.+)/fd$`)

// IsStream reports whether path must be written in place: renaming a file over a device, a
// pipe or a link to an open descriptor, such as /dev/stdout, would destroy it.
func IsStream(path string) bool {
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() {
		return err == nil
	}
	for range maxLinkDepth {
		directory, err := filepath.EvalSymlinks(filepath.Dir(path))
		if err == nil && descriptorDirectoryPattern.MatchString(directory) {
			return true
		}
		if path, err = os.Readlink(path); err != nil {
			return false
		}
		if !filepath.IsAbs(path) {
			path = filepath.Join(directory, path)
		}
	}
	return false
}

// OpenStream opens a path for which [IsStream] is true.
func OpenStream(path string) (*os.File, error) { return os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0) }

// WriteOutput writes data to a path that a user has named: in place to a stream, and otherwise like [WriteFile],
// but also on a file system without fsync.
func WriteOutput(path string, data []byte) error { return CopyOutput(path, bytes.NewReader(data)) }

// CopyOutput is [WriteOutput] for the bytes of contents.
func CopyOutput(path string, contents io.Reader) error {
	if !IsStream(path) {
		return publishFile(path, contents, 0o644, os.Rename, SyncIfSupported)
	}
	stream, err := OpenStream(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(stream, contents)
	return errors.Join(err, stream.Close())
}
