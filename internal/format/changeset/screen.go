package changeset

import (
	"github.com/fxamacker/cbor/v2"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// publicationOutline is a [Publication] whose operations are not decoded.
type publicationOutline struct {
	LastValidEpoch uint64            `cbor:"1,keyasint"`
	Operations     []cbor.RawMessage `cbor:"2,keyasint"`
	IsCancellation bool              `cbor:"3,keyasint,omitempty"`
	Precondition   cbor.RawMessage   `cbor:"4,keyasint,omitempty"`
}

// GetLastValidEpoch returns that field of the publication, or 0 if it is malformed. It checks no signature.
func (c *FileChange) GetLastValidEpoch() uint64 {
	outline, _ := signing.Decode[publicationOutline](c.Publication.Payload)
	return outline.LastValidEpoch
}

// Screen is [State.Check], except that it accepts a file change as soon as a publisher's signature
// is valid, the publication has not expired, and its first operation has not taken effect. So it
// is cheap, and refuses forged and replayed changes, but what it accepts may be invalid. It also
// returns [FileChange.GetLastValidEpoch] of a file change that it accepts.
func (s State) Screen(change Change) (lastValidEpoch uint64, err error) {
	if change.Files == nil || s.checkPublisher(change.Files) != nil {
		return 0, s.Check(change)
	}
	outline, err := signing.Decode[publicationOutline](change.Files.Publication.Payload)
	if err != nil || outline.IsCancellation || len(outline.Operations) == 0 || s.checkExpiry(outline.LastValidEpoch) != nil {
		return 0, s.Check(change)
	}
	first, err := signing.Decode[Operation](outline.Operations[0])
	if err != nil || first.Validate() != nil || s.checkPriors([]Operation{first}) != nil {
		return 0, s.Check(change)
	}
	return outline.LastValidEpoch, nil
}
