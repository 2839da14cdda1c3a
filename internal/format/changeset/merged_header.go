package changeset

import (
	"bytes"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// MaxMergedHeaderCount bounds [Publication.MergedHeaders].
const MaxMergedHeaderCount = 16384

func formatMergedHeaderKey(hash signing.Hash) string { return "m" + string(hash[:]) }

// IsHeaderMerged reports whether table records that the changes of an abandoned history up to the header with hash are merged.
func IsHeaderMerged(table manifest.Table, hash signing.Hash) (bool, error) {
	_, isMerged, err := table.Get(formatMergedHeaderKey(hash))
	return isMerged, err
}

// checkMergedHeaders refuses a publisher with prefixes, since a merged header releases the lost files of every publisher.
func (s State) checkMergedHeaders(signer signing.PublicKey, hashes []signing.Hash) error {
	if len(hashes) > MaxMergedHeaderCount {
		return newRejection(CodeInvalid, "", "mergedHeaderCount=%d exceeds the limit of %d", len(hashes), MaxMergedHeaderCount)
	}
	for index := 1; index < len(hashes); index++ {
		if bytes.Compare(hashes[index-1][:], hashes[index][:]) >= 0 {
			return newRejection(CodeInvalid, "", "merged header %d is not in ascending order", index)
		}
	}
	publisher, _, _ := s.Members.FindPublisher(signer)
	if err := publisher.CheckPath(""); err != nil && len(hashes) > 0 {
		return newRejection(CodeUnauthorized, "", "a merge needs a key without prefixes: %v", err)
	}
	return nil
}
