package trustfile

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	recordLogFormat   = "mirrormesh-recovery-log/1"
	maxRecordLogBytes = 4 << 20
)

// KnownRecords maps the hash of each recovery record to its generation, or to 0 if only a later record names it.
type KnownRecords map[signing.Hash]uint64

// Add adds record and those that it supersedes.
func (k KnownRecords) Add(record certificate.Record) {
	for _, hash := range record.Superseded {
		k[hash] += 0
	}
	k[record.Hash()] = record.Generation
}

// Merge adds the records of other.
func (k KnownRecords) Merge(other KnownRecords) {
	for hash, generation := range other {
		k[hash] = max(k[hash], generation)
	}
}

// DraftSuccessor returns a record without a base that supersedes all of k.
func (k KnownRecords) DraftSuccessor() certificate.Record {
	compare := func(left, right signing.Hash) int { return bytes.Compare(left[:], right[:]) }
	return certificate.Record{Generation: slices.Max(append(slices.Collect(maps.Values(k)), 0)) + 1, Superseded: slices.SortedFunc(maps.Keys(k), compare)}
}

// recordLog lists, by archive ID, the records that one admin key has signed.
type recordLog struct {
	Format   string                        `json:"format"`
	Archives map[signing.Hash]KnownRecords `json:"archives"`
}

// GetRecordLogPath returns the file that lists the recovery records that the key in keyFile has signed.
func GetRecordLogPath(keyFile string) string { return keyFile + ".recoveries.json" }

func loadRecordLog(path string) (recordLog, error) {
	log := recordLog{Format: recordLogFormat}
	if err := textfile.ReadJSON(path, maxRecordLogBytes, recordLogFormat, &log); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return log, fmt.Errorf("load the log of recoveries: %w", err)
	}
	return log, nil
}

// LoadRecordLog returns the records of archiveID in the log at path, which may be absent.
func LoadRecordLog(path string, archiveID signing.Hash) (KnownRecords, error) {
	log, err := loadRecordLog(path)
	known := KnownRecords{}
	known.Merge(log.Archives[archiveID])
	return known, err
}

// AppendRecordLog adds record to the log at path, and syncs it.
func AppendRecordLog(path string, archiveID signing.Hash, record certificate.Record) error {
	log, err := loadRecordLog(path)
	if err != nil {
		return err
	}
	known := KnownRecords{}
	known.Merge(log.Archives[archiveID])
	known.Add(record)
	archives := map[signing.Hash]KnownRecords{}
	maps.Copy(archives, log.Archives)
	archives[archiveID] = known
	return durable.WriteFile(path, textfile.EncodeJSON(recordLog{recordLogFormat, archives}), 0o644)
}
