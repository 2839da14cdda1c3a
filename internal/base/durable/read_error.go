package durable

import (
	"errors"
	"io/fs"
	"syscall"
	"time"
)

// ReadFault is what a failed read shows about the stored bytes.
type ReadFault int

const (
	// ReadDamaged means that the bytes were read and are invalid.
	ReadDamaged ReadFault = iota
	// ReadRefused means that the system did not deliver this file, as with EIO, EACCES or ENOENT.
	// The bytes may be intact, and the failure may be permanent.
	ReadRefused
	// ReadPostponed means that the process or the system lacks a resource, whatever the file.
	ReadPostponed
)

// ClassifyReadError classifies err, which is not nil. Only [ReadDamaged] justifies overwriting the bytes.
func ClassifyReadError(err error) ReadFault {
	errno, isSystemError := errors.AsType[syscall.Errno](err)
	switch {
	case !isSystemError:
		return ReadDamaged
	case errno == syscall.ENOMEM || errno == syscall.ENFILE || errno == syscall.ENOBUFS || errno.Temporary():
		return ReadPostponed // Temporary covers EMFILE, EINTR, EAGAIN and ETIMEDOUT.
	}
	return ReadRefused
}

// MayBeIntact reports whether a file whose read failed with err, which is not nil, may exist and have valid bytes.
func MayBeIntact(err error) bool {
	return ClassifyReadError(err) != ReadDamaged && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.EISDIR) && !errors.Is(err, syscall.ENOTDIR)
}

const (
	readAttemptCount  = 6
	readRetryInterval = 500 * time.Millisecond
)

// RetryRead repeats read while it fails with EIO, for 2.5 s. A device that still fails then has lost
// the bytes, and the error is [ReadDamaged].
func RetryRead(read func() error) error {
	for attemptCount := 1; ; attemptCount++ {
		err := read()
		if !errors.Is(err, syscall.EIO) {
			return err
		}
		if attemptCount == readAttemptCount {
			return errors.New("every read failed: " + err.Error())
		}
		time.Sleep(readRetryInterval)
	}
}
