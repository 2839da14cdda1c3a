package ledger

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// unstoredBytesPerEntry times the size of an incremental update bounds the new pages that a proposal keeps in
// memory: 48 MiB by default, which suffices for the commit of about 400,000 files.
const unstoredBytesPerEntry = 12 << 10

// spillGuard keeps the collector from deleting a page that was stored for an epoch that is not yet certified.
type spillGuard struct {
	// mutex is held during a collection and during a spill.
	mutex sync.Mutex
	// epoch is the highest one for which pages were stored.
	epoch uint64
}

// pageSpill is the [changeset.PageStore] for the proposals of one epoch.
type pageSpill struct {
	ledger *Ledger
	epoch  uint64
}

// StorePages lists the pages as garbage, which frees those that no certified epoch uses.
func (s pageSpill) StorePages(pages []*manifest.Page) error {
	guard := &s.ledger.spills
	guard.mutex.Lock()
	defer guard.mutex.Unlock()
	guard.epoch = max(guard.epoch, s.epoch)
	return s.ledger.database.write(pebble.NoSync, func(writes batch) error {
		hashes := make([]signing.Hash, len(pages))
		for index, page := range pages {
			hashes[index] = page.Hash()
			writes.set(makeHashKey(pagePrefix, page.Hash()), page.Bytes())
		}
		s.ledger.markGarbage(writes, hashes)
		return nil
	})
}
