package catalog

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
)

func TestIsolatedServerDoesNotCallARestorableVersionRetired(t *testing.T) {
	catalog, _, catchup := newTestCatalog(t)
	store := ledgertest.Open(t, membershiptest.NewFormat1(1, 1))
	catalog.Ledger, catchup.store = store.Ledger, store
	store.Publish(map[string][]byte{"file": {1}})
	store.Publish(map[string][]byte{"file": {2}})
	for _, isIsolated := range []bool{false, true} {
		catchup.isIsolated = isIsolated
		if _, err := catalog.Resolve(t.Context(), byPath("file", 1)); err == nil || lookup.IsMiss(err) == isIsolated {
			t.Errorf("isIsolated=%t: err=%v, expected \"retired\" only from a connected server", isIsolated, err)
		}
	}
}
