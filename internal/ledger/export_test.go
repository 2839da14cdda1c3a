package ledger

import "testing"

// SetMaxIncrementalEntryCount lowers the size from which an import rebuilds the index.
func (l *Ledger) SetMaxIncrementalEntryCount(count int) { l.maxIncrementalEntryCount = count }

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
)

var DiscardIn = discard
