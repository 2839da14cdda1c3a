package model

import (
	"io"
	"time"
)

// SnapshotOptions selects a snapshot. The zero value selects the whole archive in its newest epoch.
type SnapshotOptions struct {
	// Directory is the root of the snapshot.
	Directory string
	// Epoch, if not 0, is the epoch to show.
	Epoch uint64
	// Tag, in place of Epoch, names a tag of Directory or of the nearest directory above it that has that tag.
	Tag string
}

// Selection selects files by their paths relative to the root of a snapshot. The zero value selects all.
// The lists may have any order and length, and may overlap.
type Selection struct {
	// Paths are files, or directories with everything under them. One that does not exist selects nothing.
	Paths []string
	// Prefixes select the files whose paths start with one of them, such as the part of a pattern before its first wildcard.
	Prefixes []string
}

// FileRequest is one read of Client.ReadFiles.
type FileRequest struct {
	// File is a version that the client has returned.
	File  File
	Range Range
	// Receive is called once, unless the call has failed. content.WriteTo writes the verified bytes, and returns the error of this
	// file. It may be called once, before Receive returns. Up to 1 MiB, it does not wait for the network.
	// An error from Receive ends the call.
	Receive func(content io.WriterTo) error
}

// ReadFilesOptions configures Client.ReadFiles. The zero value is usable.
type ReadFilesOptions struct {
	// IsOrdered makes the calls of Receive run one at a time, in the order of the requests.
	IsOrdered bool
	// ReceiverCount bounds the concurrent calls of Receive otherwise. The default is 64.
	ReceiverCount int
	// MaxPendingCount bounds the files that are requested and not yet received. The default and the most is 8,192.
	MaxPendingCount int
	// OutageTimeout is how long a call that has received bytes keeps trying while no further ones arrive, because
	// the network is down or every server is. The default is 15 minutes. A negative value means no repetition.
	// After that, or if no server answers from the start, the call fails with ErrUnavailable.
	OutageTimeout time.Duration
}

// ContentAt is implemented by the argument of [FileRequest.Receive]. It is faster than WriteTo on a large file,
// since no piece waits for an earlier one.
type ContentAt interface {
	// WriteToAt writes the verified bytes to their offsets in the file, concurrently and at most 1 GiB apart. It
	// returns the length of the range's complete prefix. After an error, later parts may have been written too.
	WriteToAt(output io.WriterAt) (prefixBytes int64, err error)
}
