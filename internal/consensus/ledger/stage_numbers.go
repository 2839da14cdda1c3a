package ledger

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

// The record of a new object that one operation stages already has that operation's path, and the local number of its stage.
// It is a "pending" record, and reads as published once that number has a commit epoch. So a commit rewrites only the
// records of its other objects, each of which has a key under exceptionPrefix. See journal/ledger-of-a-bulk-load.md.
const (
	// defaultMinImpliedCount is the size from which a stage is committed in that way. Its number is then kept for good.
	defaultMinImpliedCount = 1024
	// maxExceptionCount bounds the memory of an [exceptionSet].
	maxExceptionCount = 1 << 20
)

// stageKey identifies a stage from its first batch to its end.
type stageKey struct {
	// Prefix is the result of [changeset.StageID.FormatOperationPrefix].
	Prefix    [changeset.OperationPrefixBytes]byte `cbor:"1,keyasint"`
	BaseEpoch uint64                               `cbor:"2,keyasint"`
}

func makeStageKey(stage changeset.Stage) (key stageKey) {
	copy(key.Prefix[:], stage.ID.FormatOperationPrefix())
	key.BaseEpoch = stage.BaseEpoch
	return key
}

// stageNumbers is the stored state of the stages in one epoch. Both maps are by number, and immutable once they are current.
type stageNumbers struct {
	// Open lacks the stages that an earlier release has begun to index.
	Open         map[uint64]stageKey `cbor:"1,keyasint"`
	CommitEpochs map[uint64]uint64   `cbor:"2,keyasint"`
}

func (s *stageNumbers) isEmpty() bool { return len(s.Open)+len(s.CommitEpochs) == 0 }

func (s *stageNumbers) equals(other *stageNumbers) bool {
	return maps.Equal(s.Open, other.Open) && len(s.CommitEpochs) == len(other.CommitEpochs)
}

// parseRecord is [parseIndexRecord], and turns the pending record of a committed stage into a published one.
// s must not be of a later epoch than value, so a reader loads it first.
func (s *stageNumbers) parseRecord(id, value []byte) (indexRecord, error) {
	record, err := parseIndexRecord(id, value)
	if record.stageNumber != 0 {
		if epoch := s.CommitEpochs[record.stageNumber]; epoch != 0 {
			record = indexRecord{ObjectRecord: ObjectRecord{Object: record.Object, Path: record.pendingPath, AddedEpoch: epoch}}
		}
	}
	return record, err
}

// recordCommit sets the commit epoch of number, unless it has one.
func (u *indexUpdate) recordCommit(number, epoch uint64) {
	if u.stages.CommitEpochs[number] == 0 {
		commitEpochs := map[uint64]uint64{number: epoch}
		maps.Copy(commitEpochs, u.stages.CommitEpochs)
		u.stages.CommitEpochs = commitEpochs
	}
}

// numberStages sets u.stages.Open for the target table. It returns, by the prefix of their operations, the numbers of
// the open stages, and those of the stages with at least minImpliedCount operations in base that have ended since.
func (u *indexUpdate) numberStages(base, target manifest.Table, minImpliedCount uint64) (open, ended map[string]uint64, _ error) {
	baseStages, err := changeset.ListStages(base)
	if err != nil {
		return nil, nil, err
	}
	targetStages, err := changeset.ListStages(target)
	numbers, lastNumber := map[stageKey]uint64{}, uint64(0)
	for number, key := range u.baseStages.Open {
		numbers[key], lastNumber = number, max(lastNumber, number)
	}
	for number := range u.baseStages.CommitEpochs {
		lastNumber = max(lastNumber, number)
	}
	open, ended, u.stages.Open = map[string]uint64{}, map[string]uint64{}, map[uint64]stageKey{}
	for _, stage := range targetStages {
		key := makeStageKey(stage)
		if stage.BaseEpoch >= u.base.Epoch {
			lastNumber++
			numbers[key] = lastNumber
		}
		if number := numbers[key]; number != 0 {
			open[string(key.Prefix[:])], u.stages.Open[number] = number, key
		}
	}
	for _, stage := range baseStages {
		key := makeStageKey(stage)
		if number := numbers[key]; number != 0 && u.stages.Open[number] != key && stage.Contents.OperationCount >= minImpliedCount {
			ended[string(key.Prefix[:])] = number
		}
	}
	return open, ended, err
}

// exceptionSet has the first 8 bytes of the ID of each staged object whose record is not pending, in ascending order.
type exceptionSet []uint64

// loadExceptions stops after maxExceptionCount.
func loadExceptions(db *database) (exceptions exceptionSet, _ error) {
	err := db.scan([]byte(exceptionPrefix), makePrefixEnd(exceptionPrefix), func(key, _ []byte) (bool, error) {
		if len(key) != len(exceptionPrefix)+hashBytes {
			return false, errTruncatedRecord
		}
		exceptions = append(exceptions, binary.BigEndian.Uint64(key[len(exceptionPrefix):]))
		return len(exceptions) < maxExceptionCount, nil
	})
	return exceptions, err
}

// mayContain is false only if the record of id, an object of a numbered stage, is pending.
func (s exceptionSet) mayContain(id content.ID) bool {
	index, isFound := slices.BinarySearch(s, binary.BigEndian.Uint64(id[:]))
	return isFound || index == maxExceptionCount
}
