package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/catchup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport/transporttest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// stalledNetwork is the network of a server that cannot finish an import: it gets no change set and
// no batch of pages. It gets single pages unless isCutOff is set.
type stalledNetwork struct {
	transport.Network
	isCutOff, isReleased atomic.Bool
	pageCallCount        atomic.Int64
	// falseLocation, if set, replaces every peer's location of a hash.
	falseLocation atomic.Pointer[string]
}

func (n *stalledNetwork) Call(ctx context.Context, peer signing.PublicKey, method string, request []byte) ([]byte, error) {
	hashes, _ := signing.Decode[[]signing.Hash](request)
	for !n.isReleased.Load() && (strings.Contains(method, "epoch") || strings.Contains(method, "pages") && len(hashes) > 1) && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	switch path := n.falseLocation.Load(); {
	case n.isCutOff.Load():
		return nil, transport.ErrUnreachable
	case strings.Contains(method, "locate") && path != nil:
		return signing.Encode(*path), nil
	case strings.Contains(method, "pages"):
		n.pageCallCount.Add(1)
	}
	return n.Network.Call(ctx, peer, method, request)
}

// laggingFreshness has a certificate of the epoch of source unless the network is cut off.
type laggingFreshness struct {
	source  *ledgertest.Ledger
	network *stalledNetwork
}

func (f laggingFreshness) FindFreshEpoch(context.Context) (uint64, bool) {
	if f.network.isCutOff.Load() {
		return 0, false
	}
	return f.source.Current().Header.Epoch, true
}

type laggingServer struct {
	*Ledger
	source  *ledgertest.Ledger
	network *stalledNetwork
}

// startLaggingServer returns a server at epoch 1, whose peers have since added "new/", retired
// "old/0001", replaced "old/0002", and certified emptyEpochCount further epochs.
func startLaggingServer(t *testing.T, emptyEpochCount int) laggingServer {
	archive, mesh := membershiptest.New(4, 4), transporttest.NewMesh()
	t.Cleanup(mesh.Close)
	source, local := ledgertest.Open(t, archive), ledgertest.Open(t, archive)
	publishDirectory := func(directory string) {
		files := map[string][]byte{}
		for index := range 600 {
			path := fmt.Sprintf("%s/%04d", directory, index)
			files[path] = []byte(path)
		}
		source.Publish(files)
	}
	source.Followers = []*ledger.Ledger{local.Ledger}
	publishDirectory("old")
	source.Followers = nil

	network, services := &stalledNetwork{}, make([]*catchup.Service, 4)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for operator := range services {
		config := catchup.Config{Self: archive.Genesis.Members.Operators[operator].Voter, Ledger: source.Ledger}
		config.Network = mesh.Join(config.Self)
		if operator == 0 {
			network.Network, config.Network, config.Ledger = config.Network, network, local.Ledger
		}
		var err error
		services[operator], err = catchup.New(config)
		require.NoError(t, err)
	}
	for _, service := range services {
		running.Go(func() { _ = service.Run(t.Context()) })
	}
	for _, service := range services {
		<-service.Ready()
	}
	server := laggingServer{&Ledger{Ledger: local.Ledger, Catchup: services[0], Freshness: laggingFreshness{source, network}}, source, network}
	server.expect(t, byPath("old/0001", lookup.LatestEpoch), "old/0001", nil)

	publishDirectory("new")
	source.Retire("withdrawn", "old/0001")
	source.Publish(map[string][]byte{"old/0002": []byte("replaced")})
	for range emptyEpochCount {
		source.Advance()
	}
	return server
}

func (s laggingServer) expect(t *testing.T, reference lookup.Reference, expectedContent string, expectedError error) {
	t.Helper()
	actual, err := s.Resolve(t.Context(), reference)
	if !errors.Is(err, expectedError) || err == nil && actual.Object != content.DescribeBytes([]byte(expectedContent)) {
		t.Errorf("Resolve(%+v) = %+v, %v; expected the content %q, %v", reference, actual, err, expectedContent, expectedError)
	}
}

func byContent(text string) lookup.Reference {
	return lookup.Reference{Kind: lookup.BySHA256, Hash: content.DescribeBytes([]byte(text)).SHA256}
}

func TestLaggingServerAnswersFromTheNewestCertifiedEpoch(t *testing.T) {
	for name, emptyEpochCount := range map[string]int{"change set": 0, "import": 10} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				server := startLaggingServer(t, emptyEpochCount)
				server.expect(t, byPath("new/0300", lookup.LatestEpoch), "new/0300", nil)
				server.expect(t, byPath("new/0300", 2), "new/0300", nil)
				server.expect(t, byContent("new/0599"), "new/0599", nil)
				server.expect(t, byContent("old/0003"), "old/0003", nil)
				server.expect(t, byPath("old/0001", lookup.LatestEpoch), "", lookup.ErrRetired)
				server.expect(t, byPath("old/0002", lookup.LatestEpoch), "replaced", nil)
				server.expect(t, byPath("new", lookup.LatestEpoch), "", lookup.ErrIsDirectory)
				server.expect(t, byPath("new/0300", 1), "", lookup.ErrNotFound)

				expectedEpoch := server.source.Current().Header.Epoch
				if _, epoch, err := server.ResolveLocally(byPath("old/0001", lookup.LatestEpoch)); !errors.Is(err, lookup.ErrRetired) || epoch != expectedEpoch {
					t.Errorf("ResolveLocally = epoch %d, %v; expected ErrRetired in epoch %d", epoch, err, expectedEpoch)
				}
				var names []string
				epoch, err := server.RefreshEpoch(t.Context())
				err = errors.Join(err, server.List(t.Context(), lookup.ListQuery{Epoch: epoch}, func(entry lookup.ListEntry) error {
					names = append(names, entry.Name)
					return nil
				}))
				if err != nil || epoch != expectedEpoch || !slices.Equal(names, []string{"new", "old"}) {
					t.Errorf("the root lists %v in epoch=%d, %v; expected new and old in epoch %d", names, epoch, err, expectedEpoch)
				}
				if actual := server.Ledger.Ledger.Current().Header.Epoch; actual != 1 {
					t.Errorf("the ledger is at epoch=%d, expected it to stay at 1", actual)
				}
			})
		})
	}
}

func TestAbsentPathsOnALaggingServerFetchEachPageOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		server := startLaggingServer(t, 0)
		var requests sync.WaitGroup
		for index := range 300 {
			requests.Go(func() {
				server.expect(t, byPath(fmt.Sprintf("new/0300-%d", index), lookup.LatestEpoch), "", lookup.ErrNotFound)
			})
		}
		// One page of each level, with an allowance for hedges.
		requests.Wait()
		if server.network.pageCallCount.Load() > 12 {
			t.Errorf("pageCallCount=%d for 300 absent paths, expected at most 12", server.network.pageCallCount.Load())
		}
	})
}

func TestUnprovenHashIsNeitherServedNorReportedMissing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		server := startLaggingServer(t, 0)
		server.network.falseLocation.Store(new("old/0003"))
		server.expect(t, byPath("new/0000", lookup.LatestEpoch), "new/0000", nil)
		var requests sync.WaitGroup
		for _, text := range []string{"new/0001", "old/0001"} {
			requests.Go(func() { server.expect(t, byContent(text), "", catchup.ErrBehind) })
		}
		requests.Wait()
		server.network.isReleased.Store(true)
		server.expect(t, byContent("new/0001"), "new/0001", nil)
		server.expect(t, byContent("old/0001"), "", lookup.ErrRetired)
		server.expect(t, byContent("absent"), "", lookup.ErrNotFound)
	})
}

func TestServerThatIsCutOffDuringAnImportDoesNotGoBack(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		server := startLaggingServer(t, 0)
		server.expect(t, byPath("absent", lookup.LatestEpoch), "", lookup.ErrNotFound)
		server.expect(t, byPath("old/0001", lookup.LatestEpoch), "", lookup.ErrRetired)
		server.network.isCutOff.Store(true)
		server.expect(t, byPath("old/0599", 1), "old/0599", nil)
		server.expect(t, byContent("old/0599"), "old/0599", nil)
		if file, err := server.Resolve(t.Context(), byPath("old/0001", lookup.LatestEpoch)); err == nil || lookup.IsMiss(err) || !strings.Contains(err.Error(), "was retired") {
			t.Errorf("Resolve of a retired path = %+v, %v; expected an unconfirmed retirement", file, err)
		}
		server.expect(t, byPath("new/0300", lookup.LatestEpoch), "", catchup.ErrNoPage)
		entryCount := 0
		err := server.List(t.Context(), lookup.ListQuery{Directory: "old", Epoch: 1}, func(lookup.ListEntry) error {
			entryCount++
			return nil
		})
		if err != nil || entryCount != 600 {
			t.Errorf("List in the ledger's epoch = %d entries, %v; expected 600", entryCount, err)
		}
	})
}

func TestMirrorsOfAFileAheadOfTheLedgerUseItsOwnEpoch(t *testing.T) {
	catalog, _, _ := newTestCatalog(t)
	var actual uint64
	catalog.Directory = directoryFunc(func(_ content.ID, addedEpoch uint64) []protocol.Mirror {
		actual = addedEpoch
		return nil
	})
	if _, err := catalog.Mirrors(t.Context(), lookup.File{Object: content.DescribeBytes(nil), AddedEpoch: 7}); err != nil || actual != 7 {
		t.Errorf("Mirrors = %v with addedEpoch=%d, expected 7", err, actual)
	}
}

type directoryFunc func(id content.ID, addedEpoch uint64) []protocol.Mirror

func (f directoryFunc) FindMirrors(id content.ID, addedEpoch uint64) []protocol.Mirror {
	return f(id, addedEpoch)
}

func (directoryFunc) DescribeLink() protocol.Link { return protocol.Link{} }

func TestLaggingServerFindsTheNewerEntryOfARecord(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		server := startLaggingServer(t, 10)
		server.expect(t, byPath("new/0300", lookup.LatestEpoch), "new/0300", nil)
		for _, path := range []string{"old/0001", "old/0002", "old/0003"} {
			record, _, err := server.Ledger.Ledger.LookupID(content.DescribeBytes([]byte(path)).ID)
			entry, found := server.FindNewerEntry(t.Context(), record)
			if err != nil || !found || entry.IsRetired() != (path == "old/0001") || entry.IsLive() != (path == "old/0003") {
				t.Errorf("path=%s: entry=%+v found=%t error=%v", path, entry, found, err)
			}
		}
	})
}

func TestUnprovenFileIsMarkedUntilAReconnectedServerFetchesItsPage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		server := startLaggingServer(t, 0)
		server.expect(t, byPath("absent", lookup.LatestEpoch), "", lookup.ErrNotFound)
		server.source.Retire("withdrawn", "old/0599")
		for server.Catchup.NewerEpoch().Epoch < server.source.Current().Header.Epoch {
			server.waitForConfirmation(t)
		}
		server.network.isCutOff.Store(true)
		retired := byPath("old/0599", lookup.LatestEpoch)
		if file, err := server.Resolve(t.Context(), byPath("old/0599", 1)); err != nil || !file.IsUnconfirmed {
			t.Errorf("Resolve without peers = %+v, %v; expected IsUnconfirmed", file, err)
		}
		server.expect(t, retired, "", catchup.ErrNoPage)
		server.network.isCutOff.Store(false)
		server.waitForConfirmation(t)
		if file, err := server.Resolve(t.Context(), retired); !errors.Is(err, lookup.ErrRetired) {
			t.Errorf("Resolve after the reconnection = %+v, %v; expected ErrRetired", file, err)
		}
	})
}

func (s laggingServer) waitForConfirmation(t *testing.T) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
		if _, isConfirmed, _ := s.ConfirmEpoch(t.Context(), lookup.LatestEpoch); isConfirmed {
			return
		}
	}
	t.Fatal("the voters confirm no epoch")
}

func TestLaggingServerResolvesAReplacedVersionByHash(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		server := startLaggingServer(t, 10)
		server.source.Publish(map[string][]byte{"new/0001": []byte("replaced after the ledger's epoch")})
		for newer := server.Catchup.NewerEpoch(); newer == nil || newer.Epoch < server.source.Current().Header.Epoch; newer = server.Catchup.NewerEpoch() {
			server.waitForConfirmation(t)
		}
		for _, text := range []string{"old/0002", "new/0001"} {
			server.expect(t, byContent(text), text, nil)
		}
	})
}

func TestLaggingServerFindsOnlyThePurgesThatAreInEffect(t *testing.T) {
	archive := membershiptest.New(1, 1)
	source, local := ledgertest.Open(t, archive), ledgertest.Open(t, archive)
	peers := &fakeCatchup{store: source}
	catalog := &Ledger{Ledger: local.Ledger, Catchup: peers, Freshness: peers}
	publish := func(path, data string) { source.Publish(map[string][]byte{path: []byte(data)}) }
	expectPurged := func(expected ...string) {
		t.Helper()
		peers.newer = &catchup.NewerEpoch{Epoch: source.Current().Header.Epoch, Tree: source.Current().Tree}
		actual, err := catalog.FindNewerPurges(t.Context(), local.Current())
		isAbsent := func(data string) bool { return actual[content.DescribeBytes([]byte(data)).ID] == 0 }
		if err != nil || len(actual) != len(expected) || slices.ContainsFunc(expected, isAbsent) {
			t.Fatalf("purges=%v error=%v, expected those of %q", actual, err, expected)
		}
	}
	paths := []string{"retired early", "single", "stored duplicate", "stored original", "later duplicate", "old version", "republished"}
	source.Followers = []*ledger.Ledger{local.Ledger}
	publish("first", "stored duplicate")
	for _, path := range paths {
		publish(path, path)
	}
	publishedEpoch := source.Current().Header.Epoch
	publish("second", "stored original")
	publish("replaced", "old version")
	publish("replaced", "only retired")
	source.Retire("withdrawn", paths[0])
	source.Followers = nil

	publish("third", "later duplicate")
	source.Retire("withdrawn", paths[1:]...)
	expectPurged()
	for _, path := range paths {
		source.Purge(path, publishedEpoch)
	}
	expectPurged("retired early", "single", "republished")
	peers.isIsolated = true
	expectPurged()
	peers.isIsolated = false
	publish("fourth", "republished")
	expectPurged("retired early", "single")
	source.Retire("withdrawn", "first", "third", "fourth")
	expectPurged("retired early", "single")
}

func TestPurgeIsFoundWhileTheIndexIsAheadOfTheState(t *testing.T) {
	for _, secondPath := range []string{"added", "replaced"} {
		for _, retiredPaths := range [][]string{{"first", secondPath}, {"first"}, {secondPath}} {
			archive := membershiptest.New(1, 1)
			source, local := ledgertest.Open(t, archive), ledgertest.Open(t, archive)
			source.Followers = []*ledger.Ledger{local.Ledger}
			source.Publish(map[string][]byte{"first": []byte("private"), "replaced": []byte("other")})
			state := local.Current()
			source.Publish(map[string][]byte{secondPath: []byte("private")})
			source.Followers = nil
			source.Retire("withdrawn", retiredPaths...)
			addedEpochs := map[string]uint64{"first": state.Header.Epoch, secondPath: state.Header.Epoch + 1}
			source.Purge(retiredPaths[0], addedEpochs[retiredPaths[0]])
			peers := &fakeCatchup{store: source, newer: &catchup.NewerEpoch{Epoch: source.Current().Header.Epoch, Tree: source.Current().Tree}}
			purges, err := (&Ledger{Ledger: local.Ledger, Catchup: peers, Freshness: peers}).FindNewerPurges(t.Context(), state)
			if expectedCount := len(retiredPaths) - 1; err != nil || len(purges) != expectedCount {
				t.Errorf("secondPath=%q retiredPaths=%q: purges=%v error=%v, expected %d", secondPath, retiredPaths, purges, err, expectedCount)
			}
		}
	}
}
