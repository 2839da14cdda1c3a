package changeset

import (
	"cmp"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// MaxOperationCount is the number of operations that a publication may have in every format.
	MaxOperationCount = 5000
	// maxFormat2OperationCount is above the number of replacements that fit a set.
	maxFormat2OperationCount = 40_000
)

// GetMaxOperationCount returns the limit on the operations of one publication in the epoch after that of members.
func GetMaxOperationCount(members *membership.Membership) int {
	if members.HasFormat(2) {
		return maxFormat2OperationCount
	}
	return MaxOperationCount
}

// Kind selects what an [Operation] does.
type Kind uint8

// The kinds of operation.
const (
	// Add creates a path that has no live version. It uses Object and ModifiedUnix.
	Add Kind = iota + 1
	// Retire makes the version that Prior names unreadable. It uses Reason. In format 1 that version must be live.
	Retire
	// Replace supersedes the live version and adds another in the same epoch. It uses Object and
	// ModifiedUnix. In format 1 it retires the live version instead, with Reason.
	Replace
	// Delete supersedes the live version and adds none. It needs format 2.
	Delete
	// Restore turns a version that a format 1 replacement retired into a superseded one. It uses
	// Object, whose receipts prove that the bytes still exist. It needs format 2.
	Restore
)

func (k Kind) String() string {
	if k < Add || k > Restore {
		return fmt.Sprintf("kind %d", uint8(k))
	}
	return [...]string{"add", "retire", "replace", "delete", "restore"}[k-1]
}

// HasObject reports whether an operation of this kind names an object, and so needs receipts.
func (k Kind) HasObject() bool { return k.addsEntry() || k == Restore }

func (k Kind) addsEntry() bool { return k == Add || k == Replace }

// Version is the state of a manifest entry. It is zero for a path that never existed.
type Version struct {
	AddedEpoch uint64 `cbor:"1,keyasint,omitempty"`
	EndedEpoch uint64 `cbor:"2,keyasint,omitempty"`
}

// VersionOf returns the state of entry.
func VersionOf(entry manifest.Entry) Version { return Version{entry.AddedEpoch, entry.EndedEpoch()} }

// IsLive reports whether v is the state of an existing file.
func (v Version) IsLive() bool { return v.AddedEpoch != 0 && v.EndedEpoch == 0 }

// Operation changes one path. Fields that its kind does not use are zero.
type Operation struct {
	Kind Kind   `cbor:"1,keyasint"`
	Path string `cbor:"2,keyasint"`
	// Prior is the state that the entry at [Operation.LookupEpoch] must have in the parent epoch.
	Prior        Version        `cbor:"3,keyasint,omitzero"`
	Object       content.Object `cbor:"4,keyasint,omitzero"`
	ModifiedUnix int64          `cbor:"5,keyasint,omitempty"`
	Reason       string         `cbor:"6,keyasint,omitempty"`
}

// Validate checks o without reference to any state.
func (o Operation) Validate() error {
	switch {
	case o.Kind < Add || o.Kind > Restore:
		return fmt.Errorf("kind=%d must be between %d and %d", o.Kind, Add, Restore)
	case !o.hasValidPrior():
		return fmt.Errorf("prior=%+v is invalid for kind=%s", o.Prior, o.Kind)
	case o.Kind != Retire && o.Kind != Replace && o.Reason != "":
		return fmt.Errorf("kind=%s has no reason", o.Kind)
	case !o.Kind.HasObject() && o.Object != content.Object{}:
		return fmt.Errorf("kind=%s has no object", o.Kind)
	case !o.Kind.addsEntry() && o.ModifiedUnix != 0:
		return fmt.Errorf("kind=%s has no modification time", o.Kind)
	}
	return cmp.Or(manifest.ValidatePath(o.Path), manifest.ValidateReason(o.Reason), o.Object.Validate())
}

func (o Operation) hasValidPrior() bool {
	switch o.Kind {
	case Add:
		return !o.Prior.IsLive()
	case Retire:
		return o.Prior.AddedEpoch != 0
	case Restore:
		return o.Prior.AddedEpoch != 0 && !o.Prior.IsLive()
	default:
		return o.Prior.IsLive()
	}
}

// RequiredFormat returns the lowest archive format that allows o.
func (o Operation) RequiredFormat() int {
	if o.Kind == Delete || o.Kind == Restore || (o.Kind == Retire && !o.Prior.IsLive()) {
		return 2
	}
	return 1
}

// LookupEpoch returns the argument of [manifest.Tree.Lookup] that finds the entry that o is judged
// against: the named version for Retire and Restore, and otherwise the path's latest.
func (o Operation) LookupEpoch() uint64 {
	if o.Kind == Retire || o.Kind == Restore {
		return o.Prior.AddedEpoch
	}
	return manifest.NewestEpoch
}

// IsAppliedIn reports whether entry, found at [Operation.LookupEpoch], shows the effect of o.
func (o Operation) IsAppliedIn(entry manifest.Entry) bool {
	isSameVersion := entry.AddedEpoch == o.Prior.AddedEpoch
	switch o.Kind {
	case Retire:
		return isSameVersion && entry.RetiredEpoch > o.Prior.EndedEpoch
	case Delete:
		return isSameVersion && !entry.IsLive()
	case Restore:
		return isSameVersion && entry.RestoredEpoch != 0 && !entry.IsRetired()
	default:
		return entry.AddedEpoch > o.Prior.AddedEpoch && entry.IsLive() && entry.Object == o.Object
	}
}

// ListPaths returns the path of each of operations.
func ListPaths(operations []Operation) []string {
	paths := make([]string, len(operations))
	for index, operation := range operations {
		paths[index] = operation.Path
	}
	return paths
}

// Publication is a publisher's change. Its operations name distinct versions, and take effect together or not at all.
// From format 4 it may have none.
type Publication struct {
	LastValidEpoch uint64      `cbor:"1,keyasint"`
	Operations     []Operation `cbor:"2,keyasint"`
	// IsCancellation, which only format 3 has, marks a publication without operations, after whose epoch
	// every publication with at most its LastValidEpoch is expired.
	IsCancellation bool `cbor:"3,keyasint,omitempty"`
	// Precondition, if not nil, must hold in the parent epoch and for the other publications of the set.
	// From format 4 it then becomes a fence.
	Precondition *Precondition `cbor:"4,keyasint,omitempty"`
	// Nonce is random, so that the proof of a publication is never that of an equal, earlier one. It needs format 4.
	Nonce [16]byte `cbor:"5,keyasint,omitzero"`
	// Stage, if not nil, diverts the operations into a stage, or ends one. It needs format 4.
	Stage *StageChange `cbor:"10,keyasint,omitempty"`
	// Tag, if not nil, is created. MergedHashes, in ascending order, records headers and versions of abandoned histories as merged. Both need format 4.
	Tag          *Tag           `cbor:"15,keyasint,omitempty"`
	MergedHashes []signing.Hash `cbor:"16,keyasint,omitempty"`
}

// MessageType implements [signing.Message].
func (Publication) MessageType() string { return "publication/1" }
