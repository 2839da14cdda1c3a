package catalog

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/catchup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
)

type fakeCatchup struct {
	ready     chan struct{}
	onRefresh func()
	err       error
	store     *ledgertest.Ledger
	newer     *catchup.NewerEpoch
	// isIsolated leaves the server without a certificate. Otherwise that is of the epoch of store, plus missingEpochCount.
	isIsolated        bool
	missingEpochCount uint64
}

func (c *fakeCatchup) FindFreshEpoch(context.Context) (uint64, bool) {
	if c.isIsolated {
		return 0, false
	}
	return c.store.Current().Header.Epoch + c.missingEpochCount, true
}

func (c *fakeCatchup) CaughtUp() <-chan struct{} { return c.ready }

func (c *fakeCatchup) NewerEpoch() *catchup.NewerEpoch { return c.newer }

func (c *fakeCatchup) FindNewestEpoch(context.Context) (uint64, error) {
	if c.onRefresh != nil {
		c.onRefresh()
	}
	return c.store.Current().Header.Epoch, c.err
}

func newTestCatalog(t *testing.T) (*Ledger, *ledgertest.Ledger, *fakeCatchup) {
	store, catchup := ledgertest.Open(t, membershiptest.New(1, 1)), &fakeCatchup{ready: make(chan struct{})}
	close(catchup.ready)
	catchup.store = store
	return &Ledger{Ledger: store.Ledger, Catchup: catchup, Freshness: catchup}, store, catchup
}

func byPath(path string, epoch uint64) gateway.Reference {
	return gateway.Reference{Path: path, Epoch: epoch}
}

func TestResolutionsFollowEveryEpoch(t *testing.T) {
	catalog, store, _ := newTestCatalog(t)
	first, second := content.DescribeBytes([]byte("first")), content.DescribeBytes([]byte("second"))
	expect := func(reference gateway.Reference, expected content.Object, expectedError error) {
		t.Helper()
		for range 2 {
			if actual, err := catalog.Resolve(t.Context(), reference); actual.Object != expected || !errors.Is(err, expectedError) {
				t.Errorf("Resolve(%+v) = %+v, %v; expected %+v, %v", reference, actual.Object, err, expected, expectedError)
			}
		}
	}
	latest, byHash, none := byPath("d/f", gateway.LatestEpoch), gateway.Reference{Kind: gateway.BySHA256, Hash: first.SHA256}, content.Object{}
	expect(latest, none, gateway.ErrNotFound)
	store.Publish(map[string][]byte{"d/f": []byte("first")})
	expect(latest, first, nil)
	expect(byHash, first, nil)
	expect(byPath("d/f", 1), first, nil)
	expect(byPath("d/f", 0), none, gateway.ErrNotFound)
	expect(byPath("d/f", 2), none, gateway.ErrNotFound)
	expect(byPath("d", gateway.LatestEpoch), none, gateway.ErrIsDirectory)
	expect(byPath("\x00", gateway.LatestEpoch), none, gateway.ErrNotFound)
	store.Publish(map[string][]byte{"d/f": []byte("second")})
	expect(latest, second, nil)
	expect(byHash, first, nil)
	expect(byPath("d/f", 1), first, nil)
	store.RetireVersion("withdrawn", "d/f", 1)
	expect(byHash, none, gateway.ErrRetired)
	expect(byPath("d/f", 1), none, gateway.ErrRetired)
	store.Publish(map[string][]byte{"a": nil})
	expect(latest, second, nil)
	store.Retire("withdrawn", "d/f")
	store.Publish(map[string][]byte{"b": nil, "z": nil})
	expect(latest, none, gateway.ErrRetired)
	store.Publish(map[string][]byte{"d/f/g": []byte("first")})
	expect(latest, none, gateway.ErrIsDirectory)
	expect(byHash, first, nil)
	deletedEpoch := store.Apply(changesettest.Delete(store.Tree(), "d/f/g")).Header.Epoch
	expect(byPath("d/f/g", gateway.LatestEpoch), none, gateway.ErrNotFound)
	expect(byPath("d/f/g", deletedEpoch-1), first, nil)
	expect(byHash, first, nil)
	store.RetireVersion("withdrawn", "d/f/g", deletedEpoch-1)
	expect(byPath("d/f/g", gateway.LatestEpoch), none, gateway.ErrNotFound)
	expect(byPath("d/f/g", deletedEpoch-1), none, gateway.ErrRetired)
	expect(byPath("d", deletedEpoch), none, gateway.ErrNotFound)
}

func TestListingKeepsItsEpochAcrossBatches(t *testing.T) {
	catalog, store, _ := newTestCatalog(t)
	files := map[string][]byte{"d/sub/f": nil}
	for index := range listBatchSize + 5 {
		files[fmt.Sprintf("d/%04d", index)] = nil
	}
	epoch := store.Publish(files).Header.Epoch
	var actual []gateway.ListEntry
	err := catalog.List(t.Context(), gateway.ListQuery{Directory: "d", Epoch: epoch}, func(entry gateway.ListEntry) error {
		actual = append(actual, entry)
		if len(actual) == 1 {
			store.Retire("withdrawn", "d/sub/f")
			store.Publish(map[string][]byte{"d/z": nil})
		}
		return nil
	})
	if expected := (gateway.ListEntry{Name: "sub", IsDirectory: true}); err != nil || len(actual) != len(files) || actual[len(actual)-1] != expected {
		t.Errorf("List = %d entries, %v; expected %d that end with %+v", len(actual), err, len(files), expected)
	}
}

func TestIsolatedServerReportsOnlyTheAbsenceThatItKnows(t *testing.T) {
	catalog, store, catchup := newTestCatalog(t)
	store.Publish(map[string][]byte{"live": {1}, "retired": {2}, "directory/file": {3}})
	store.Retire("obsolete", "retired")
	catchup.isIsolated = true
	for reference, expected := range map[gateway.Reference]error{
		byPath("live", gateway.LatestEpoch): nil, byPath("retired", 2): gateway.ErrRetired, byPath("absent", 2): gateway.ErrNotFound,
		byPath("directory", 2): gateway.ErrIsDirectory,
	} {
		if _, err := catalog.Resolve(t.Context(), reference); !errors.Is(err, expected) {
			t.Errorf("Resolve(%+v) = %v, expected %v", reference, err, expected)
		}
	}
	for _, reference := range []gateway.Reference{
		byPath("absent", gateway.LatestEpoch), byPath("live", 3), byContent("absent"),
		byPath("retired", gateway.LatestEpoch), byContent("\x02"), byPath("directory", gateway.LatestEpoch),
	} {
		_, err := catalog.Resolve(t.Context(), reference)
		if err == nil || errors.Is(err, gateway.ErrNotFound) || errors.Is(err, gateway.ErrRetired) || errors.Is(err, gateway.ErrIsDirectory) {
			t.Errorf("Resolve(%+v) = %v, expected an error that means unavailable", reference, err)
		}
	}
}

func TestFileKeepsTheConfirmationOfItsResolution(t *testing.T) {
	catalog, store, catchup := newTestCatalog(t)
	store.Publish(map[string][]byte{"file": {1}})
	for _, catchup.isIsolated = range []bool{true, false} {
		file, err := catalog.Resolve(t.Context(), byPath("file", gateway.LatestEpoch))
		if err != nil || file.IsUnconfirmed != catchup.isIsolated {
			t.Errorf("isUnconfirmed=%t error=%v, expected %t", file.IsUnconfirmed, err, catchup.isIsolated)
		}
	}
}

func TestOnlyALookupOfAnUnknownEpochAsksPeers(t *testing.T) {
	catalog, store, peers := newTestCatalog(t)
	peers.onRefresh = func() { store.Publish(map[string][]byte{"f": []byte("x")}) }
	for _, reference := range []gateway.Reference{byPath("f", gateway.LatestEpoch), byContent("x"), byPath("f", 0)} {
		if _, err := catalog.Resolve(t.Context(), reference); !errors.Is(err, gateway.ErrNotFound) || store.Current().Header.Epoch != 0 {
			t.Errorf("Resolve(%+v) = %v at epoch=%d, expected ErrNotFound without a poll", reference, err, store.Current().Header.Epoch)
		}
	}
	if _, err := catalog.Resolve(t.Context(), byPath("f", 1)); err != nil {
		t.Errorf("Resolve of a file in a newer epoch: %v", err)
	}
	peers.onRefresh, peers.err = nil, catchup.ErrBehind
	if _, err := catalog.Resolve(t.Context(), byPath("f", 2)); !errors.Is(err, catchup.ErrBehind) {
		t.Errorf("Resolve in an epoch that is being fetched: %v, expected ErrBehind", err)
	}
	peers.ready = make(chan struct{})
	_, resolveError := catalog.Resolve(t.Context(), byPath("f", gateway.LatestEpoch))
	if _, err := catalog.RefreshEpoch(t.Context()); !errors.Is(err, errNotReady) || !errors.Is(resolveError, errNotReady) {
		t.Errorf("before Ready: Resolve = %v, RefreshEpoch = %v; expected errNotReady", resolveError, err)
	}
}

func TestServerBehindItsCertificateMarksFilesAndReportsNoMiss(t *testing.T) {
	catalog, store, peers := newTestCatalog(t)
	store.Publish(map[string][]byte{"f": []byte("x")})
	peers.missingEpochCount = 1
	if file, err := catalog.Resolve(t.Context(), byPath("f", gateway.LatestEpoch)); err != nil || !file.IsUnconfirmed {
		t.Errorf("Resolve of a live file = %+v, %v; expected IsUnconfirmed", file, err)
	}
	if _, err := catalog.Resolve(t.Context(), byPath("new", gateway.LatestEpoch)); err == nil || gateway.IsMiss(err) {
		t.Errorf("Resolve of an absent path = %v, expected an error that means unavailable", err)
	}
	if _, isConfirmed, err := catalog.ConfirmEpoch(t.Context()); err != nil || isConfirmed {
		t.Errorf("ConfirmEpoch reports isConfirmed=%t, %v; expected false", isConfirmed, err)
	}
}
