package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// ObjectRecord summarizes every manifest entry that has one ID.
type ObjectRecord struct {
	Object content.Object
	// Path is that of a live version of the object, or else of a superseded one, or else of one retired last.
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

// IsLive reports whether the object must be stored and served: some version of it is not retired.
func (r ObjectRecord) IsLive() bool { return r.RetiredEpoch == 0 }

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
func (r ObjectRecord) appendValue(buffer []byte) []byte {
	buffer = append(buffer, r.Object.SHA256[:]...)
	buffer = appendNumbers(buffer, uint64(r.Object.Size), r.AddedEpoch, r.RetiredEpoch, uint64(r.RetiredUnix))
	buffer = append(buffer, r.Path...)
	if r.VersionEpoch != 0 || r.PurgedEpoch != 0 { // No path contains NUL.
		buffer = appendNumbers(append(buffer, 0), r.VersionEpoch, r.PurgedEpoch)
	}
	return buffer
}

func parseObjectRecord(id, value []byte) (ObjectRecord, error) {
	if len(id) != hashBytes || len(value) < hashBytes {
		return ObjectRecord{}, errTruncatedRecord
	}
	var numbers [6]uint64
	remainder, err := parseNumbers(value[hashBytes:], numbers[:4])
	path, extension, isExtended := bytes.Cut(remainder, []byte{0})
	if isExtended {
		_, err = parseNumbers(extension, numbers[4:])
	}
	return ObjectRecord{
		Object: content.Object{ID: content.ID(id), SHA256: signing.Hash(value), Size: int64(numbers[0])},
		Path:   string(path), AddedEpoch: numbers[1], RetiredEpoch: numbers[2], RetiredUnix: int64(numbers[3]),
		VersionEpoch: numbers[4], PurgedEpoch: numbers[5],
	}, err
}

// LookupID returns the record of id, live or retired, and whether the manifest has ever held it.
// The index is at the current epoch or, during a commit, at the next one.
func (l *Ledger) LookupID(id content.ID) (record ObjectRecord, ok bool, err error) {
	ok, err = l.database.get(makeHashKey(objectPrefix, id), func(value []byte) (err error) {
		record, err = parseObjectRecord(id[:], value)
		return err
	})
	return record, ok, err
}

// LookupSHA256 is [Ledger.LookupID] for the object's SHA-256.
func (l *Ledger) LookupSHA256(sha256 signing.Hash) (ObjectRecord, bool, error) {
	var id content.ID
	ok, err := l.database.get(makeHashKey(sha256Prefix, sha256), func(value []byte) error {
		if copy(id[:], value) != hashBytes {
			return errTruncatedRecord
		}
		return nil
	})
	if !ok {
		return ObjectRecord{}, false, err
	}
	record, ok, err := l.LookupID(id)
	if err == nil && record.Object.SHA256 != sha256 {
		return ObjectRecord{}, false, l.database.reportCorruption("the index maps sha256=%s to id=%s, which lacks it", sha256, id)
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
		record, err := parseObjectRecord(ids[index][:], value)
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
		record, _, lookupErr := o.ledger.LookupSHA256(hashes[index])
		found[index], err = record.toKnownObject(), cmp.Or(err, lookupErr)
	}
	return found, err
}

// lookupRecords is [Ledger.LookupID] for the objects of many entries. It omits unknown ones.
func (l *Ledger) lookupRecords(entries []manifest.Entry) (map[content.ID]ObjectRecord, error) {
	ids, records := make([]content.ID, len(entries)), map[content.ID]ObjectRecord{}
	for index, entry := range entries {
		ids[index] = entry.Object.ID
	}
	return records, l.database.getAll(objectPrefix, ids, func(index int, value []byte) (err error) {
		records[ids[index]], err = parseObjectRecord(ids[index][:], value)
		return err
	})
}

// ScanShard calls visit, in order of ID and until it returns false, for each object of shard,
// retired ones included. visit may use the ledger, but not close it.
func (l *Ledger) ScanShard(shard uint32, visit func(ObjectRecord) bool) error {
	policy := l.genesis.Policy
	if uint64(shard) >= uint64(policy.ShardCount()) {
		return fmt.Errorf("scan shard: shard=%d must be less than shardCount=%d", shard, policy.ShardCount())
	}
	start, end := binary.BigEndian.AppendUint32([]byte(objectPrefix), shard<<(32-policy.ShardBits)), makePrefixEnd(objectPrefix)
	if int(shard)+1 < policy.ShardCount() {
		end = binary.BigEndian.AppendUint32([]byte(objectPrefix), (shard+1)<<(32-policy.ShardBits))
	}
	return l.database.scan(start, end, func(key, value []byte) (bool, error) {
		record, err := parseObjectRecord(key[len(objectPrefix):], value)
		return err == nil && visit(record), err
	})
}

// ScanAdded calls visit, until it returns false, for each object that is live and has an AddedEpoch
// after afterEpoch. The order is by path, not by epoch. It covers the epoch that is current when it
// is called. An object with several paths is visited at most twice. The cost is
// proportional to the number of entries changed since afterEpoch. An object that isSelected refuses
// is skipped before its record is read, which is most of that cost.
func (l *Ledger) ScanAdded(afterEpoch uint64, isSelected func(content.ID) bool, visit func(ObjectRecord) bool) error {
	state := l.Current()
	visited := map[content.ID]bool{} // Only objects whose record names another version.
	for after := (manifest.Key{}); ; {
		var entries []manifest.Entry
		err := state.Tree.ScanChanged("", after, afterEpoch, func(entry manifest.Entry) bool {
			after = entry.Key()
			if !entry.IsRetired() && isSelected(entry.Object.ID) {
				entries = append(entries, entry)
			}
			return len(entries) < scanBatchEntryCount
		})
		if err != nil {
			return l.checkMissingPage(state, err)
		}
		records, err := l.lookupRecords(entries)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			record := records[entry.Object.ID]
			if !record.IsLive() || record.AddedEpoch <= afterEpoch || visited[entry.Object.ID] {
				continue
			}
			if record.location() != locateEntry(entry, manifest.NewestEpoch) {
				visited[entry.Object.ID] = true
			}
			if !visit(record) {
				return nil
			}
		}
		if len(entries) < scanBatchEntryCount {
			return nil
		}
	}
}

// LookupHash is [Ledger.LookupSHA256] if isSHA256 is set, and [Ledger.LookupID] otherwise.
func (l *Ledger) LookupHash(hash signing.Hash, isSHA256 bool) (ObjectRecord, bool, error) {
	if isSHA256 {
		return l.LookupSHA256(hash)
	}
	return l.LookupID(hash)
}
