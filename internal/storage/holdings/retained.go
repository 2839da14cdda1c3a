package holdings

import (
	"maps"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
)

// storedObject is a live object that a scan has found in the store.
type storedObject struct{ idPrefix, addedEpoch uint64 }

// findRetained returns the fewest ranges that hold no missing object, and each stored one that a gap for the missing ones would hide.
// stored is in ascending order of ID.
func findRetained(stored []storedObject, missing missingSet) (ranges []attestation.IDRange) {
	var gap attestation.EpochRange
	var prefixes []uint64
	for id, object := range missing {
		gap, prefixes = gap.Extend(object.epochs), append(prefixes, attestation.GetIDPrefix(id))
	}
	slices.Sort(prefixes)
	previousIndex := -1
	for _, object := range stored {
		switch index, isMissing := slices.BinarySearch(prefixes, object.idPrefix); {
		case isMissing || !gap.Contains(object.addedEpoch):
		case index == previousIndex:
			ranges[len(ranges)-1].Last = object.idPrefix
		default:
			ranges, previousIndex = append(ranges, attestation.IDRange{First: object.idPrefix, Last: object.idPrefix}), index
		}
	}
	return ranges
}

// selectRetained returns the ranges of the shards with a gap.
func selectRetained(gaps map[uint32]attestation.EpochRange, shortfalls map[uint32]*shortfall) attestation.IDRanges {
	var ranges []attestation.IDRange
	for _, shard := range slices.Sorted(maps.Keys(gaps)) {
		ranges = append(ranges, shortfalls[shard].retained...)
	}
	return attestation.EncodeIDRanges(ranges)
}
