package catchup

import (
	"fmt"
	"os"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// conflictSuffix names the file beside the anchor that stores conflictingPeer.
const conflictSuffix = ".conflict"

// CheckConflict returns an error while a server that is not blocked holds a history that a recovery has lost.
// That history would replace the ledger if one of its voters returned.
func (a *AnchorStore) CheckConflict(isBlocked func(signing.PublicKey) bool) error {
	if peer := a.conflictingPeer.Load(); peer != nil && !isBlocked(*peer) {
		return newConflictError(*peer)
	}
	return nil
}

func newConflictError(peer signing.PublicKey) error {
	return fmt.Errorf("the archive has two histories: server %s has epochs with other voters, which a recovery lost; "+
		"no change is accepted until one of those voters returns, or that server is emptied or blocked", peer)
}

func (a *AnchorStore) loadConflict() {
	var peer signing.PublicKey
	if text, err := os.ReadFile(a.path + conflictSuffix); err == nil && peer.UnmarshalText(text) == nil {
		a.conflictingPeer.Store(&peer)
	}
}

func (a *AnchorStore) recordConflict(peer signing.PublicKey) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if previous := a.conflictingPeer.Swap(&peer); previous != nil && *previous == peer {
		return
	}
	a.logger.Error("refusing changes", "error", newConflictError(peer))
	if a.path != "" {
		_ = durable.WriteFile(a.path+conflictSuffix, []byte(peer.String()), 0o644) // The anchor's own write reports the failure.
	}
}

func (a *AnchorStore) clearConflict() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.conflictingPeer.Swap(nil) != nil && a.path != "" {
		_ = os.Remove(a.path + conflictSuffix) // If the file stays, the next comparison after a restart clears it.
	}
}
