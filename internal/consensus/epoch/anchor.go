package epoch

import "github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"

// Anchor is what a server keeps outside its data directory, to detect that its [State] is old.
// The zero value is that of a new key.
type Anchor struct {
	// LockEpoch, LockRank and LockHash identify the last lock that the server has signed for. With
	// a zero LockRank, it has signed for none from LockEpoch on.
	LockEpoch uint64       `json:"lock_epoch,omitempty"`
	LockRank  uint64       `json:"lock_rank,omitempty"`
	LockHash  signing.Hash `json:"lock_hash,omitzero"`
	// IsIncomplete is set while the server may have signed for a lock that neither the anchor nor its state has.
	IsIncomplete bool `json:"incomplete,omitempty"`
}

// namesLostLock reports whether a names a lock of epoch that lock, the stored one, does not equal or replace.
func (a Anchor) namesLostLock(epoch uint64, lock *Lock) bool {
	return a.LockEpoch == epoch && a.LockRank > 0 && (lock.Rank() < a.LockRank || (lock.Rank() == a.LockRank && lock.Header.Hash() != a.LockHash))
}

// isIntact reports whether this server knows every lock that its key has signed for in an uncertified epoch.
func (m *Machine) isIntact() bool { return !m.anchor.IsIncomplete && !m.hasLostLock }

// saveAnchor makes the anchor name the current lock. It then no longer shows a lost one, so it records the loss.
func (m *Machine) saveAnchor() {
	if m.lock == nil {
		return
	}
	next := Anchor{LockEpoch: m.epoch, LockRank: m.lock.Rank(), LockHash: m.lockedBody.hash, IsIncomplete: !m.isIntact()}
	if next != m.anchor {
		m.anchor, m.effects.Anchor = next, &next
	}
}
