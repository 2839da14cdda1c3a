package catalog

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
)

func TestLedgerHistoryAgreesWithEveryEpoch(t *testing.T) {
	_, store, _ := newTestCatalog(t)
	history, random, sizesByEpoch := LedgerHistory{store.Ledger}, rand.New(rand.NewPCG(1, 2)), []map[string]int64{{}}
	for round := range 9 {
		sizes, files := maps.Clone(sizesByEpoch[round]), map[string][]byte{}
		for range []int{3000, 5, 1}[round%3] {
			files[fmt.Sprintf("d%s/%d", []string{"", "0", "/e", "-"}[random.IntN(4)], random.IntN(1500))] = make([]byte, 10*round+random.IntN(10))
		}
		for path, data := range files {
			if _, isLive := sizes[path]; round%3 != 2 || !isLive {
				sizes[path] = int64(len(data))
			} else {
				delete(sizes, path)
				store.Apply(changesettest.Delete(store.Tree(), path))
				files = nil
			}
		}
		if files != nil {
			store.Publish(files)
		}
		sizesByEpoch = append(sizesByEpoch, sizes)
	}
	for epoch, expected := range sizesByEpoch {
		for fromEpoch := range epoch {
			actual, previousPath := maps.Clone(sizesByEpoch[fromEpoch]), ""
			err := history.ScanChanges(t.Context(), uint64(fromEpoch), uint64(epoch), func(change lookup.Change) {
				if delete(actual, change.Path); change.File != nil && change.Path > previousPath {
					actual[change.Path] = change.File.Object.Size
				}
				previousPath = change.Path
			})
			if err != nil || !maps.Equal(actual, expected) {
				t.Errorf("the changes from epoch %d to %d give %d files, expected %d: %v", fromEpoch, epoch, len(actual), len(expected), err)
			}
		}
		for _, directory := range []string{"", "d", "d0", "d/e", "d-", "absent"} {
			var expectedTotals lookup.Totals
			for path, size := range expected {
				if directory == "" || strings.HasPrefix(path, directory+"/") {
					expectedTotals.FileCount, expectedTotals.ByteCount = expectedTotals.FileCount+1, expectedTotals.ByteCount+size
				}
			}
			if actual, err := history.MeasureDirectory(t.Context(), directory, lookup.View{Epoch: uint64(epoch), NewestEpoch: uint64(epoch)}); err != nil || actual.FileCount != expectedTotals.FileCount || actual.ByteCount != expectedTotals.ByteCount {
				t.Errorf("MeasureDirectory(%q, epoch=%d) = %v, %v, expected %v", directory, epoch, actual, err, expectedTotals)
			}
		}
	}
}
