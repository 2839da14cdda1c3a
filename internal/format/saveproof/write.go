package saveproof

import (
	"crypto/sha256"
	"io"
	"iter"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// partClaimCount claims are proven together.
const partClaimCount = 4096

// Write encodes the [File] of claims, which hold under the latest header of chain, with only one part of claims in memory, and a hash for each page.
// It iterates claims twice. fetchPages returns the pages that prove a part. After an error, output has an incomplete document.
func Write(output io.Writer, genesis membership.Genesis, chain certificate.Chain, claims iter.Seq2[Claim, error], fetchPages func([]Claim) (manifest.PageSource, error)) error {
	return textfile.WriteJSON(output, struct {
		Format    string                `json:"format"`
		ArchiveID signing.Hash          `json:"archive_id"`
		Files     textfile.List[Claim]  `json:"files"`
		Genesis   []byte                `json:"genesis"`
		Chain     []byte                `json:"chain"`
		Pages     textfile.List[[]byte] `json:"pages"`
	}{Format, genesis.ArchiveID(), textfile.List[Claim](claims), signing.Encode(genesis), signing.Encode(chain), listPages(chain.Latest.Header, claims, fetchPages)})
}

// listPages yields each page once, in the order of first use.
func listPages(header certificate.Header, claims iter.Seq2[Claim, error], fetchPages func([]Claim) (manifest.PageSource, error)) textfile.List[[]byte] {
	return func(yield func([]byte, error) bool) {
		isWritten := map[[sha256.Size]byte]bool{}
		writePart := func(part []Claim) bool {
			pages, err := fetchPages(part)
			recorder := manifest.NewRecorder(pages)
			if err == nil {
				err = checkClaims(header, part, recorder)
			}
			if err != nil {
				yield(nil, err)
				return false
			}
			for _, page := range recorder.Pages() {
				if hash := sha256.Sum256(page); !isWritten[hash] {
					if isWritten[hash] = true; !yield(page, nil) {
						return false
					}
				}
			}
			return true
		}
		var part []Claim
		for claim, err := range claims {
			if err != nil {
				yield(nil, err)
				return
			}
			if len(part) == partClaimCount {
				if !writePart(part) {
					return
				}
				part = part[:0]
			}
			part = append(part, claim)
		}
		writePart(part)
	}
}
