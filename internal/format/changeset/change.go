// Package changeset defines the signed changes of an archive and applies a set of them to an epoch.
//
// Invariants: the result of a set depends only on its members and on the parent epoch; no two
// members touch the same version or membership subject, so every file change is judged against the
// parent alone; and a change names the state that it expects, so replaying it never undoes a later
// change. Nothing here uses a clock, a disk or a network. docs/design/formats/changes.md specifies the formats.
package changeset

import (
	"bytes"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Limits on a set.
const (
	// MaxSetBytes bounds the encoding of a [Set].
	MaxSetBytes = 4 << 20
	// MaxChangeBytes bounds the encoding of a [Change], so that it fits in a set.
	MaxChangeBytes = MaxSetBytes - setHeaderBytes
	// MaxChangeCount bounds the changes of a set.
	MaxChangeCount = 2048

	setHeaderBytes = 3 // The CBOR array header of MaxChangeCount elements.
)

// Change is one member of a set. Exactly one field is non-nil.
type Change struct {
	Files      *FileChange              `cbor:"1,keyasint,omitempty"`
	Membership *membership.SignedChange `cbor:"2,keyasint,omitempty"`
	Evidence   *evidence.Evidence       `cbor:"3,keyasint,omitempty"`
	Conflict   *evidence.VoteConflict   `cbor:"4,keyasint,omitempty"`
}

// Hash identifies c, signatures included. It encodes c on each call.
func (c Change) Hash() signing.Hash { return newCandidate(c).hash }

// Set holds the changes of one epoch in canonical order: ascending by [Change.Hash].
type Set []Change

// Hash returns the value of the header's ChangeSetHash. It encodes s on each call.
func (s Set) Hash() signing.Hash { return hashCandidates(newCandidates(s)) }

// candidate is a change with the values that derive from its encoding.
type candidate struct {
	Change
	hash    signing.Hash
	encoded []byte
}

func newCandidate(change Change) candidate {
	encoded := signing.Encode(change)
	return candidate{change, signing.HashBytes("change/1", encoded), encoded}
}

func newCandidates(changes []Change) []candidate {
	candidates := make([]candidate, len(changes))
	for index, change := range changes {
		candidates[index] = newCandidate(change)
	}
	return candidates
}

func compareCandidates(left, right candidate) int { return bytes.Compare(left.hash[:], right.hash[:]) }

func hashCandidates(candidates []candidate) signing.Hash {
	hashes := make([]byte, 0, len(candidates)*len(signing.Hash{}))
	for _, member := range candidates {
		hashes = append(hashes, member.hash[:]...)
	}
	return signing.HashBytes("change-set/1", hashes)
}

// encodeCandidates returns the encoding of the [Set] of candidates.
func encodeCandidates(candidates []candidate) []byte {
	head := signing.Encode(len(candidates))
	head[0] |= majorArray << 5
	parts := [][]byte{head}
	for _, member := range candidates {
		parts = append(parts, member.encoded)
	}
	return bytes.Join(parts, nil)
}

func (c candidate) checkShape() error {
	present := []bool{c.Files != nil, c.Membership != nil, c.Evidence != nil, c.Conflict != nil}
	if fieldCount := len(slices.DeleteFunc(present, func(isSet bool) bool { return !isSet })); fieldCount != 1 {
		return newRejection(CodeInvalid, "", "a change has %d of the fields files, membership, evidence and conflict, expected 1", fieldCount)
	}
	if len(c.encoded) > MaxChangeBytes {
		return newRejection(CodeInvalid, "", "the change's length=%d bytes exceeds the limit of %d", len(c.encoded), MaxChangeBytes)
	}
	return nil
}
