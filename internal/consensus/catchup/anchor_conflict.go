package catchup

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// conflictSuffix names the file beside the anchor that stores conflictingPeers, one on each line.
const conflictSuffix = ".conflict"

// CheckConflict returns an error while a server that is not blocked holds a history that a recovery has lost.
// That history would replace the ledger if one of its voters returned.
func (a *AnchorStore) CheckConflict(isBlocked func(signing.PublicKey) bool) error {
	for _, peer := range a.listConflicts() {
		if !isBlocked(peer) {
			return newConflictError(peer)
		}
	}
	return nil
}

func newConflictError(peer signing.PublicKey) error {
	return fmt.Errorf("the archive has two histories: server %s has epochs with other voters, which a recovery lost; "+
		"no change is accepted until one of those voters returns, or that server is emptied or blocked", peer)
}

// listConflicts returns a shared slice.
func (a *AnchorStore) listConflicts() []signing.PublicKey {
	if peers := a.conflictingPeers.Load(); peers != nil {
		return *peers
	}
	return nil
}

func (a *AnchorStore) loadConflicts() error {
	text, err := a.readSideFile(conflictSuffix) // Without the file, no conflict is known.
	var peers []signing.PublicKey
	for field := range bytes.FieldsSeq(text) {
		var peer signing.PublicKey
		if peer.UnmarshalText(field) == nil {
			peers = append(peers, peer)
		}
	}
	a.conflictNonce.Store(rand.Uint64())
	a.conflictingPeers.Store(&peers)
	return err
}

// recordConflict reports whether peer was not recorded before.
func (a *AnchorStore) recordConflict(peer signing.PublicKey) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if slices.Contains(a.listConflicts(), peer) {
		return false
	}
	a.storeConflicts(append(slices.Clone(a.listConflicts()), peer))
	a.logger.Error("refusing changes", "error", newConflictError(peer))
	return true
}

func (a *AnchorStore) clearConflicts(peers ...signing.PublicKey) {
	isCleared := func(peer signing.PublicKey) bool { return slices.Contains(peers, peer) }
	if !slices.ContainsFunc(a.listConflicts(), isCleared) {
		return // The mutex may be held for a write to disk.
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.storeConflicts(slices.DeleteFunc(slices.Clone(a.listConflicts()), isCleared))
}

// storeConflicts requires a.mutex.
func (a *AnchorStore) storeConflicts(peers []signing.PublicKey) {
	a.conflictNonce.Store(rand.Uint64())
	a.conflictingPeers.Store(&peers)
	var text []byte
	for _, peer := range peers {
		text = fmt.Appendln(text, peer)
	}
	switch {
	case a.path == "":
	case len(peers) == 0:
		_ = os.Remove(a.path + conflictSuffix) // If the file stays, the next comparison after a restart clears it.
	default:
		_ = durable.WriteFile(a.path+conflictSuffix, text, 0o644) // The anchor's own write reports the failure.
	}
}
