package ledger

import (
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

// restorableIndex names the paths at which each object had a version that a format 1 replacement retired, in one epoch.
// No other retired version becomes one, so the index is complete for every object that was retired by then.
type restorableIndex struct {
	mutex sync.Mutex
	epoch uint64
	paths map[content.ID][]string
	// unknownTimes maps each epoch whose time is lost to the time of the epoch in which it was first needed.
	unknownTimes sync.Map
}

// findPaths scans the manifest if the index is older than the retirement of record.
func (i *restorableIndex) findPaths(state *State, record ObjectRecord) ([]string, error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.epoch < record.RetiredEpoch {
		paths := map[content.ID][]string{}
		err := state.Tree.ScanReplaced("", func(entry, _ manifest.Entry) {
			paths[entry.Object.ID] = append(paths[entry.Object.ID], entry.Path)
		})
		if err != nil {
			return nil, err
		}
		i.epoch, i.paths = state.Header.Epoch, paths
	}
	return i.paths[record.Object.ID], nil
}

// IsRestorable reports whether the object is not live, and some path has a restorable version of it.
// Its bytes must be kept. See [manifest.MarkRestorable].
func (l *Ledger) IsRestorable(record ObjectRecord) (isRestorable bool, _ error) {
	if record.IsLive() {
		return false, nil
	}
	state := l.Current()
	if state.Header.Epoch < record.RetiredEpoch {
		return true, nil // The object index is ahead during a commit, and the manifest cannot tell yet.
	}
	withdrawals, err := l.findWithdrawals(state, record)
	isRestorable = slices.Contains(withdrawals, manifest.Entry{})
	if err != nil || isRestorable {
		return isRestorable, err
	}
	current, _, err := l.LookupID(record.Object.ID) // The version may have been restored since record was read.
	return current.IsLive(), err
}

// findWithdrawals returns the withdrawn entry of [manifest.Tree.ScanReplaced] for each replaced version of the object.
func (l *Ledger) findWithdrawals(state *State, record ObjectRecord) (withdrawals []manifest.Entry, _ error) {
	paths, err := l.restorable.findPaths(state, record)
	for index := 0; index < len(paths) && err == nil; index++ {
		err = state.Tree.ScanReplaced(paths[index], func(entry, withdrawn manifest.Entry) {
			if entry.Object.ID == record.Object.ID {
				withdrawals = append(withdrawals, withdrawn)
			}
		})
	}
	return withdrawals, err
}

// FindRetentionStart returns a time no earlier than that at which the retired object ceased to be readable or restorable.
func (l *Ledger) FindRetentionStart(record ObjectRecord) (time.Time, error) {
	withdrawals, err := l.findWithdrawals(l.Current(), record)
	startUnix := record.RetiredUnix
	for index := 0; index < len(withdrawals) && err == nil; index++ {
		var retiredUnix int64
		retiredUnix, err = l.findRetiredUnix(withdrawals[index])
		startUnix = max(startUnix, retiredUnix)
	}
	return time.Unix(startUnix, 0), err
}

// findRetiredUnix returns the time of entry.RetiredEpoch, or a later one if the ledger lacks its certificate.
func (l *Ledger) findRetiredUnix(entry manifest.Entry) (int64, error) {
	if certified, err := l.Certificate(entry.RetiredEpoch); err == nil {
		return certified.Header.Time().Unix(), nil
	}
	record, _, err := l.LookupID(entry.Object.ID)
	if err != nil || record.RetiredEpoch >= entry.RetiredEpoch {
		return record.RetiredUnix, err
	}
	stored, _ := l.restorable.unknownTimes.LoadOrStore(entry.RetiredEpoch, l.Current().Header.Time().Unix())
	retiredUnix, _ := stored.(int64)
	return retiredUnix, nil
}
