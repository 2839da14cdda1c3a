// Package model defines the arguments, results and errors of the methods of package client, which has an alias for each.
package model

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
)

// Mirror is a server that may hold a file.
type Mirror struct {
	ID identity.PublicKey
	// Operator is an index of Membership.Operators.
	Operator int
	// URL is the public URL, which may end in a path prefix.
	URL string
	// Verified is set for a server that passes its audits.
	Verified bool
	// Region, and LinkMbit in Mbit/s, are empty and 0 if they are unknown.
	Region   string
	LinkMbit int
}

// ReadOptions selects what a read returns. The zero value selects the whole live file.
type ReadOptions struct {
	Range Range
	// Epoch, if not 0, selects the version that the path had in that epoch. The read fails with
	// a [*RetiredError] if that version has been retired since.
	Epoch uint64
	// Prepare, if set, is called with the resolved file before any byte is written, and again if
	// the path turns out to have changed. It returns the number of leading bytes of the range to
	// omit, which resumes an earlier read.
	Prepare func(File) (skipCount int64, err error)
	// OutageTimeout is how long a read that has written bytes keeps trying while no further ones
	// arrive, because the network is down or every server is. With 0 it fails with ErrUnavailable.
	OutageTimeout time.Duration
}

// ReadResult describes a read. After an error, ByteCount is the length of the verified prefix
// that was written.
type ReadResult struct {
	File      File
	ByteCount int64
	// MirrorURL is the server that sent the first bytes.
	MirrorURL string
}

// Range selects bytes of a file. The zero value selects all of them.
type Range struct {
	// Offset is the first byte. A negative value counts from the end of the file.
	Offset int64
	// Length is the largest number of bytes. Zero means up to the end.
	Length int64
}

// ParseRange parses "FIRST-LAST" (both inclusive), "FIRST-" or "-LENGTH", as in an HTTP Range header.
func ParseRange(text string) (Range, error) {
	firstText, lastText, hasDash := strings.Cut(strings.TrimSpace(text), "-")
	first, firstErr := strconv.ParseUint(firstText, 10, 62)
	last, lastErr := strconv.ParseUint(lastText, 10, 62)
	switch {
	case firstErr == nil && lastErr == nil && first <= last:
		return Range{Offset: int64(first), Length: int64(last - first + 1)}, nil
	case firstErr == nil && hasDash && lastText == "":
		return Range{Offset: int64(first)}, nil
	case firstText == "" && lastErr == nil && last > 0:
		return Range{Offset: -int64(last)}, nil
	default:
		return Range{}, fmt.Errorf("%w: range=%.80q must be FIRST-LAST with FIRST <= LAST, FIRST- or -LENGTH", ErrInvalidArgument, text)
	}
}

// Clamp returns the part of r that lies within a file of size bytes.
func (r Range) Clamp(size int64) (offset, length int64, err error) {
	if r.Length < 0 || r.Offset > 0 && r.Offset >= size {
		return 0, 0, fmt.Errorf("%w: range offset=%d length=%d is outside the file of size=%d", ErrInvalidArgument, r.Offset, r.Length, size)
	}
	offset = r.Offset
	if offset < 0 {
		offset = max(0, size+offset)
	}
	length = size - offset
	if r.Length > 0 {
		length = min(length, r.Length)
	}
	return offset, length, nil
}

// File is one version of a path, as the certified manifest describes it.
type File struct {
	Path     string        `json:"path"`
	Size     int64         `json:"size"`
	BLAKE3   identity.Hash `json:"blake3"`
	SHA256   identity.Hash `json:"sha256"`
	Modified time.Time     `json:"modified"`
	// AddedEpoch is the first epoch with this version.
	AddedEpoch uint64 `json:"added_epoch"`
	// AddedTime is the time of AddedEpoch. It is zero for a version that was added before format 4.
	AddedTime time.Time `json:"added_time,omitzero"`
	// SupersededEpoch, if not 0, is the epoch that replaced or deleted the path. The version stays readable.
	SupersededEpoch uint64 `json:"superseded_epoch,omitempty"`
	// RetiredEpoch, if not 0, is the first epoch in which this version is not readable.
	RetiredEpoch uint64 `json:"retired_epoch,omitempty"`
	// PurgedEpoch, if not 0, is the epoch in which the admins ordered the deletion of the retired bytes.
	PurgedEpoch uint64 `json:"purged_epoch,omitempty"`
	// Reason explains the retirement.
	Reason string `json:"reason,omitempty"`
	// IsUnconfirmed is set by a lookup or a read that no freshness certificate covers. A later epoch may differ.
	IsUnconfirmed bool `json:"unconfirmed,omitempty"`
}
