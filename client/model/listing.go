package model

import (
	"cmp"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
)

// Difference is a path whose file differs between two epochs. Before is nil if the path was
// added, and After is nil if it was deleted or retired.
type Difference struct {
	Path string `json:"path"`
	// Kind is "added", "deleted", "retired" or "replaced".
	Kind   string `json:"kind"`
	Before *File  `json:"before,omitempty"`
	After  *File  `json:"after,omitempty"`
	// Publisher signed the path's last change between the two epochs.
	Publisher *Signer `json:"publisher,omitempty"`
}

// Child is one item of a directory.
type Child struct {
	// Name is one path segment, unless the listing is recursive. That of a subdirectory ends in "/".
	Name string
	// File is zero for a subdirectory.
	File File
}

// IsDirectory reports whether c is a subdirectory.
func (c Child) IsDirectory() bool { return strings.HasSuffix(c.Name, "/") }

// ListOptions selects a listing. The zero value selects all of it, in the newest epoch.
type ListOptions struct {
	// Epoch, if not 0, is the epoch to list.
	Epoch uint64
	// After, if set, starts the listing after the child of that name.
	After string
	// Recursive selects the files at every depth. Their names are paths relative to the directory.
	Recursive bool
}

// Signer is the publisher that signed a change. Changes before format 4 have none.
type Signer struct {
	Key identity.PublicKey `json:"key"`
	// Name is that of the newest epoch, and may be empty.
	Name string `json:"name,omitempty"`
}

// String returns the name of s, or its key if it has none.
func (s Signer) String() string { return cmp.Or(s.Name, s.Key.String()) }

// Tag is an immutable, certified name for a directory in one epoch.
type Tag struct {
	Name      string  `json:"name"`
	Epoch     uint64  `json:"epoch"`
	Publisher *Signer `json:"publisher"`
}

// VersionState says what has become of a version.
type VersionState string

// The states. A live or superseded version is stored and readable.
const (
	StateLive       VersionState = "live"
	StateSuperseded VersionState = "superseded"
	// StateRestorable is that of a version that a replacement retired in format 1, if no later
	// version of its path has been retired. See Publisher.RestoreVersions.
	StateRestorable VersionState = "restorable"
	StateRetired    VersionState = "retired"
	StatePurged     VersionState = "purged"
)

// Version is a version of a path with its state.
type Version struct {
	File
	State VersionState `json:"state"`
	// AddedBy, SupersededBy and RetiredBy signed the changes of those epochs of the File.
	AddedBy      *Signer `json:"added_by,omitempty"`
	SupersededBy *Signer `json:"superseded_by,omitempty"`
	RetiredBy    *Signer `json:"retired_by,omitempty"`
}
