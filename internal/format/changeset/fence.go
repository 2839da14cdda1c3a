package changeset

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Two kinds of row in the certified table order publications. Each key continues with an epoch and
// a publication's hash, so rows enter at one end of their range and leave at the other.
const (
	// publicationRowPrefix starts the row that proves a publication certified. Its epoch is the last valid one.
	publicationRowPrefix = "fp"
	// fenceRowPrefix starts the row that holds a certified precondition. Its epoch is the certifying one.
	fenceRowPrefix = "fr"
)

func makeEpochPrefix(prefix string, epoch uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(prefix), epoch))
}

// MakePublicationRowKey returns the key of the row that exists from the epoch that certifies the
// publication with hash until its lastValidEpoch. The row's epoch is the certifying one.
func MakePublicationRowKey(lastValidEpoch uint64, hash signing.Hash) string {
	return makeEpochPrefix(publicationRowPrefix, lastValidEpoch) + string(hash[:])
}

// MakeFenceRowKey returns the key of the fence that the publication with hash added in epoch.
func MakeFenceRowKey(epoch uint64, hash signing.Hash) string {
	return makeEpochPrefix(fenceRowPrefix, epoch) + string(hash[:])
}

// DecodeFence returns the paths that row, which has a key of [MakeFenceRowKey], fences.
func DecodeFence(row manifest.Row) (*Precondition, error) {
	fence, err := signing.Decode[Precondition](row.Value)
	if err != nil {
		return nil, fmt.Errorf("fence of epoch=%d: %w", row.Epoch, err)
	}
	return &fence, nil
}

// encodeFence returns the value of the fence row. A precondition that does not fit fences its whole ranges.
func (p *Precondition) encodeFence() []byte {
	if value := signing.Encode(p); len(value) <= manifest.MaxRowValueBytes {
		return value
	}
	return signing.Encode(Precondition{Ranges: p.Ranges})
}

// checkBase rejects a publication of format 4 that is certified already, has expired, or has an invalid base epoch.
// What passes has a base epoch of at least the next epoch minus ValidEpochCount, and the table has every later fence.
func (s State) checkBase(change *FileChange, lastValidEpoch uint64) error {
	row, isCertified, err := s.Table.Get(MakePublicationRowKey(lastValidEpoch, change.HashPublication()))
	switch baseEpoch := *change.BaseEpoch; {
	case err != nil:
		return err
	case isCertified:
		return &Rejection{Code: CodeApplied, Message: "the publication is certified", Epoch: row.Epoch}
	case lastValidEpoch < s.nextEpoch():
		return newRejection(CodeExpired, "", "lastValidEpoch=%d is before epoch=%d", lastValidEpoch, s.nextEpoch())
	case baseEpoch > s.Header.Epoch:
		return newRejection(CodeInvalid, "", "baseEpoch=%d is after the parent epoch=%d", baseEpoch, s.Header.Epoch)
	case lastValidEpoch > baseEpoch+s.Policy.ValidEpochCount:
		return newRejection(CodeInvalid, "", "lastValidEpoch=%d exceeds baseEpoch=%d by more than %d", lastValidEpoch, baseEpoch, s.Policy.ValidEpochCount)
	}
	return nil
}

// checkFences rejects operations if a fence later than baseEpoch covers one of their paths. It reads no earlier fence.
func (s State) checkFences(baseEpoch uint64, operations []Operation) error {
	if len(operations) == 0 {
		return nil
	}
	var paths []string
	var failure error
	err := s.Table.Scan(fenceRowPrefix, makeEpochPrefix(fenceRowPrefix, baseEpoch+1), func(row manifest.Row) bool {
		if paths == nil {
			paths = ListPaths(operations)
			slices.Sort(paths)
		}
		failure = checkFence(row, paths, s.budget)
		return failure == nil
	})
	if err != nil {
		return err
	}
	return failure
}

func checkFence(row manifest.Row, sortedPaths []string, budget *workBudget) error {
	return checkFenceRanges(row, budget, func(fence *Precondition, paths manifest.PathRange) (string, error) {
		index, _ := slices.BinarySearch(sortedPaths, paths.Start)
		for ; index < len(sortedPaths) && !paths.IsBefore(sortedPaths[index]); index++ {
			if !fence.isExcluded(sortedPaths[index], budget) {
				return sortedPaths[index], nil
			}
		}
		return "", nil
	})
}

// checkFenceRanges calls findCovered for each range of the fence in row, and rejects the first path that it returns.
// If budget is exceeded, the rejection names no path.
func checkFenceRanges(row manifest.Row, budget *workBudget, findCovered func(*Precondition, manifest.PathRange) (string, error)) error {
	fence, err := DecodeFence(row)
	if err != nil {
		return err
	}
	var path string
	budget.spendSteps(int64(len(row.Value) + lookupStepCount*len(fence.Ranges)))
	for index := 0; index < len(fence.Ranges) && path == "" && !budget.isExceeded; index++ {
		if path, err = findCovered(fence, fence.Ranges[index]); err != nil {
			return err
		}
	}
	var rejection *Rejection
	switch {
	case budget.isExceeded:
		rejection = newRejection(CodeFenced, "", "comparing it with the fences up to epoch=%d takes more than stepCount=%d", row.Epoch, maxSetStepCount)
	case path != "":
		rejection = newRejection(CodeFenced, path, "a publication of epoch=%d, which is after the base epoch, depends on it", row.Epoch)
	default:
		return nil
	}
	rejection.Epoch, rejection.Fence = row.Epoch, signing.Hash([]byte(row.Key[len(row.Key)-len(signing.Hash{}):]))
	return rejection
}

// appendFenceRows appends the rows that change, which has publication, writes. It judges nothing.
func (s State) appendFenceRows(rows []manifest.Row, change *FileChange, publication Publication) []manifest.Row {
	if change.BaseEpoch == nil {
		return rows
	}
	hash, epoch := change.HashPublication(), s.nextEpoch()
	rows = append(rows, manifest.Row{Key: MakePublicationRowKey(publication.LastValidEpoch, hash), Epoch: epoch, Value: []byte{}})
	if publication.Precondition != nil {
		rows = append(rows, manifest.Row{Key: MakeFenceRowKey(epoch, hash), Epoch: epoch, Value: publication.Precondition.encodeFence()})
	}
	return rows
}

// appendExpiredRows appends the deletion of each row that no publication after the next epoch can depend on.
func (s State) appendExpiredRows(rows []manifest.Row) ([]manifest.Row, error) {
	epoch := s.nextEpoch()
	for _, kept := range [...]struct {
		prefix     string
		firstEpoch uint64
	}{{publicationRowPrefix, epoch}, {fenceRowPrefix, epoch + 1 - min(epoch, s.Policy.ValidEpochCount)}} {
		firstKey := makeEpochPrefix(kept.prefix, kept.firstEpoch)
		err := s.Table.Scan(kept.prefix, "", func(row manifest.Row) bool {
			if row.Key < firstKey {
				rows = append(rows, manifest.Row{Key: row.Key})
			}
			return row.Key < firstKey
		})
		if err != nil {
			return nil, err
		}
	}
	return rows, nil
}
