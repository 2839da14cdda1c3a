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

// Entry is one version of a path. A retired entry stays in the manifest as a tombstone.
type Entry struct {
	Path       string
	AddedEpoch uint64
	// RetiredEpoch is the first epoch without this version, or 0 while it is live.
	RetiredEpoch uint64
	Object       content.Object
	ModifiedUnix int64
	// Reason explains the retirement. It is empty while the entry is live.
	Reason string
}

// Key returns the position of e in the manifest.
func (e Entry) Key() Key { return Key{e.Path, e.AddedEpoch} }

// IsLive reports whether e has not been retired.
func (e Entry) IsLive() bool { return e.RetiredEpoch == 0 }

// IsLiveAt reports whether e was the version of its path in epoch.
func (e Entry) IsLiveAt(epoch uint64) bool {
	return e.AddedEpoch <= epoch && (e.IsLive() || epoch < e.RetiredEpoch)
}

// Validate checks every field of e against its limit.
func (e Entry) Validate() error {
	if e.AddedEpoch == 0 || !e.IsLive() && e.RetiredEpoch <= e.AddedEpoch {
		return fmt.Errorf("addedEpoch=%d must be positive, and less than retiredEpoch=%d unless that is 0", e.AddedEpoch, e.RetiredEpoch)
	}
	if e.IsLive() && e.Reason != "" {
		return fmt.Errorf("reason=%.80q must be empty in a live entry", e.Reason)
	}
	return cmp.Or(ValidatePath(e.Path), ValidateReason(e.Reason), e.Object.Validate())
}

// Key orders the manifest: by the bytes of Path, then by AddedEpoch. The paths under a directory
// therefore form one range, and the versions of a path are adjacent. The zero Key precedes every entry.
type Key struct {
	Path       string
	AddedEpoch uint64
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
