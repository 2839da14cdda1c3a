package changeset

import (
	"bytes"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// MaxMergedHashCount bounds [Publication.MergedHashes].
const MaxMergedHashCount = 16384

func formatMergedHashKey(hash signing.Hash) string { return "m" + string(hash[:]) }

// IsHeaderMerged reports whether table records that the changes of an abandoned history up to the header with hash are merged.
func IsHeaderMerged(table manifest.Table, hash signing.Hash) (bool, error) {
	_, isMerged, err := table.Get(formatMergedHashKey(hash))
	return isMerged, err
}

// ListMergeMarks returns the [Publication.MergedHashes] by which a later merge recognizes the versions that additions add.
func ListMergeMarks(additions []Operation) (marks []signing.Hash) {
	for _, operation := range additions {
		marks = append(marks, hashMergedVersion(operation.Path, operation.Object.ID))
	}
	return marks
}

func hashMergedVersion(path string, id signing.Hash) signing.Hash {
	return signing.HashBytes("merged-version/1", append(id[:], path...))
}

// IsAddedByMerge reports whether a merge, and no other publication of the same content, has added entry.
func IsAddedByMerge(table manifest.Table, entry manifest.Entry) (bool, error) {
	row, _, err := table.Get(formatMergedHashKey(hashMergedVersion(entry.Path, entry.Object.ID)))
	return row.Epoch == entry.AddedEpoch, err
}

// SortHashes puts hashes in the order of [Publication.MergedHashes], and returns them.
func SortHashes(hashes []signing.Hash) []signing.Hash {
	slices.SortFunc(hashes, func(left, right signing.Hash) int { return bytes.Compare(left[:], right[:]) })
	return hashes
}

// checkMergedHashes refuses a publisher with prefixes, since a merged header releases the lost files of every publisher.
func (s State) checkMergedHashes(signer signing.PublicKey, hashes []signing.Hash) error {
	if len(hashes) > MaxMergedHashCount {
		return newRejection(CodeInvalid, "", "mergedHashCount=%d exceeds the limit of %d", len(hashes), MaxMergedHashCount)
	}
	for index := 1; index < len(hashes); index++ {
		if bytes.Compare(hashes[index-1][:], hashes[index][:]) >= 0 {
			return newRejection(CodeInvalid, "", "merged hash %d is not in ascending order", index)
		}
	}
	publisher, _, _ := s.Members.FindPublisher(signer)
	if err := publisher.CheckPath(""); err != nil && len(hashes) > 0 {
		return newRejection(CodeUnauthorized, "", "a merge needs a key without prefixes: %v", err)
	}
	return nil
}
