package intent

import (
	"log/slog"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// record is one intent.
type record struct {
	signed  signing.Signed[protocol.IntentRequest]
	request protocol.IntentRequest
	// renewalTime is zero if the record was loaded, and not renewed since. The store's mutex guards it.
	renewalTime time.Time
	// writeOnce writes the file, unless it was loaded or the record is already removed.
	writeOnce sync.Once
}

// store keeps a voter's intents, each in a file of directory. It is safe for concurrent use.
type store struct {
	directory string
	logger    *slog.Logger

	mutex   sync.Mutex
	records map[signing.Hash]*record
}

// openStore skips what it cannot read, since other voters have the intents too.
func openStore(directory string, archiveID signing.Hash, logger *slog.Logger) *store {
	s := &store{directory: directory, logger: logger, records: map[signing.Hash]*record{}}
	entries, _ := os.ReadDir(directory) // It is absent before the first registration.
	for _, entry := range entries {
		filePath := filepath.Join(directory, entry.Name())
		data, err := os.ReadFile(filePath)
		if err != nil {
			logger.Warn("ignoring an intent file", "error", err)
			continue
		}
		loaded, err := parseRecord(data, archiveID)
		if err != nil || filePath != s.getFilePath(loaded) { // It is damaged, or the temporary file of a crash.
			_ = os.Remove(filePath) // The next start tries again.
			continue
		}
		loaded.writeOnce.Do(func() {})
		s.records[loaded.request.PublicationHash] = loaded
	}
	return s
}

// parseRecord verifies the signature, but not that the signer is a publisher.
func parseRecord(data []byte, archiveID signing.Hash) (*record, error) {
	signed, err := signing.Decode[signing.Signed[protocol.IntentRequest]](data)
	if err != nil {
		return nil, err
	}
	request, err := signed.Verify(archiveID)
	return &record{signed: signed, request: request}, err
}

func (s *store) getFilePath(stored *record) string {
	return filepath.Join(s.directory, stored.request.PublicationHash.String())
}

// addRecord stores or renews added, and returns once it is synced. After a failed write it is only in memory.
func (s *store) addRecord(added *record) {
	s.mutex.Lock()
	if existing := s.records[added.request.PublicationHash]; existing != nil {
		added = existing
	}
	added.renewalTime, s.records[added.request.PublicationHash] = time.Now(), added
	var evicted *record
	if len(s.records) > protocol.MaxIntentCount {
		evicted = slices.MinFunc(slices.Collect(maps.Values(s.records)), func(left, right *record) int { return left.renewalTime.Compare(right.renewalTime) })
	}
	s.mutex.Unlock()
	if evicted != nil {
		s.removeRecord(evicted.request.PublicationHash)
	}
	added.writeOnce.Do(func() {
		if err := s.writeFile(added); err != nil {
			s.logger.Warn("could not store an intent", "error", err)
		}
	})
}

func (s *store) writeFile(added *record) error {
	if _, err := os.Stat(s.directory); err != nil {
		if err := durable.MakeDirectory(s.directory); err != nil {
			return err
		}
	}
	return durable.WriteFile(s.getFilePath(added), signing.Encode(added.signed), 0o644)
}

func (s *store) removeRecord(publicationHash signing.Hash) {
	s.mutex.Lock()
	removed := s.records[publicationHash]
	delete(s.records, publicationHash)
	s.mutex.Unlock()
	if removed != nil {
		removed.writeOnce.Do(func() {})       // It waits for a write in progress.
		_ = os.Remove(s.getFilePath(removed)) // A file that stays is judged again after a restart.
	}
}

// removeIf calls isRemoved without holding the mutex.
func (s *store) removeIf(isRemoved func(protocol.IntentRequest) bool) {
	s.mutex.Lock()
	records := maps.Clone(s.records)
	s.mutex.Unlock()
	for publicationHash, stored := range records {
		if isRemoved(stored.request) {
			s.removeRecord(publicationHash)
		}
	}
}

func (s *store) listIntents(paths manifest.PathRange, isReservation bool) (intents []protocol.Intent) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, stored := range s.records {
		if stored.request.IsReservation == isReservation && stored.request.Overlaps(paths) {
			intents = append(intents, protocol.Intent{Request: stored.signed, AgeMilli: uint32(min(time.Since(stored.renewalTime).Milliseconds(), math.MaxUint32))})
		}
	}
	return intents
}
