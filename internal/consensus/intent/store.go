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
	// renewalTime is zero if the record was loaded and not renewed since, or is released. The store's mutex guards it and renewalCount.
	renewalTime  time.Time
	renewalCount uint64

	// fileMutex guards needsWrite, which is false once the file is synced or the record is removed.
	fileMutex  sync.Mutex
	needsWrite bool
}

// store keeps a voter's intents, each in a file of directory. It is safe for concurrent use.
type store struct {
	directory string

	mutex   sync.Mutex
	records map[signing.Hash]*record
}

// openStore skips what it cannot read, since other voters have the intents too.
func openStore(directory string, archiveID signing.Hash, logger *slog.Logger) *store {
	s := &store{directory: directory, records: map[signing.Hash]*record{}}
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
	return &record{signed: signed, request: request, renewalCount: request.RenewalCount}, err
}

func (s *store) getFilePath(stored *record) string {
	return filepath.Join(s.directory, stored.request.PublicationHash.String())
}

// addRecord stores or renews added, and returns nil once it is synced. The next call repeats a failed write.
func (s *store) addRecord(added *record) error {
	s.mutex.Lock()
	if existing := s.records[added.request.PublicationHash]; existing == nil {
		added.renewalTime, added.needsWrite, s.records[added.request.PublicationHash] = time.Now(), true, added
	} else {
		if added.renewalCount > existing.renewalCount {
			existing.renewalTime, existing.renewalCount = time.Now(), added.renewalCount
		}
		added = existing
	}
	var evicted *record
	if len(s.records) > protocol.MaxIntentCount {
		evicted = slices.MinFunc(slices.Collect(maps.Values(s.records)), func(left, right *record) int { return left.renewalTime.Compare(right.renewalTime) })
	}
	s.mutex.Unlock()
	if evicted != nil {
		s.removeRecord(evicted.request.PublicationHash)
	}
	added.fileMutex.Lock()
	defer added.fileMutex.Unlock()
	if !added.needsWrite {
		return nil
	}
	err := s.writeFile(added)
	added.needsWrite = err != nil
	return err
}

func (s *store) writeFile(added *record) error {
	if _, err := os.Stat(s.directory); err != nil {
		if err := durable.MakeDirectory(s.directory); err != nil {
			return err
		}
	}
	return durable.WriteFile(s.getFilePath(added), signing.Encode(added.signed), 0o644)
}

// releaseRecord removes an intent. A reservation stays as one that cannot be renewed, or a replay would register it again.
func (s *store) releaseRecord(publicationHash signing.Hash) {
	s.mutex.Lock()
	released := s.records[publicationHash]
	isReservation := released != nil && released.request.IsReservation
	if isReservation {
		released.renewalTime, released.renewalCount = time.Time{}, math.MaxUint64
	}
	s.mutex.Unlock()
	if !isReservation {
		s.removeRecord(publicationHash)
	}
}

func (s *store) removeRecord(publicationHash signing.Hash) {
	s.mutex.Lock()
	removed := s.records[publicationHash]
	delete(s.records, publicationHash)
	s.mutex.Unlock()
	if removed != nil {
		removed.fileMutex.Lock()
		defer removed.fileMutex.Unlock()
		removed.needsWrite = false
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
