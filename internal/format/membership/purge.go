package membership

import (
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// MaxPurgedVersionCount bounds the versions of one purge. An archive may have any number of purges.
const MaxPurgedVersionCount = 16384

// PurgedVersion names a retired manifest entry whose bytes a purge deletes.
type PurgedVersion struct {
	Path       string       `cbor:"1,keyasint" json:"path"`
	AddedEpoch uint64       `cbor:"2,keyasint" json:"added_epoch"`
	ID         signing.Hash `cbor:"3,keyasint" json:"blake3"`
}

// applyPurge records the IDs of a format 1 purge. A purge of versions is recorded in the manifest.
func (m *Membership) applyPurge(change Change, epoch uint64) error {
	if versionCount := len(change.Versions); versionCount > 0 {
		if versionCount > MaxPurgedVersionCount || len(change.IDs) > 0 {
			return fmt.Errorf("versionCount=%d must be at most %d, and idCount=%d must then be 0", versionCount, MaxPurgedVersionCount, len(change.IDs))
		}
		return nil
	}
	if len(change.IDs) == 0 || len(m.Purges)+len(change.IDs) > MaxPurgeCount {
		return fmt.Errorf("idCount=%d must be from 1 to %d; `mirrormesh admin upgrade` removes that limit", len(change.IDs), MaxPurgeCount-len(m.Purges))
	}
	for _, id := range change.IDs {
		m.Purges = append(m.Purges, Purge{ID: id, Epoch: epoch})
	}
	return nil
}

// FindPurgeEpoch returns the epoch of the purge that is in effect for an object, or 0. retiredEpoch
// is 0 while any version of the object is readable, and purgedEpoch is the highest of its manifest
// entries. A purge does not apply to bytes that were published again after it.
func (m *Membership) FindPurgeEpoch(id signing.Hash, retiredEpoch, purgedEpoch uint64) uint64 {
	epoch := max(purgedEpoch, m.getIndexes().purgeEpochs[id])
	if retiredEpoch == 0 || epoch < retiredEpoch {
		return 0
	}
	return epoch
}

// MaxReceiptEpoch returns the highest last valid epoch that a holder at epoch signs in a receipt.
// A receipt that is valid until MaxReceiptEpoch(e) or later was therefore signed in epoch e or later.
func (p Policy) MaxReceiptEpoch(epoch uint64) uint64 { return epoch + 2*p.ValidEpochCount }
