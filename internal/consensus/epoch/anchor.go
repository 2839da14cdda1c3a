package epoch

import "github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"

// Anchor is what a server keeps outside its data directory, to detect that its [State] is old.
// The zero value is that of a new key.
type Anchor struct {
	// LockEpoch, LockRank and LockHash identify the last lock that the server has signed for, or are zero.
	LockEpoch uint64       `json:"lock_epoch,omitempty"`
	LockRank  uint64       `json:"lock_rank,omitempty"`
	LockHash  signing.Hash `json:"lock_hash,omitzero"`
	// IsIncomplete is set while the server may have signed for a lock that neither the anchor nor its state has.
	IsIncomplete bool `json:"incomplete,omitempty"`
}
