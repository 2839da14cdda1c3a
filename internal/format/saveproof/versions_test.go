package saveproof

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/golden"
)

func TestVerifyReadsPagesWithSupersededAndPurgedVersions(t *testing.T) {
	var file File
	synctest.Test(t, func(t *testing.T) {
		archive := membershiptest.New(4, 4)
		ledger := ledgertest.Open(t, archive)
		files := map[string][]byte{savedClaim.Path: []byte("first"), retiredClaim.Path: []byte("retired")}
		for index := range 100 { // Enough for a tree of several levels.
			files[fmt.Sprintf("data/%d", index)] = fmt.Append(nil, index)
		}
		ledger.Publish(files)
		ledger.Publish(map[string][]byte{savedClaim.Path: []byte("saved")})
		ledger.Apply(changesettest.Delete(ledger.Tree(), retiredClaim.Path))
		ledger.RetireVersion("test", savedClaim.Path, 1)
		ledger.Purge(savedClaim.Path, 1)
		chain, err := ledger.Chain(0)
		if err == nil {
			file, err = New(archive.Genesis, chain, []Claim{savedClaim, otherClaim}, ledger.Pages())
		}
		if err != nil {
			t.Fatal(err)
		}
	})
	golden.Check(t, "../../../testdata/vectors/certificate/valid-old-versions.json", textfile.EncodeJSON(file))
	if _, err := file.Verify(); err != nil {
		t.Errorf("Verify = %v, expected nil", err)
	}
	file.Files = append(file.Files, retiredClaim)
	golden.Check(t, "../../../testdata/vectors/certificate/invalid-deleted-file.json", textfile.EncodeJSON(file))
	if _, err := file.Verify(); err == nil {
		t.Error("Verify accepts a deleted file")
	}
}
