package ledger

import (
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// changeSorter sorts the changes of a large update by ID, on disk.
type changeSorter struct {
	sorter *sorter
	buffer []byte
	// mutex serializes the calls of addLeaves.
	mutex sync.Mutex
}

func newChangeSorter(db *database, directory string) *changeSorter {
	return &changeSorter{sorter: newSorter(db.fileSystem, directory, "by-id")}
}

// add stores the fields of change that the index needs.
func (s *changeSorter) add(change *objectChange) {
	buffer := append(append(s.buffer[:0], change.Object.ID[:]...), change.Object.SHA256[:]...)
	buffer = appendNumbers(buffer, uint64(change.kind), change.stageNumber, uint64(change.Object.Size),
		change.AddedEpoch, change.SupersededEpoch, change.RestoredEpoch, change.RetiredEpoch, change.PurgedEpoch)
	s.buffer = append(buffer, change.Path...)
	s.sorter.add(s.buffer)
}

// addLeaves adds the entries of the leaves among pages. It may be called concurrently.
func (s *changeSorter) addLeaves(pages []*manifest.Page) error {
	var changes []objectChange
	source := manifest.PageSet{}
	source.Add(pages...)
	for _, page := range pages {
		if page.Level() > 0 {
			continue
		}
		err := manifest.Tree{Root: page.Hash(), Source: source}.Scan("", manifest.Key{}, func(entry manifest.Entry) bool {
			changes = append(changes, objectChange{Entry: entry})
			return true
		})
		if err != nil {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range changes {
		s.add(&changes[index])
	}
	return nil
}

// drain calls visit with the changes of ascending ranges of IDs. They are valid during that call.
func (s *changeSorter) drain(visit func([]objectChange) error) error {
	var changes []objectChange
	return s.sorter.drain(func(records [][]byte) error {
		changes = changes[:0]
		for _, data := range records {
			if len(data) < 2*hashBytes {
				return errTruncatedRecord
			}
			var numbers [8]uint64
			path, err := parseNumbers(data[2*hashBytes:], numbers[:])
			if err != nil {
				return err
			}
			changes = append(changes, objectChange{kind: changeKind(numbers[0]), stageNumber: numbers[1], Entry: manifest.Entry{
				Object: content.Object{ID: content.ID(data), SHA256: signing.Hash(data[hashBytes:]), Size: int64(numbers[2])},
				Path:   string(path), AddedEpoch: numbers[3], SupersededEpoch: numbers[4], RestoredEpoch: numbers[5], RetiredEpoch: numbers[6], PurgedEpoch: numbers[7],
			}})
		}
		return visit(changes)
	})
}
