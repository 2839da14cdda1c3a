package ledger

import "testing"

// SetMaxIncrementalEntryCount lowers the size from which an import rebuilds the index.
func (l *Ledger) SetMaxIncrementalEntryCount(count int) { l.maxIncrementalEntryCount = count }

// SetRecentCertificateCount lowers the number of epochs whose certificates are all kept.
func (l *Ledger) SetRecentCertificateCount(count uint64) { l.recentCertificateCount = count }

// CountCompactions returns the number of compactions that have ended.
func (l *Ledger) CountCompactions() int64 { return l.database.pebble.Metrics().Compact.Count }

// CountKeys returns the number of stored keys with prefix.
func (l *Ledger) CountKeys(t testing.TB, prefix string) (count int) {
	t.Helper()
	if err := l.database.scan([]byte(prefix), makePrefixEnd(prefix), func(_, _ []byte) (bool, error) { count++; return true, nil }); err != nil {
		t.Fatal(err)
	}
	return count
}

// Flush moves the memtable to a table file.
func (l *Ledger) Flush() error { return l.database.use(l.database.pebble.Flush) }

// The prefixes that tests count, and the file system form of Discard.
const (
	PagePrefix    = pagePrefix
	GarbagePrefix = garbagePrefix
	AliasPrefix   = aliasPrefix

	EmptyEpochPrefix    = emptyEpochPrefix
	PruneStepEpochCount = pruneStepEpochCount
)

var DiscardIn = discard
