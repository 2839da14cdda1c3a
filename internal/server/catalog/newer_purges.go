package catalog

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

// purgeSearch remembers how far the epochs after a ledger state have been searched for purges.
type purgeSearch struct {
	mutex sync.Mutex
	state *ledger.State
	// purgeEpochs is the result for searchedEpoch. It is never modified.
	searchedEpoch uint64
	purgeEpochs   map[content.ID]uint64
}

// FindNewerPurges returns the objects that were purged after the epoch of state, and for which that purge is in effect in
// the newest epoch, with the epoch of each purge. It returns none unless that epoch is fresh.
// The result is valid only while state is the ledger's, and must not be modified.
func (l *Ledger) FindNewerPurges(ctx context.Context, state *ledger.State) (map[content.ID]uint64, error) {
	search := &l.purges
	search.mutex.Lock()
	defer search.mutex.Unlock()
	newer := l.Catchup.NewerEpoch()
	if newer == nil {
		return nil, nil
	}
	if search.state != state {
		search.state, search.searchedEpoch, search.purgeEpochs = state, state.Header.Epoch, nil
	}
	versionsByID := map[content.ID][]manifest.Entry{}
	err := newer.Tree.ScanChanged("", manifest.Key{}, search.searchedEpoch, func(entry manifest.Entry) bool {
		if entry.PurgedEpoch > state.Header.Epoch || search.purgeEpochs[entry.Object.ID] != 0 {
			versionsByID[entry.Object.ID] = nil
		}
		return ctx.Err() == nil
	})
	if err == nil && len(versionsByID) > 0 {
		err = newer.Tree.ScanChanged("", manifest.Key{}, state.Header.Epoch, func(entry manifest.Entry) bool {
			if versions, isPurged := versionsByID[entry.Object.ID]; isPurged {
				versionsByID[entry.Object.ID] = append(versions, entry)
			}
			return ctx.Err() == nil
		})
	}
	if cmp.Or(err, ctx.Err()) == nil && len(versionsByID) > 0 {
		err = newer.Tree.CheckDescent(state.Tree, state.Header.Epoch) // The ledger's index says nothing about another history.
	}
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return nil, err
	}
	purgeEpochs := map[content.ID]uint64{}
	maps.Copy(purgeEpochs, search.purgeEpochs)
	for id, versions := range versionsByID {
		delete(purgeEpochs, id)
		if purgeEpoch, err := l.findPurgeEpoch(state, id, versions); err != nil {
			return nil, err
		} else if purgeEpoch != 0 {
			purgeEpochs[id] = purgeEpoch
		}
	}
	search.searchedEpoch, search.purgeEpochs = newer.Epoch, purgeEpochs
	if len(purgeEpochs) == 0 {
		return nil, nil // A request for a certificate would make every command wait.
	}
	if freshEpoch, hasProof := l.Freshness.FindFreshEpoch(ctx); !hasProof || newer.Epoch < freshEpoch {
		return nil, nil
	}
	return purgeEpochs, nil
}

// findPurgeEpoch returns the epoch of the purge that is in effect for id, or 0. changed holds every version of id that has changed since state.
func (l *Ledger) findPurgeEpoch(state *ledger.State, id content.ID, changed []manifest.Entry) (uint64, error) {
	record, _, err := l.Ledger.LookupHash(id, false)
	if err != nil {
		return 0, err
	}
	retiredEpoch, purgedEpoch, isRetired := record.RetiredEpoch, record.PurgedEpoch, map[manifest.Key]bool{}
	isChangedPath := map[string]bool{}
	for _, entry := range changed {
		isChangedPath[entry.Path] = true
		if !entry.IsRetired() {
			return 0, nil
		}
		retiredEpoch, purgedEpoch, isRetired[entry.Key()] = max(retiredEpoch, entry.RetiredEpoch), max(purgedEpoch, entry.PurgedEpoch), true
	}
	var isReadable bool
	var lookupErr error
	scanErr := l.Ledger.ScanLocations(id, func(path string, epoch uint64) bool {
		var entry manifest.Entry
		entry, _, lookupErr = state.Tree.Lookup(path, cmp.Or(epoch, state.Header.Epoch))
		// The index may already have the epoch that waits for space. Its versions are in changed, and not in state.
		isNewerVersion := entry.Object.ID != id && isChangedPath[path]
		isReadable = record.IsLive() && !isNewerVersion && !isRetired[entry.Key()]
		return lookupErr == nil && !isReadable
	})
	// A commit during the scan can move a location from the aliases into the record.
	recordAfterScan, _, err := l.Ledger.LookupHash(id, false)
	if err := errors.Join(err, scanErr, lookupErr); err != nil || isReadable || recordAfterScan != record {
		return 0, err
	}
	return state.Members.FindPurgeEpoch(id, retiredEpoch, purgedEpoch), nil
}
