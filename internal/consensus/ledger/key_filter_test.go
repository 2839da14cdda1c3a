package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestKnownObjectsAreFoundWhileTheFilterOfABulkLoadGrows(t *testing.T) {
	l := ledgertest.Open(t, archive)
	known := listPuts(l, "", 400)
	l.Apply(known...)
	l.SetMaxIncrementalEntryCount(10)
	var shares []float64
	for step, count := range []int{20, 1, 20, 100, 1} {
		var added []changeset.Operation
		for index, copied := range known[step*count:][:count] {
			added = append(added, changesettest.Add(fmt.Sprintf("new/%d-%d", step, index), fmt.Append(nil, step, index)))
			copied.Path = fmt.Sprintf("copy/%d-%d", step, index)
			added = append(added, copied)
		}
		l.Apply(added...)
		require.NoError(t, verifyIndex(t, l.Ledger))
		for index, operation := range slices.Concat(known[:20], added[:2]) {
			operation.Path = "contradiction"
			if index%2 == 0 {
				operation.Object.ID[31]++
			} else {
				operation.Object.SHA256[31]++
			}
			requireRejection(t, l.CheckChange(l.Sign(operation)), changeset.CodeDescription)
		}
		shares = append(shares, l.MeasureFilterShare())
	}
	if shares[0] <= 0 || shares[2] >= 1 || shares[4] != 1 {
		t.Errorf("the filter covered shares=%v of the keys, expected a part until the fourth epoch and then all", shares)
	}
}
