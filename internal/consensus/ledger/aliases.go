package ledger

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

// location names one version of an object. The object's record holds one, and each further
// readable version has an alias key.
type location struct {
	path string
	// versionEpoch is the added epoch of a superseded version, and otherwise 0.
	versionEpoch uint64
}

// locateEntry returns the location of entry in the index of epoch.
func locateEntry(entry manifest.Entry, epoch uint64) location {
	if entry.SupersededEpoch != 0 && entry.SupersededEpoch <= epoch {
		return location{entry.Path, entry.AddedEpoch}
	}
	return location{path: entry.Path}
}

// supersededAliasHeaderBytes is the length of the NUL and the epoch that precede a superseded
// version's path in its alias key. Those keys therefore sort before the keys of live versions.
const supersededAliasHeaderBytes = 9

func makeAliasKey(id content.ID, alias location) []byte {
	key := makeHashKey(aliasPrefix, id)
	if alias.versionEpoch != 0 {
		key = binary.BigEndian.AppendUint64(append(key, 0), alias.versionEpoch)
	}
	return append(key, alias.path...)
}

// writeAliases writes, in key order, an alias for each of locations that record does not hold.
func writeAliases(writer keyWriter, record ObjectRecord, locations []location) {
	var keys [][]byte
	for _, alias := range locations {
		if alias != record.location() {
			keys = append(keys, makeAliasKey(record.Object.ID, alias))
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	for _, key := range keys {
		writer.set(key, nil)
	}
}

// aliasCursor finds the objects with an alias among ascending IDs. It reads the database only when it has passed one, and most have none.
type aliasCursor struct {
	// next is the first alias key that is not before the last ID, or the end of the prefix. It is nil before the first.
	next []byte
}

func (c *aliasCursor) hasAlias(db *database, id content.ID) (_ bool, err error) {
	start := makeHashKey(aliasPrefix, id)
	if bytes.Compare(c.next, start) < 0 {
		c.next = makePrefixEnd(aliasPrefix)
		err = db.scan(start, makePrefixEnd(aliasPrefix), func(key, _ []byte) (bool, error) { c.next = bytes.Clone(key); return false, nil })
	}
	return bytes.HasPrefix(c.next, start), err
}

// scanAliases calls visit for each alias of id until it returns false: the live versions in
// descending order of path, and then the superseded ones, newest first.
func (l *Ledger) scanAliases(id content.ID, visit func(location) bool) error {
	start, end := makeAliasKey(id, location{}), makeAliasKey(id, location{path: "\xff"})
	return l.database.scanBackward(start, end, func(key, _ []byte) (bool, error) {
		suffix := key[len(start):]
		if !bytes.HasPrefix(suffix, []byte{0}) {
			return visit(location{path: string(suffix)}), nil
		}
		if len(suffix) <= supersededAliasHeaderBytes {
			return false, errTruncatedRecord
		}
		return visit(location{string(suffix[supersededAliasHeaderBytes:]), binary.BigEndian.Uint64(suffix[1:])}), nil
	})
}

// ScanLocations calls visit, until it returns false, for each readable version of id, the live ones
// first, or else for one that was retired last. path names the version as of epoch, which is 0 for a live one.
func (l *Ledger) ScanLocations(id content.ID, visit func(path string, epoch uint64) bool) error {
	record, ok, err := l.LookupHash(id, false)
	if !ok || !visit(record.Path, record.LookupEpoch()) {
		return err
	}
	return l.scanAliases(id, func(alias location) bool { return visit(alias.path, alias.versionEpoch) })
}
