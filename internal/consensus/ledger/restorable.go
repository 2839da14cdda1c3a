package ledger

import (
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

// restorableIndex names the paths at which each object had a restorable version in one epoch. A retired
// version never becomes restorable, so the index is complete for every object that was retired by then.
type restorableIndex struct {
	mutex sync.Mutex
	epoch uint64
	paths map[content.ID][]string
}

// findPaths scans the manifest if the index is older than the retirement of record.
func (i *restorableIndex) findPaths(state *State, record ObjectRecord) ([]string, error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.epoch < record.RetiredEpoch {
		paths := map[content.ID][]string{}
		err := state.Tree.ScanRestorable("", func(entry manifest.Entry) {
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
	paths, err := l.restorable.findPaths(state, record)
	for _, path := range paths {
		if err == nil && !isRestorable {
			err = state.Tree.ScanRestorable(path, func(entry manifest.Entry) {
				isRestorable = isRestorable || entry.Object.ID == record.Object.ID
			})
		}
	}
	if err != nil || isRestorable || len(paths) == 0 {
		return isRestorable, err
	}
	current, _, err := l.LookupID(record.Object.ID) // The version may have been restored since record was read.
	return current.IsLive(), err
}
