package saveproof

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// New returns the certificate of claims in one piece. pages must prove them under the latest header of chain.
func New(genesis membership.Genesis, chain certificate.Chain, claims []Claim, pages manifest.PageSource) (File, error) {
	recorder := manifest.NewRecorder(pages)
	if err := checkClaims(chain.Latest.Header, claims, recorder); err != nil {
		return File{}, err
	}
	return File{
		Format: Format, ArchiveID: genesis.ArchiveID(), Files: claims,
		Genesis: signing.Encode(genesis), Chain: signing.Encode(chain), Pages: recorder.Pages(),
	}, nil
}

func TestWriteEncodesWhatNewReturns(t *testing.T) {
	file := buildFile(t)
	genesis, genesisErr := membership.ParseGenesis(file.Genesis)
	chain, chainErr := signing.Decode[certificate.Chain](file.Chain)
	pages, err := manifest.NewPageSet(file.Pages)
	require.NoError(t, errors.Join(genesisErr, chainErr, err))
	fullPart := slices.Repeat([]Claim{savedClaim}, partClaimCount)
	for _, claims := range [][]Claim{nil, fullPart, append(slices.Clone(fullPart), otherClaim), append([]Claim{{Path: savedClaim.Path}}, fullPart...)} {
		expected, expectedErr := New(genesis, chain, claims, pages)
		var actual bytes.Buffer
		err := Write(&actual, genesis, chain, func(yield func(Claim, error) bool) {
			slices.Values(claims)(func(claim Claim) bool { return yield(claim, nil) })
		}, func([]Claim) (manifest.PageSource, error) { return pages, nil })
		if (err == nil) != (expectedErr == nil) || (err == nil && !bytes.Equal(actual.Bytes(), textfile.EncodeJSON(expected))) {
			t.Errorf("claimCount=%d: Write = %v with %d bytes, but New = %v", len(claims), err, actual.Len(), expectedErr)
		}
	}
}
