// Package rawio makes the system calls of a read without involving Go's scheduler.
//
// An ordinary system call wakes the runtime's monitor thread, in case the call
// blocks. In a server that is idle between requests, that costs more CPU than
// the request does. See journal/http-server.md.
//
// Invariant: only a call that will not wait is made this way: one on a
// non-blocking socket, or on a part of a file that is in the page cache. On other
// systems than Linux, everything here is the standard library's behaviour.
package rawio

import "os"

// FileSender is implemented by a result of Wrap that supports sendfile.
type FileSender interface {
	// SendFile writes prefix and then length bytes of file, without a copy. It does
	// not use the file's position, and the caller keeps file open meanwhile.
	SendFile(prefix []byte, file *os.File, offset, length int64) error
}
