package holdings

import (
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
)

// Change announces that the inventory, the incomplete shards, or the full or draining state changed.
type Change struct {
	// Retraction is set if the inventory stopped covering an object, which peers must learn at once.
	Retraction bool
}

// Inventory returns what the server holds. It does no I/O. Its epoch is at most the ledger's.
func (s *Service) Inventory() attestation.Inventory {
	ledgerEpoch := s.getLedgerEpoch()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	inventory := s.claims.getInventory()
	inventory.Epoch = min(inventory.Epoch, ledgerEpoch)
	return inventory
}

// ShardFlags returns the flags of an attestation, which format 1 lacks. It does no I/O.
func (s *Service) ShardFlags() attestation.ShardFlags {
	if !s.config.Ledger.Current().Members.HasFormat(2) {
		return attestation.ShardFlags{}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.claims.getShardFlags()
}

// Changes returns a new channel of changes. Those that the receiver has not taken are merged, so
// it never blocks the service. An epoch that adds nothing to the claimed shards is no change.
func (s *Service) Changes() <-chan Change {
	changes := make(chan Change, 1)
	s.withLock(func() { s.subscribers = append(s.subscribers, changes) })
	return changes
}

// updateClaims applies update and restores the inventory's bounds. It announces nothing.
func (s *Service) updateClaims(update func(*claims)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(s.claims)
	// A server that cannot fetch keeps its claims on older files, with an epoch that stays behind.
	var staleTime time.Time
	if !s.isDraining && !s.isFull.Load() {
		staleTime = time.Now().Add(-s.config.Policy.UnavailableDelay)
	}
	s.claims.advanceInventoryEpoch(staleTime)
}

// announce tells the subscribers and the saver about the changes since its last call.
func (s *Service) announce() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.claims.isUnsaved {
		s.saveTrigger.fire()
	}
	if !s.claims.isChanged {
		return
	}
	for _, changes := range s.subscribers {
		change := Change{Retraction: s.claims.isRetracted}
		select {
		case pending := <-changes:
			change.Retraction = change.Retraction || pending.Retraction
		default:
		}
		changes <- change // The mutex makes this the only sender.
	}
	s.claims.isChanged, s.claims.isRetracted = false, false
}
