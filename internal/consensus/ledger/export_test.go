package ledger

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// SetMaxIncrementalEntryCount lowers the size from which an update of the index is sorted on disk.
func (l *Ledger) SetMaxIncrementalEntryCount(count int) { l.maxIncrementalEntryCount = count }

// SetMinImpliedCount sets the size from which the commit of a stage leaves pending records as they are.
func (l *Ledger) SetMinImpliedCount(count uint64) { l.minImpliedCount = count }

// SetRecentCertificateCount lowers the number of epochs whose certificates are all kept.
func (l *Ledger) SetRecentCertificateCount(count uint64) { l.recentCertificateCount = count }

// SetChangeCertificateCount lowers the number of epochs with a change whose certificates are kept.
func (l *Ledger) SetChangeCertificateCount(count int) { l.changeCertificateCount = count }

// MeasureBytes returns the size of the stored keys and values, by the first byte of the key.
func (l *Ledger) MeasureBytes(t testing.TB) map[string]int {
	t.Helper()
	byteCounts := map[string]int{}
	err := l.database.scan(nil, nil, func(key, value []byte) (bool, error) {
		byteCounts[string(key[:1])] += len(key) + len(value)
		return true, nil
	})
	require.NoError(t, err)
	return byteCounts
}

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

// CountImpliedRecords returns the number of pending records whose stage is committed.
func (l *Ledger) CountImpliedRecords(t testing.TB) (count int) {
	t.Helper()
	require.NoError(t, l.database.scan([]byte(objectPrefix), makePrefixEnd(objectPrefix), func(key, value []byte) (bool, error) {
		record, err := parseIndexRecord(key[len(objectPrefix):], value)
		if l.database.stages.Load().CommitEpochs[record.stageNumber] != 0 {
			count++
		}
		return true, err
	}))
	return count
}

// ConvertToEarlierLayout rewrites the index as a release without stage numbers would have written it.
func (l *Ledger) ConvertToEarlierLayout(t testing.TB) {
	t.Helper()
	require.NoError(t, l.database.write(pebble.Sync, func(writes batch) error {
		writes.delete(stagesKey)
		writes.deleteRange([]byte(exceptionPrefix), makePrefixEnd(exceptionPrefix))
		return l.database.scan([]byte(objectPrefix), makePrefixEnd(objectPrefix), func(key, value []byte) (bool, error) {
			record, err := l.database.stages.Load().parseRecord(key[len(objectPrefix):], value)
			record.stageNumber, record.pendingPath = 0, ""
			writes.set(key, record.appendValue(nil))
			return true, err
		})
	}))
	l.database.stages.Store(&stageNumbers{})
}

// MeasureFilterShare returns the share of all hashes that the key filter covers.
func (l *Ledger) MeasureFilterShare() float64 {
	return float64(l.database.filter.Load().coveredCount.Load()) / filterRangeCount
}

// Flush moves the memtable to a table file.
func (l *Ledger) Flush() error { return l.database.use(l.database.pebble.Flush) }

// The prefixes that tests count, and the file system form of Discard.
const (
	PagePrefix    = pagePrefix
	GarbagePrefix = garbagePrefix
	AliasPrefix   = aliasPrefix

	ExceptionPrefix     = exceptionPrefix
	CertificatePrefix   = certificatePrefix
	SetPrefix           = setPrefix
	EmptyEpochPrefix    = emptyEpochPrefix
	PruneStepEpochCount = pruneStepEpochCount
)

var DiscardIn = discard
