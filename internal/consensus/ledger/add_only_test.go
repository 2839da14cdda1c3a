package ledger_test

import (
	"context"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func TestAddOnlyEpochCountRestartsAtEachRetirement(t *testing.T) {
	archive := membershiptest.New(1, 1)
	source, importer := ledgertest.Open(t, archive), ledgertest.Open(t, archive)
	fetchPages := func(_ context.Context, hashes []signing.Hash) (pages []*manifest.Page, err error) {
		pages = make([]*manifest.Page, len(hashes))
		for index := 0; index < len(hashes) && err == nil; index++ {
			pages[index], err = source.Pages().Page(hashes[index])
		}
		return pages, err
	}
	checkCounts := func(expectedCommitted, expectedImported uint64) {
		t.Helper()
		chain, err := source.Chain(importer.Current().Header.Epoch)
		if err == nil {
			err = importer.Import(t.Context(), chain, source.Current().Members, fetchPages, source.Current().History.ListHeaderHashes)
		}
		committed, imported := source.Current().AddOnlyEpochCount, importer.Current().AddOnlyEpochCount
		if err != nil || committed != expectedCommitted || imported != expectedImported {
			t.Errorf("addOnlyEpochCount=%d after commits and %d after an import, err=%v; expected %d and %d", committed, imported, err, expectedCommitted, expectedImported)
		}
	}
	source.Publish(map[string][]byte{"a": {1}, "b": {2}})
	source.Advance()
	checkCounts(2, 2)
	source.Publish(map[string][]byte{"a": {3}})
	source.Publish(map[string][]byte{"c": {4}})
	checkCounts(1, 0)
	source.Retire("gone", "b")
	checkCounts(0, 0)
}
