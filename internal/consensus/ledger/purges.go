package ledger

import "github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"

// FindPurgeEpoch returns the epoch of the purge that is in effect for record, or 0.
func (s *State) FindPurgeEpoch(record ObjectRecord) uint64 {
	return s.Members.FindPurgeEpoch(record.Object.ID, record.RetiredEpoch, record.PurgedEpoch)
}

// ScanPurged calls visit, until it returns false, with the ID of each object that was ever purged.
// It may repeat an ID, and the object may have been published again.
func (l *Ledger) ScanPurged(visit func(content.ID) bool) error {
	for _, purge := range l.Current().Members.Purges {
		if !visit(purge.ID) {
			return nil
		}
	}
	return l.database.scan([]byte(purgePrefix), makePrefixEnd(purgePrefix), func(key, _ []byte) (bool, error) {
		if len(key) != len(purgePrefix)+hashBytes {
			return false, errTruncatedRecord
		}
		return visit(content.ID(key[len(purgePrefix):])), nil
	})
}
