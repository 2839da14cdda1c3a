// Package manifest implements the archive's file list: an ordered Merkle map from
// (path, added epoch) to a file's description, stored as a tree of content-addressed pages.
//
// Invariants: the root hash depends only on the set of entries, never on the order of updates;
// entries are never deleted, so the newest tree answers for every past epoch; and a query that
// returns no error has read every page that could change its answer, so those pages are its
// proof. No page, however it is built, makes a query panic or visit an entry twice.
// docs/design/formats/manifest.md specifies the format.
package manifest

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// Limits on an entry, in bytes.
const (
	MaxPathBytes   = 4096
	MaxReasonBytes = 1024
)

// ErrInvalidPath is wrapped by every error of [ValidatePath].
var ErrInvalidPath = errors.New("invalid path")

// Entry is one version of a path. It is live until it is superseded or retired, and its bytes are
// stored and readable until it is retired. An epoch field is 0 if its event has not happened.
type Entry struct {
	Path       string
	AddedEpoch uint64
	// SupersededEpoch is the epoch that replaced or deleted the path.
	SupersededEpoch uint64
	// RestoredEpoch is the epoch that converted the retirement by a format 1 replacement into a
	// supersession. The bytes were unreadable from SupersededEpoch until then.
	RestoredEpoch uint64
	// RetiredEpoch is the first epoch in which this version is not readable.
	RetiredEpoch uint64
	// PurgedEpoch is the last epoch in which the admins ordered the deletion of the retired bytes.
	PurgedEpoch  uint64
	Object       content.Object
	ModifiedUnix int64
	// Reason explains the retirement. It is empty until then.
	Reason string
	// AddedBy, SupersededBy and RetiredBy are the numbers, in the membership, of the publishers that
	// signed those events. Each is 0 if its event has not happened, or happened before format 4.
	AddedBy, SupersededBy, RetiredBy uint16
	// AddedUnix is the time in the header of AddedEpoch, whose certificate servers do not keep for good. It is 0 if AddedBy is 0.
	AddedUnix int64
}

// Key returns the position of e in the manifest.
func (e Entry) Key() Key { return Key{e.Path, e.AddedEpoch} }

// EndedEpoch returns the first epoch in which the path did not name this version, or 0 while it is live.
func (e Entry) EndedEpoch() uint64 { return cmp.Or(e.SupersededEpoch, e.RetiredEpoch) }

// StoredEpoch returns the epoch since which holders must store this version.
func (e Entry) StoredEpoch() uint64 { return max(e.AddedEpoch, e.RestoredEpoch) }

// ChangedEpoch returns the last epoch that wrote e.
func (e Entry) ChangedEpoch() uint64 {
	return max(e.AddedEpoch, e.SupersededEpoch, e.RestoredEpoch, e.RetiredEpoch, e.PurgedEpoch)
}

// IsLive reports whether e is the current version of its path.
func (e Entry) IsLive() bool { return e.EndedEpoch() == 0 }

// IsRetired reports whether e is no longer readable.
func (e Entry) IsRetired() bool { return e.RetiredEpoch != 0 }

// IsLiveAt reports whether e was the version of its path in epoch.
func (e Entry) IsLiveAt(epoch uint64) bool {
	return e.AddedEpoch <= epoch && (e.IsLive() || epoch < e.EndedEpoch())
}

// Availability is the outcome of reading a path as of an epoch.
type Availability uint8

// The outcomes, which HTTP reports as 404, 200 and 410.
const (
	Absent Availability = iota
	Readable
	Retired
)

// AvailabilityAt interprets e, the result of [Tree.Lookup] for epoch, which may be the zero Entry.
// A deleted path is absent, whatever became of its last version.
func (e Entry) AvailabilityAt(epoch uint64) Availability {
	switch {
	case e.AddedEpoch == 0, e.SupersededEpoch != 0 && e.SupersededEpoch <= epoch:
		return Absent
	case e.IsRetired():
		return Retired
	default:
		return Readable
	}
}

// IsRestorable reports whether a format 1 replacement, and no explicit decision, retired e.
// next is the entry that follows e in the manifest.
func (e Entry) IsRestorable(next Entry) bool {
	return e.IsRetired() && !e.isExtended() && next.Key() == Key{e.Path, e.RetiredEpoch}
}

// isExtended reports whether e has a field that format 1 lacks.
func (e Entry) isExtended() bool {
	return e.SupersededEpoch != 0 || e.RestoredEpoch != 0 || e.PurgedEpoch != 0
}

func (e Entry) hasPublisher() bool { return e.AddedBy != 0 || e.SupersededBy != 0 || e.RetiredBy != 0 }

// Validate checks every field of e against its limit.
func (e Entry) Validate() error {
	if !e.IsRetired() && e.Reason != "" {
		return fmt.Errorf("reason=%.80q must be empty unless the entry is retired", e.Reason)
	}
	if (e.SupersededBy != 0 && e.SupersededEpoch == 0) || (e.RetiredBy != 0 && !e.IsRetired()) {
		return fmt.Errorf("supersededBy=%d and retiredBy=%d must be 0 unless that event has an epoch", e.SupersededBy, e.RetiredBy)
	}
	if e.AddedUnix != 0 && e.AddedBy == 0 {
		return fmt.Errorf("addedUnix=%d must be 0 for addedBy=0", e.AddedUnix)
	}
	return cmp.Or(e.validateEpochs(), ValidatePath(e.Path), ValidateReason(e.Reason), e.Object.Validate())
}

func (e Entry) validateEpochs() error {
	switch {
	case e.AddedEpoch == 0:
		return errors.New("addedEpoch=0 must be positive")
	case e.SupersededEpoch != 0 && e.SupersededEpoch <= e.AddedEpoch:
		return fmt.Errorf("supersededEpoch=%d must be after addedEpoch=%d", e.SupersededEpoch, e.AddedEpoch)
	case e.RestoredEpoch != 0 && (e.SupersededEpoch == 0 || e.RestoredEpoch <= e.SupersededEpoch):
		return fmt.Errorf("restoredEpoch=%d must be after a nonzero supersededEpoch=%d", e.RestoredEpoch, e.SupersededEpoch)
	case e.IsRetired() && (e.RetiredEpoch <= max(e.AddedEpoch, e.SupersededEpoch) || e.RetiredEpoch < e.RestoredEpoch):
		return fmt.Errorf("retiredEpoch=%d must be after addedEpoch=%d and supersededEpoch=%d, and not before restoredEpoch=%d",
			e.RetiredEpoch, e.AddedEpoch, e.SupersededEpoch, e.RestoredEpoch)
	case e.PurgedEpoch != 0 && (!e.IsRetired() || e.PurgedEpoch <= e.RetiredEpoch):
		return fmt.Errorf("purgedEpoch=%d must be after a nonzero retiredEpoch=%d", e.PurgedEpoch, e.RetiredEpoch)
	}
	return nil
}

// Key orders the manifest: by the bytes of Path, then by AddedEpoch. The paths under a directory
// therefore form one range, and the versions of a path are adjacent. The zero Key precedes every entry.
type Key struct {
	Path       string `cbor:"1,keyasint" json:"path"`
	AddedEpoch uint64 `cbor:"2,keyasint" json:"added_epoch"`
}

// Compare returns -1, 0 or 1 as k is before, equal to or after other.
func (k Key) Compare(other Key) int {
	return cmp.Or(strings.Compare(k.Path, other.Path), cmp.Compare(k.AddedEpoch, other.AddedEpoch))
}

// ValidatePath checks that path is relative, "/"-separated UTF-8 of at most [MaxPathBytes],
// without NUL and without an empty, "." or ".." segment.
func ValidatePath(path string) error {
	if problem := findPathProblem(path); problem != "" {
		return fmt.Errorf("%w %.200q: %s", ErrInvalidPath, path, problem)
	}
	return nil
}

func findPathProblem(path string) string {
	switch {
	case path == "":
		return "it is empty"
	case len(path) > MaxPathBytes:
		return fmt.Sprintf("length=%d bytes exceeds the limit of %d", len(path), MaxPathBytes)
	case !utf8.ValidString(path):
		return "it is not valid UTF-8"
	case strings.IndexByte(path, 0) >= 0:
		return "it contains a NUL byte"
	}
	for segment := range strings.SplitSeq(path, "/") {
		switch segment {
		case "":
			return "it has an empty segment (a leading, trailing or repeated slash)"
		case ".", "..":
			return fmt.Sprintf("it has a %q segment", segment)
		}
	}
	return ""
}

// ValidateReason checks that reason is UTF-8 of at most [MaxReasonBytes].
func ValidateReason(reason string) error {
	if len(reason) > MaxReasonBytes {
		return fmt.Errorf("reason: length=%d bytes exceeds the limit of %d", len(reason), MaxReasonBytes)
	}
	if !utf8.ValidString(reason) {
		return fmt.Errorf("reason=%.80q is not valid UTF-8", reason)
	}
	return nil
}
