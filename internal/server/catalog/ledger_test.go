package catalog

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/catchup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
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

func byPath(path string, epoch uint64) lookup.Reference {
	return lookup.Reference{Path: path, Epoch: epoch}
}

func TestResolutionsFollowEveryEpoch(t *testing.T) {
	catalog, store, _ := newTestCatalog(t)
	first, second := content.DescribeBytes([]byte("first")), content.DescribeBytes([]byte("second"))
	expect := func(reference lookup.Reference, expected content.Object, expectedError error) {
		t.Helper()
		for range 2 {
			if actual, err := catalog.Resolve(t.Context(), reference); actual.Object != expected || !errors.Is(err, expectedError) {
				t.Errorf("Resolve(%+v) = %+v, %v; expected %+v, %v", reference, actual.Object, err, expected, expectedError)
			}
		}
	}
	latest, byHash, none := byPath("d/f", lookup.LatestEpoch), lookup.Reference{Kind: lookup.BySHA256, Hash: first.SHA256}, content.Object{}
	expect(latest, none, lookup.ErrNotFound)
	store.Publish(map[string][]byte{"d/f": []byte("first")})
	expect(latest, first, nil)
	expect(byHash, first, nil)
	expect(byPath("d/f", 1), first, nil)
	expect(byPath("d/f", 0), none, lookup.ErrNotFound)
	expect(byPath("d/f", 2), none, lookup.ErrNotFound)
	expect(byPath("d", lookup.LatestEpoch), none, lookup.ErrIsDirectory)
	expect(byPath("\x00", lookup.LatestEpoch), none, lookup.ErrNotFound)
	store.Publish(map[string][]byte{"d/f": []byte("second")})
	expect(latest, second, nil)
	expect(byHash, first, nil)
	expect(byPath("d/f", 1), first, nil)
	store.RetireVersion("withdrawn", "d/f", 1)
	expect(byHash, none, lookup.ErrRetired)
	expect(byPath("d/f", 1), none, lookup.ErrRetired)
	store.Publish(map[string][]byte{"a": nil})
	expect(latest, second, nil)
	store.Retire("withdrawn", "d/f")
	store.Publish(map[string][]byte{"b": nil, "z": nil})
	expect(latest, none, lookup.ErrRetired)
	store.Publish(map[string][]byte{"d/f/g": []byte("first")})
	expect(latest, none, lookup.ErrIsDirectory)
	expect(byHash, first, nil)
	deletedEpoch := store.Apply(changesettest.Delete(store.Tree(), "d/f/g")).Header.Epoch
	expect(byPath("d/f/g", lookup.LatestEpoch), none, lookup.ErrNotFound)
	expect(byPath("d/f/g", deletedEpoch-1), first, nil)
	expect(byHash, first, nil)
	store.RetireVersion("withdrawn", "d/f/g", deletedEpoch-1)
	expect(byPath("d/f/g", lookup.LatestEpoch), none, lookup.ErrNotFound)
	expect(byPath("d/f/g", deletedEpoch-1), none, lookup.ErrRetired)
	expect(byPath("d", deletedEpoch), none, lookup.ErrRetired) // The path d/f is retired.
}

func TestListingKeepsItsEpochAcrossBatches(t *testing.T) {
	catalog, store, _ := newTestCatalog(t)
	files := map[string][]byte{"d/sub/f": nil}
	for index := range listBatchSize + 5 {
		files[fmt.Sprintf("d/%04d", index)] = nil
	}
	epoch := store.Publish(files).Header.Epoch
	var actual []lookup.ListEntry
	err := catalog.List(t.Context(), lookup.ListQuery{Directory: "d", Epoch: epoch}, func(entry lookup.ListEntry) error {
		actual = append(actual, entry)
		if len(actual) == 1 {
			store.Retire("withdrawn", "d/sub/f")
			store.Publish(map[string][]byte{"d/z": nil})
		}
		return nil
	})
	if expected := (lookup.ListEntry{Name: "sub", IsDirectory: true}); err != nil || len(actual) != len(files) || actual[len(actual)-1] != expected {
		t.Errorf("List = %d entries, %v; expected %d that end with %+v", len(actual), err, len(files), expected)
	}
}

func TestIsolatedServerReportsOnlyTheAbsenceThatItKnows(t *testing.T) {
	catalog, store, catchup := newTestCatalog(t)
	store.Publish(map[string][]byte{"live": {1}, "retired": {2}, "directory/file": {3}})
	store.Retire("obsolete", "retired")
	catchup.isIsolated = true
	for reference, expected := range map[lookup.Reference]error{
		byPath("live", lookup.LatestEpoch): nil, byPath("retired", 2): lookup.ErrRetired, byPath("absent", 2): lookup.ErrNotFound,
		byPath("directory", 2): lookup.ErrIsDirectory,
	} {
		if _, err := catalog.Resolve(t.Context(), reference); !errors.Is(err, expected) {
			t.Errorf("Resolve(%+v) = %v, expected %v", reference, err, expected)
		}
	}
	for _, reference := range []lookup.Reference{
		byPath("absent", lookup.LatestEpoch), byPath("live", 3), byContent("absent"),
		byPath("retired", lookup.LatestEpoch), byContent("\x02"), byPath("directory", lookup.LatestEpoch),
	} {
		_, err := catalog.Resolve(t.Context(), reference)
		if err == nil || errors.Is(err, lookup.ErrNotFound) || errors.Is(err, lookup.ErrRetired) || errors.Is(err, lookup.ErrIsDirectory) {
			t.Errorf("Resolve(%+v) = %v, expected an error that means unavailable", reference, err)
		}
	}
}

func TestFileKeepsTheConfirmationOfItsResolution(t *testing.T) {
	catalog, store, catchup := newTestCatalog(t)
	store.Publish(map[string][]byte{"file": {1}})
	for _, catchup.isIsolated = range []bool{true, false} {
		file, err := catalog.Resolve(t.Context(), byPath("file", lookup.LatestEpoch))
		if err != nil || file.IsUnconfirmed != catchup.isIsolated {
			t.Errorf("isUnconfirmed=%t error=%v, expected %t", file.IsUnconfirmed, err, catchup.isIsolated)
		}
	}
}

func TestOnlyALookupOfAnUnknownEpochAsksPeers(t *testing.T) {
	catalog, store, peers := newTestCatalog(t)
	peers.onRefresh = func() { store.Publish(map[string][]byte{"f": []byte("x")}) }
	for _, reference := range []lookup.Reference{byPath("f", lookup.LatestEpoch), byContent("x"), byPath("f", 0)} {
		if _, err := catalog.Resolve(t.Context(), reference); !errors.Is(err, lookup.ErrNotFound) || store.Current().Header.Epoch != 0 {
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
	catalog.startDeadline.Store(new(time.Now()))
	_, resolveError := catalog.Resolve(t.Context(), byPath("f", lookup.LatestEpoch))
	if _, err := catalog.RefreshEpoch(t.Context()); !errors.Is(err, errNotReady) || !errors.Is(resolveError, errNotReady) {
		t.Errorf("before Ready: Resolve = %v, RefreshEpoch = %v; expected errNotReady", resolveError, err)
	}
}

func TestServerBehindItsCertificateMarksPastEpochsAndAnswersNoLivePath(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog, store, peers := newTestCatalog(t)
		store.Publish(map[string][]byte{"f": []byte("x")})
		peers.missingEpochCount = 1
		if file, err := catalog.Resolve(t.Context(), byPath("f", 1)); err != nil || !file.IsUnconfirmed {
			t.Errorf("Resolve in a past epoch = %+v, %v; expected IsUnconfirmed", file, err)
		}
		for _, path := range []string{"f", "new"} {
			if _, err := catalog.Resolve(t.Context(), byPath(path, lookup.LatestEpoch)); !errors.Is(err, catchup.ErrBehind) {
				t.Errorf("Resolve(%q) = %v, expected ErrBehind", path, err)
			}
		}
		if _, _, err := catalog.ConfirmEpoch(t.Context(), lookup.LatestEpoch); !errors.Is(err, catchup.ErrBehind) {
			t.Errorf("ConfirmEpoch = %v, expected ErrBehind", err)
		}
	})
}

func TestServerRemembersALaterEpochAfterItsCertificateHasExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog, store, peers := newTestCatalog(t)
		store.Publish(map[string][]byte{"f": []byte("old")})
		peers.missingEpochCount = 1
		_, _ = catalog.Resolve(t.Context(), byPath("f", 1)) // It receives the certificate.
		peers.isIsolated = true
		if file, err := catalog.Resolve(t.Context(), byPath("f", lookup.LatestEpoch)); !errors.Is(err, catchup.ErrBehind) {
			t.Errorf("Resolve of a live path = %+v, %v; expected ErrBehind", file, err)
		}
		if _, _, err := catalog.ConfirmEpoch(t.Context(), lookup.LatestEpoch); !errors.Is(err, catchup.ErrBehind) {
			t.Errorf("ConfirmEpoch = %v, expected ErrBehind", err)
		}
		startedAt := time.Now()
		if file, err := catalog.Resolve(t.Context(), byPath("f", 1)); err != nil || !file.IsUnconfirmed || time.Since(startedAt) > 0 {
			t.Errorf("Resolve in epoch=1 = %+v, %v after %v; expected IsUnconfirmed without a delay", file, err, time.Since(startedAt))
		}
		store.Publish(map[string][]byte{"f": []byte("new")})
		if file, err := catalog.Resolve(t.Context(), byPath("f", lookup.LatestEpoch)); err != nil || file.AddedEpoch != 2 || !file.IsUnconfirmed {
			t.Errorf("Resolve after the import = %+v, %v; expected epoch=2 and IsUnconfirmed", file, err)
		}
	})
}

func TestLivePathIsAnsweredFromAHeaderThatArrivesLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog, store, peers := newTestCatalog(t)
		source := ledgertest.Open(t, membershiptest.New(1, 1))
		store.Publish(map[string][]byte{"f": []byte("old")})
		source.Publish(map[string][]byte{"f": []byte("old")})
		source.Publish(map[string][]byte{"f": []byte("new")})
		arrivalTime := time.Now().Add(2 * headerTimeout)
		peers.missingEpochCount, peers.onRefresh = 1, func() {
			if time.Now().After(arrivalTime) {
				peers.newer = &catchup.NewerEpoch{Epoch: 2, Tree: source.Current().Tree}
			}
		}
		if file, err := catalog.Resolve(t.Context(), byPath("f", lookup.LatestEpoch)); err != nil || file.AddedEpoch != 2 || file.IsUnconfirmed {
			t.Errorf("Resolve = %+v, %v; expected the confirmed version of epoch=2", file, err)
		}
	})
}

func TestReadJustBeforeCatchUpWaitsForIt(t *testing.T) {
	for catchUpTime, expectedErr := range map[time.Duration]error{500 * time.Millisecond: nil, time.Minute: errNotReady} {
		synctest.Test(t, func(t *testing.T) {
			catalog, store, peers := newTestCatalog(t)
			store.Publish(map[string][]byte{"f": []byte("x")})
			peers.ready = make(chan struct{})
			startedAt := time.Now()
			defer time.AfterFunc(catchUpTime, func() { close(peers.ready) }).Stop()
			for range 2 {
				_, err := catalog.Resolve(t.Context(), byPath("f", lookup.LatestEpoch))
				if elapsed, expected := time.Since(startedAt), min(catchUpTime, startTimeout); !errors.Is(err, expectedErr) || elapsed != expected {
					t.Errorf("catchUpTime=%v: Resolve = %v at elapsed=%v, expected %v at %v", catchUpTime, err, elapsed, expectedErr, expected)
				}
			}
		})
	}
}
