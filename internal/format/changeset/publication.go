package changeset

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// MaxOperationCount bounds the operations of one publication.
const MaxOperationCount = 5000

// Kind selects what an [Operation] does.
type Kind uint8

// The kinds of operation.
const (
	// Add creates a path that has no live version. It uses Object and ModifiedUnix.
	Add Kind = iota + 1
	// Retire ends the live version of a path. It uses Reason.
	Retire
	// Replace retires the live version and adds another in the same epoch. It uses all three fields.
	Replace
)

func (k Kind) String() string {
	if k < Add || k > Replace {
		return fmt.Sprintf("kind %d", uint8(k))
	}
	return [...]string{"add", "retire", "replace"}[k-1]
}

// Version is the state of a path's latest entry. It is zero for a path that never existed.
type Version struct {
	AddedEpoch   uint64 `cbor:"1,keyasint,omitempty"`
	RetiredEpoch uint64 `cbor:"2,keyasint,omitempty"`
}

// VersionOf returns the state of entry, the result of [manifest.Tree.Latest].
func VersionOf(entry manifest.Entry) Version { return Version{entry.AddedEpoch, entry.RetiredEpoch} }

// IsLive reports whether v is the state of an existing file.
func (v Version) IsLive() bool { return v.AddedEpoch != 0 && v.RetiredEpoch == 0 }

// Operation changes one path. Fields that its kind does not use are zero.
type Operation struct {
	Kind Kind   `cbor:"1,keyasint"`
	Path string `cbor:"2,keyasint"`
	// Prior is the state that the path must have in the parent epoch.
	Prior        Version        `cbor:"3,keyasint,omitzero"`
	Object       content.Object `cbor:"4,keyasint,omitzero"`
	ModifiedUnix int64          `cbor:"5,keyasint,omitempty"`
	Reason       string         `cbor:"6,keyasint,omitempty"`
}

// Validate checks o without reference to any state.
func (o Operation) Validate() error {
	switch {
	case o.Kind < Add || o.Kind > Replace:
		return fmt.Errorf("kind=%d must be between %d and %d", o.Kind, Add, Replace)
	case o.Prior.IsLive() == (o.Kind == Add):
		return fmt.Errorf("prior=%+v does not suit %s: only retire and replace name a live version", o.Prior, o.Kind)
	case o.Kind == Add && o.Reason != "":
		return errors.New("an add has no reason")
	case o.Kind == Retire && (o.Object != content.Object{} || o.ModifiedUnix != 0):
		return errors.New("a retirement has no object and no modification time")
	}
	return cmp.Or(manifest.ValidatePath(o.Path), manifest.ValidateReason(o.Reason), o.Object.Validate())
}

// Publication is what a publisher signs. Its operations have distinct paths, and take effect together or not at all.
type Publication struct {
	LastValidEpoch uint64      `cbor:"1,keyasint"`
	Operations     []Operation `cbor:"2,keyasint"`
}

// MessageType implements [signing.Message].
func (Publication) MessageType() string { return "publication/1" }

// FileChange is a publication with the receipts for the objects that it adds.
type FileChange struct {
	Publication signing.Signed[Publication] `cbor:"1,keyasint"`
	Receipts    []AttachedReceipt           `cbor:"2,keyasint,omitempty"`
}

// decodePublication returns the publication if every operation is well formed. It checks no signature.
func (c *FileChange) decodePublication() (Publication, error) {
	publication, err := c.Publication.DecodeUnverified()
	if err != nil {
		return Publication{}, newRejection(CodeInvalid, "", "%v", err)
	}
	if count := len(publication.Operations); count == 0 || count > MaxOperationCount {
		return Publication{}, newRejection(CodeInvalid, "", "operationCount=%d must be between 1 and %d", count, MaxOperationCount)
	}
	for index, operation := range publication.Operations {
		if err := operation.Validate(); err != nil {
			return Publication{}, newRejection(CodeInvalid, "", "operation %d (path %.200q): %v", index, operation.Path, err)
		}
	}
	return publication, nil
}
