package ledger

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// PageRetention is how long a page stays readable after the last root that has it.
const PageRetention = 10 * time.Minute

const (
	collectionInterval = 30 * time.Second
	// maxCollectedPageCount bounds the delay that one collection adds to a commit.
	maxCollectedPageCount = 8192
	hashBytes             = len(signing.Hash{})
	// deletedMarker follows the garbageKeyBytes of the key of a list of markDeleted.
	deletedMarker   = "d"
	garbageKeyBytes = len(garbagePrefix) + 8 + hashBytes
)

// markGarbage lists pages for deletion after PageRetention, and returns the keys of the lists.
// A listed page that is then part of the current epoch is kept, so listing one is always safe.
func (l *Ledger) markGarbage(writes batch, hashes []signing.Hash) (keys [][]byte) {
	return l.writeGarbageLists(writes, hashes, "")
}

// markDeleted is markGarbage for pages that no later epoch can have. The collector then need not read them.
// The lists must be written atomically with the head of the epoch that deletes the pages.
func (l *Ledger) markDeleted(writes keyWriter, hashes []signing.Hash) {
	l.writeGarbageLists(writes, hashes, deletedMarker)
}

func (l *Ledger) writeGarbageLists(writes keyWriter, hashes []signing.Hash, marker string) (keys [][]byte) {
	for chunk := range slices.Chunk(hashes, maxCollectedPageCount/8) {
		value := make([]byte, 0, len(chunk)*hashBytes)
		for _, hash := range chunk {
			value = append(value, hash[:]...)
		}
		key := append(append(makeGarbageKey(l.options.Now()), chunk[0][:]...), marker...)
		writes.set(key, value)
		keys = append(keys, key)
	}
	return keys
}

func makeGarbageKey(markedAt time.Time) []byte {
	return makeEpochKey(garbagePrefix, uint64(max(0, markedAt.UnixNano())))
}

// collectGarbage deletes listed pages that are old enough. Commits drive it, so an idle ledger has
// no timer. The caller holds writeMutex.
func (l *Ledger) collectGarbage() error {
	now := l.options.Now()
	if delay := l.nextCollection.Sub(now); (delay > 0 && delay <= collectionInterval) || !l.importMutex.TryLock() {
		return nil
	}
	defer l.importMutex.Unlock()
	l.spills.mutex.Lock()
	defer l.spills.mutex.Unlock()
	if l.spills.epoch > l.Current().Header.Epoch {
		return nil
	}
	var keys [][]byte
	var hashes, deleted []signing.Hash
	err := l.database.scan([]byte(garbagePrefix), makeGarbageKey(now.Add(-PageRetention)), func(key, value []byte) (bool, error) {
		if len(value)%hashBytes != 0 {
			return false, errors.New("the list of pages is truncated")
		}
		keys = append(keys, bytes.Clone(key))
		for hash := range slices.Chunk(value, hashBytes) {
			if len(key) > garbageKeyBytes {
				deleted = append(deleted, signing.Hash(hash))
			} else {
				hashes = append(hashes, signing.Hash(hash))
			}
		}
		return len(hashes)+len(deleted) < maxCollectedPageCount, nil
	})
	if len(hashes)+len(deleted) < maxCollectedPageCount {
		l.nextCollection = now.Add(collectionInterval)
	}
	if err != nil || len(keys) == 0 {
		return err
	}
	return l.database.write(pebble.NoSync, func(writes batch) error {
		for _, key := range keys {
			writes.delete(key)
		}
		for _, hash := range deleted {
			writes.delete(makeHashKey(pagePrefix, hash))
		}
		return l.deleteUnreferencedPages(writes, hashes)
	})
}

func (l *Ledger) deleteUnreferencedPages(writes batch, hashes []signing.Hash) error {
	state := l.Current()
	for _, hash := range hashes {
		page, err := l.pages.stored.Page(hash)
		if errors.Is(err, manifest.ErrMissingPage) {
			continue
		}
		if err != nil {
			return err
		}
		isReferenced, err := isPageOf(l.pages, page, state.Header)
		if err != nil {
			return l.checkMissingPage(state, err)
		}
		if !isReferenced {
			writes.delete(makeHashKey(pagePrefix, hash))
		}
	}
	return nil
}
