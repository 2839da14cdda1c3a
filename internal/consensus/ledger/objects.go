package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// ObjectRecord summarizes every manifest entry that has one ID, or else the staged operations that have it.
type ObjectRecord struct {
	Object content.Object
	// Path is that of a live version of the object, or else of a superseded one, or else of one retired last.
	// It is empty for an object that is staged, or was only ever staged.
	Path string
	// VersionEpoch is the added epoch of that version if it has been superseded, and otherwise 0.
	VersionEpoch uint64
	// AddedEpoch starts the latest run of consecutive epochs in which some version of the object was readable.
	AddedEpoch uint64
	// RetiredEpoch ends that run, and is 0 while the object is live.
	RetiredEpoch uint64
	// RetiredUnix is the time of RetiredEpoch, or a later time if this server skipped that epoch.
	RetiredUnix int64
	// PurgedEpoch is the highest of its versions.
	PurgedEpoch uint64
}

// IsLive reports whether the object must be stored and served: some version of it is not retired, or it is staged.
func (r ObjectRecord) IsLive() bool { return r.RetiredEpoch == 0 }

// IsStaged reports whether the object must be stored, although no reader can find it.
func (r ObjectRecord) IsStaged() bool { return r.AddedEpoch != 0 && r.IsLive() && r.Path == "" }

// isSuperseded reports whether the object is live, but not the current version of any path.
func (r ObjectRecord) isSuperseded() bool { return r.IsLive() && r.VersionEpoch != 0 }

// LookupEpoch returns the epoch as of which Path names the object, or 0 if it does so now.
func (r ObjectRecord) LookupEpoch() uint64 {
	if r.VersionEpoch == 0 && !r.IsLive() {
		return r.RetiredEpoch - 1
	}
	return r.VersionEpoch
}

func (r ObjectRecord) location() location { return location{r.Path, r.VersionEpoch} }

// scanBatchEntryCount is the number of records that ScanAdded reads at a time.
const scanBatchEntryCount = 4096

var errTruncatedRecord = errors.New("the record is truncated")

func appendNumbers(buffer []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		buffer = binary.AppendUvarint(buffer, number)
	}
	return buffer
}

// parseNumbers fills numbers from the start of data, and returns the remainder.
func parseNumbers(data []byte, numbers []uint64) ([]byte, error) {
	for index := range numbers {
		number, length := binary.Uvarint(data)
		if length <= 0 {
			return nil, errTruncatedRecord
		}
		numbers[index], data = number, data[length:]
	}
	return data, nil
}

// appendValue appends everything but the ID, which is the key.
func (r indexRecord) appendValue(buffer []byte) []byte {
	buffer = append(buffer, r.Object.SHA256[:]...)
	buffer = appendNumbers(buffer, uint64(r.Object.Size), r.AddedEpoch, r.RetiredEpoch, uint64(r.RetiredUnix))
	buffer = append(append(buffer, r.Path...), r.pendingPath...)
	if r.VersionEpoch != 0 || r.PurgedEpoch != 0 || r.stagedCount != 0 { // No path contains NUL.
		buffer = appendNumbers(append(buffer, 0), r.VersionEpoch, r.PurgedEpoch)
	}
	if r.stagedCount != 0 {
		buffer = appendNumbers(buffer, r.stagedCount, r.stagedEpoch)
	}
	if r.stageNumber != 0 {
		buffer = appendNumbers(buffer, r.stageNumber)
	}
	return buffer
}

func parseIndexRecord(id, value []byte) (indexRecord, error) {
	if len(id) != hashBytes || len(value) < hashBytes {
		return indexRecord{}, errTruncatedRecord
	}
	var numbers [9]uint64
	remainder, err := parseNumbers(value[hashBytes:], numbers[:4])
	path, extension, isExtended := bytes.Cut(remainder, []byte{0})
	if isExtended {
		extension, err = parseNumbers(extension, numbers[4:6])
	}
	if len(extension) > 0 {
		extension, err = parseNumbers(extension, numbers[6:8])
	}
	if len(extension) > 0 {
		_, err = parseNumbers(extension, numbers[8:])
	}
	record := indexRecord{ObjectRecord: ObjectRecord{
		Object: content.Object{ID: content.ID(id), SHA256: signing.Hash(value), Size: int64(numbers[0])},
		Path:   string(path), AddedEpoch: numbers[1], RetiredEpoch: numbers[2], RetiredUnix: int64(numbers[3]),
		VersionEpoch: numbers[4], PurgedEpoch: numbers[5],
	}, stagedCount: numbers[6], stagedEpoch: numbers[7], stageNumber: numbers[8]}
	if record.stageNumber != 0 {
		record.Path, record.pendingPath = "", record.Path
	}
	return record, err
}

// LookupID returns the record by which a holder treats id: live, staged or retired. It reports whether
// the manifest or a stage has ever held it. The index is at the current epoch or, during a commit, at the next one.
func (l *Ledger) LookupID(id content.ID) (ObjectRecord, bool, error) {
	record, ok, err := lookupByID(l.database, id)
	if ok || err != nil {
		return record.toStored(), ok, err
	}
	return lookupDiscarded(l.database, id)
}

// LookupHash returns the record by which a reader finds the object with a BLAKE3 or a SHA-256 hash. It ignores the stages.
func (l *Ledger) LookupHash(hash signing.Hash, isSHA256 bool) (ObjectRecord, bool, error) {
	lookup := lookupByID
	if isSHA256 {
		lookup = lookupBySHA256
	}
	record, _, err := lookup(l.database, hash)
	if err != nil || !record.isPublished() {
		return ObjectRecord{}, false, err
	}
	return record.ObjectRecord, true, nil
}

func lookupByID(db *database, id content.ID) (record indexRecord, ok bool, err error) {
	stages := db.stages.Load()
	ok, err = db.get(makeHashKey(objectPrefix, id), func(value []byte) (err error) {
		record, err = stages.parseRecord(id[:], value)
		return err
	})
	return record, ok, err
}

func lookupBySHA256(db *database, sha256 signing.Hash) (indexRecord, bool, error) {
	var id content.ID
	ok, err := db.get(makeHashKey(sha256Prefix, sha256), func(value []byte) error {
		if copy(id[:], value) != hashBytes {
			return errTruncatedRecord
		}
		return nil
	})
	if !ok {
		return indexRecord{}, false, err
	}
	record, ok, err := lookupByID(db, id)
	if ok && record.Object.SHA256 != sha256 { // A commit between the two reads may have deleted a staged object.
		return indexRecord{}, false, db.reportCorruption("the index maps sha256=%s to id=%s, which lacks it", sha256, id)
	}
	return record, ok, err
}

func (r ObjectRecord) toKnownObject() changeset.KnownObject {
	return changeset.KnownObject{Object: r.Object, RetiredEpoch: r.RetiredEpoch, PurgedEpoch: r.PurgedEpoch}
}

// objectIndex implements [changeset.ObjectIndex].
type objectIndex struct{ ledger *Ledger }

func (o objectIndex) FindObjects(objects []content.Object) (map[int]changeset.KnownObject, error) {
	ids, hashes := make([]signing.Hash, len(objects)), make([]signing.Hash, len(objects))
	for index, object := range objects {
		ids[index], hashes[index] = object.ID, object.SHA256
	}
	found := map[int]changeset.KnownObject{}
	err := o.ledger.database.getAll(objectPrefix, ids, func(index int, value []byte) error {
		record, err := parseIndexRecord(ids[index][:], value)
		found[index] = record.toKnownObject()
		return err
	})
	if err != nil {
		return nil, err
	}
	var foundBySHA256 []int
	err = o.ledger.database.getAll(sha256Prefix, hashes, func(index int, _ []byte) error {
		if _, ok := found[index]; !ok {
			foundBySHA256 = append(foundBySHA256, index)
		}
		return nil
	})
	for _, index := range foundBySHA256 {
		record, _, lookupErr := lookupBySHA256(o.ledger.database, hashes[index])
		found[index], err = record.toKnownObject(), cmp.Or(err, lookupErr)
	}
	return found, err
}

// lookupRecords returns the records of the objects of many entries. It omits unknown ones.
func (l *Ledger) lookupRecords(entries []manifest.Entry) (map[content.ID]indexRecord, error) {
	ids, records := make([]content.ID, len(entries)), map[content.ID]indexRecord{}
	for index, entry := range entries {
		ids[index] = entry.Object.ID
	}
	stages := l.database.stages.Load()
	return records, l.database.getAll(objectPrefix, ids, func(index int, value []byte) (err error) {
		records[ids[index]], err = stages.parseRecord(ids[index][:], value)
		return err
	})
}

// ScanShard calls visit, in order of ID and until it returns false, for each object of shard,
// staged and retired ones included. visit may use the ledger, but not close it.
func (l *Ledger) ScanShard(shard uint32, visit func(ObjectRecord) bool) error {
	policy := l.genesis.Policy
	if uint64(shard) >= uint64(policy.ShardCount()) {
		return fmt.Errorf("scan shard: shard=%d must be less than shardCount=%d", shard, policy.ShardCount())
	}
	first := uint64(shard) << (64 - policy.ShardBits)
	return scanObjects(l.database, first, first|math.MaxUint64>>policy.ShardBits, visit)
}

// scanObjects is [Ledger.ScanShard] for the IDs whose first 8 bytes (big-endian) are from firstPrefix to lastPrefix.
func scanObjects(db *database, firstPrefix, lastPrefix uint64, visit func(ObjectRecord) bool) error {
	start, end := binary.BigEndian.AppendUint64([]byte(objectPrefix), firstPrefix), makePrefixEnd(objectPrefix)
	if lastPrefix < math.MaxUint64 {
		end = binary.BigEndian.AppendUint64([]byte(objectPrefix), lastPrefix+1)
	}
	stages := db.stages.Load()
	return db.scan(start, end, func(key, value []byte) (bool, error) {
		record, err := stages.parseRecord(key[len(objectPrefix):], value)
		return err == nil && visit(record.toStored()), err
	})
}

// ScanAdded calls visit, until it returns false, for each object that is live or staged and has an AddedEpoch
// after afterEpoch. The order is by path, not by epoch. It covers the epoch that is current when it
// is called. An object with several paths is visited at most twice. The cost is
// proportional to the number of entries changed since afterEpoch. An object that isSelected refuses
// is skipped before its record is read, which is most of that cost.
func (l *Ledger) ScanAdded(afterEpoch uint64, isSelected func(content.ID) bool, visit func(ObjectRecord) bool) error {
	state, isRunning := l.Current(), true
	visited := map[content.ID]bool{} // Only objects that have several entries.
	var entries []manifest.Entry
	var lookupErr error
	visitEntries := func() {
		var records map[content.ID]indexRecord
		records, lookupErr = l.lookupRecords(entries)
		for isRunning = lookupErr == nil; isRunning && len(entries) > 0; entries = entries[1:] {
			indexed := records[entries[0].Object.ID]
			if record := indexed.toStored(); record.IsLive() && record.AddedEpoch > afterEpoch && !visited[record.Object.ID] {
				if indexed.stagedCount > 1 || record.location() != locateEntry(entries[0], manifest.NewestEpoch) {
					visited[record.Object.ID] = true
				}
				isRunning = visit(record)
			}
		}
	}
	addEntry := func(entry manifest.Entry) bool {
		if !entry.IsRetired() && isSelected(entry.Object.ID) {
			if entries = append(entries, entry); len(entries) == scanBatchEntryCount {
				visitEntries()
			}
		}
		return isRunning
	}
	err := state.Tree.ScanChanged("", manifest.Key{}, afterEpoch, addEntry)
	if err == nil && isRunning {
		err = scanStaged(state.Table, afterEpoch, func(staged stagedObject) bool {
			return addEntry(manifest.Entry{Object: staged.object, AddedEpoch: staged.epoch})
		})
	}
	if err == nil && isRunning {
		visitEntries()
	}
	return cmp.Or(l.checkMissingPage(state, err), lookupErr)
}
