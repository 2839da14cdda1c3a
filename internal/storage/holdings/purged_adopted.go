package holdings

import (
	"context"
	"os"
	"slices"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// MaxPurgedAdoptedCount bounds [Service.ListPurgedAdopted]. The next walk finds the further files once some are deleted.
const MaxPurgedAdoptedCount = 1000

// purgedAdoptedFiles names the files of adopted trees that have purged bytes. No server modifies such a tree, so only its operator can delete them.
type purgedAdoptedFiles struct {
	*environment
	// mutex guards paths.
	mutex sync.Mutex
	paths []string
}

// update compares the purges with the hashes of the last walk, and logs each new match.
func (p *purgedAdoptedFiles) update(ctx context.Context) error {
	if len(p.config.AdoptDirectories) == 0 {
		return nil
	}
	isPurged := map[content.ID]bool{}
	if err := p.config.Ledger.ScanPurged(func(id content.ID) bool { isPurged[id] = true; return true }); err != nil {
		return err
	}
	var paths []string
	if state := p.config.Ledger.Current(); len(isPurged) > 0 {
		for path, id := range p.store.ListAdopted() {
			if ctx.Err() != nil || len(paths) == MaxPurgedAdoptedCount {
				break
			}
			if !isPurged[id] {
				continue
			}
			record, _, err := p.config.Ledger.LookupID(id)
			if err != nil {
				return err
			}
			if state.FindPurgeEpoch(record) != 0 { // Otherwise it was published again.
				paths = append(paths, path)
			}
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, path := range paths {
		if !slices.Contains(p.paths, path) {
			p.logger.Warn("an adopted file has purged bytes, and is no longer served; the server never modifies an adopted tree, so delete it yourself", "path", path)
		}
	}
	p.paths = paths
	return ctx.Err()
}

// ListPurgedAdopted returns the files of the adopted trees that have purged bytes and still exist.
func (c *collector) ListPurgedAdopted() []string {
	p := &c.purgedAdopted
	p.mutex.Lock()
	paths := slices.Clone(p.paths)
	p.mutex.Unlock()
	return slices.DeleteFunc(paths, func(path string) bool {
		_, err := os.Lstat(path)
		return os.IsNotExist(err)
	})
}
