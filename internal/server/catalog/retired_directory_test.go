package catalog

import (
	"errors"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
)

func TestMirrorsAndGatewaysAgreeOnRetiredDirectories(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 1)
	source, ready := mesh.Source, make(chan struct{})
	earlyEpoch := mesh.Publish(map[string][]byte{"kept": {1}})
	mesh.Publish(map[string][]byte{"retired/sub/a": {2}, "mixed/a": {3}, "mixed/b": {4}, "mixed/c": {5}, "republished/a": {6}, "reused/a": {7}, "retired-sibling/a": {8}})
	source.Retire("personal data", "retired/sub/a", "mixed/b", "republished/a", "reused/a")
	retiredEpoch := source.Current().Header.Epoch
	mesh.Publish(map[string][]byte{"republished/a": {9}, "reused": {10}})
	for _, path := range []string{"mixed/a", "mixed/c", "republished/a"} {
		source.Apply(changesettest.Delete(source.Tree(), path))
	}
	newestEpoch := source.Current().Header.Epoch
	close(ready)
	catchup := &fakeCatchup{ready: ready, store: source}
	for name, catalog := range map[string]lookup.Catalog{"mirror": &Ledger{Ledger: source.Ledger, Catchup: catchup, Freshness: catchup}, "gateway": openClientCatalog(t, mesh)} {
		for _, test := range []struct {
			path                          string
			epoch                         uint64
			expectedResolve, expectedList error
		}{
			{"retired", newestEpoch, lookup.ErrRetired, lookup.ErrRetired},
			{"retired/sub", newestEpoch, lookup.ErrRetired, lookup.ErrRetired},
			{"retired/unwritten", newestEpoch, lookup.ErrNotFound, nil},
			{"retired", earlyEpoch, lookup.ErrNotFound, nil},
			{"retire", newestEpoch, lookup.ErrNotFound, nil},
			{"mixed", retiredEpoch, lookup.ErrIsDirectory, nil},
			{"mixed", newestEpoch, lookup.ErrRetired, lookup.ErrRetired},
			{"republished", retiredEpoch, lookup.ErrRetired, lookup.ErrRetired},
			{"republished", newestEpoch, lookup.ErrNotFound, nil},
			{"reused", newestEpoch, nil, nil},
		} {
			if _, actual := catalog.Resolve(t.Context(), byPath(test.path, test.epoch)); !errors.Is(actual, test.expectedResolve) {
				t.Errorf("%s: Resolve(path=%q, epoch=%d) = %v, expected %v", name, test.path, test.epoch, actual, test.expectedResolve)
			}
			for _, isRecursive := range []bool{false, true} {
				query := lookup.ListQuery{Directory: test.path, Epoch: test.epoch, IsRecursive: isRecursive}
				if actual := catalog.List(t.Context(), query, func(lookup.ListEntry) error { return nil }); !errors.Is(actual, test.expectedList) {
					t.Errorf("%s: List(%+v) = %v, expected %v", name, query, actual, test.expectedList)
				}
			}
		}
	}
}
