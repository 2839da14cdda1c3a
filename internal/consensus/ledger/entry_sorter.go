package ledger

import (
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

// entrySorter sorts the entries of a manifest for a rebuild of both indexes.
type entrySorter struct {
	byID, bySHA256 *sorter
	buffer         []byte
	// mutex serializes the calls of addLeaves.
	mutex sync.Mutex
}

func newEntrySorter(db *database, directory string) *entrySorter {
	return &entrySorter{byID: newSorter(db.fileSystem, directory, "by-id"), bySHA256: newSorter(db.fileSystem, directory, "by-sha256")}
}

func (s *entrySorter) add(entry manifest.Entry) {
	s.buffer = appendSortRecord(s.buffer[:0], entry)
	s.byID.add(s.buffer)
	s.buffer = append(append(s.buffer[:0], entry.Object.SHA256[:]...), entry.Object.ID[:]...)
	s.bySHA256.add(s.buffer)
}

// addLeaves adds the entries of the leaves among pages. It may be called concurrently.
func (s *entrySorter) addLeaves(pages []*manifest.Page) error {
	var entries []manifest.Entry
	source := manifest.PageSet{}
	source.Add(pages...)
	for _, page := range pages {
		if page.Level() > 0 {
			continue
		}
		err := manifest.Tree{Root: page.Hash(), Source: source}.Scan("", manifest.Key{}, func(entry manifest.Entry) bool {
			entries = append(entries, entry)
			return true
		})
		if err != nil {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entry := range entries {
		s.add(entry)
	}
	return nil
}

func (s *entrySorter) close() {
	s.byID.close()
	s.bySHA256.close()
}
