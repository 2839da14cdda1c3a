package ledger

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	importDirectoryName = "import"
	// checkpointInterval bounds the transfer that a crash wastes. Each checkpoint adds a sorted run for Pebble to merge.
	checkpointInterval = 2 * time.Minute
	// batchBytesPerEntry times the size of an incremental update bounds the pages that are written as a batch: 8 MiB by default.
	batchBytesPerEntry = 2048
)

// pageSpool stores the fetched pages of one import. It writes a few as a batch. It sorts more on disk and ingests them as finished
// tables, because Pebble rewrites random keys once for each level. It is safe for concurrent use. See journal/first-synchronization.md.
type pageSpool struct {
	ledger    *Ledger
	directory string

	mutex     sync.Mutex
	flushedAt time.Time
	// pending moves to sorted once it exceeds a batch.
	pending      []*manifest.Page
	pendingBytes int
	sorted       *sorter
	// garbageKeys are the lists that free the stored pages, if the import never finishes.
	garbageKeys [][]byte
}

// add takes pages, which are readable after the next flush.
func (s *pageSpool) add(ctx context.Context, pages []*manifest.Page) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	db := s.ledger.database
	for _, page := range pages {
		s.pending, s.pendingBytes = append(s.pending, page), s.pendingBytes+len(page.Bytes())
	}
	if db.options.ReadOnly || s.ledger.options.Now().Sub(s.flushedAt) > checkpointInterval {
		return s.flushLocked(ctx, pebble.Sync)
	}
	if s.pendingBytes <= batchBytesPerEntry*s.ledger.maxIncrementalEntryCount {
		return nil
	}
	return db.use(func() error {
		if s.sorted == nil {
			s.sorted = newSorter(db.fileSystem, s.directory, "pages")
		}
		s.sortPending()
		return nil
	})
}

func (s *pageSpool) sortPending() {
	var record []byte
	for _, page := range s.pending {
		hash := page.Hash()
		record = append(append(record[:0], hash[:]...), page.Bytes()...)
		s.sorted.add(record)
	}
	s.pending = nil
}

// flush stores the added pages. After the end of ctx, it stores them only if they fit a batch.
func (s *pageSpool) flush(ctx context.Context) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.flushLocked(ctx, pebble.NoSync) // The write of the epoch syncs them.
}

func (s *pageSpool) flushLocked(ctx context.Context, durability *pebble.WriteOptions) error {
	defer func() { s.pending, s.pendingBytes, s.sorted, s.flushedAt = nil, 0, nil, s.ledger.options.Now() }()
	if s.sorted != nil {
		defer s.sorted.close()
		return s.ledger.database.use(func() error { return s.ingestSorted(ctx) })
	}
	if len(s.pending) == 0 {
		return nil
	}
	return s.ledger.database.writeSized(durability, measureStoredPages(s.pending), func(writes batch) error {
		hashes := make([]signing.Hash, len(s.pending))
		for index, page := range s.pending {
			hashes[index] = page.Hash()
			writes.set(makeHashKey(pagePrefix, page.Hash()), page.Bytes())
		}
		s.garbageKeys = append(s.garbageKeys, s.ledger.markGarbage(writes, hashes)...)
		return nil
	})
}

func (s *pageSpool) ingestSorted(ctx context.Context) error {
	db := s.ledger.database
	tables := &tableSet{database: db, directory: s.directory}
	writer := tables.newWriter()
	s.sortPending()
	err := s.sorted.drain(func(records [][]byte) error {
		var hashes []signing.Hash
		for _, record := range slices.CompactFunc(records, bytes.Equal) {
			hashes = append(hashes, signing.Hash(record))
			writer.set(makeHashKey(pagePrefix, signing.Hash(record)), record[hashBytes:])
		}
		if len(hashes) == 0 || ctx.Err() != nil {
			return ctx.Err()
		}
		return db.write(pebble.NoSync, func(writes batch) error {
			s.garbageKeys = append(s.garbageKeys, s.ledger.markGarbage(writes, hashes)...)
			return nil
		})
	})
	// The lists must be durable before their pages.
	if err := cmp.Or(err, writer.finishTable(), db.write(pebble.Sync, func(batch) error { return nil })); err != nil {
		return err
	}
	return tables.ingest(ctx)
}
