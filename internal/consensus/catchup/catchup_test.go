package catchup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport/transporttest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// testTimeout bounds a wait that only a defect exhausts.
const testTimeout = 60 * time.Second

var archive = membershiptest.New(4, 8)

type server struct {
	*Service
	ledger *ledgertest.Ledger
	node   *transporttest.Node
}

func newMesh(t testing.TB) *transporttest.Mesh {
	mesh := transporttest.NewMesh()
	t.Cleanup(mesh.Close)
	return mesh
}

// tamperer sees each successful answer of a server, and returns what the server sends instead.
type tamperer func(ctx context.Context, method string, response []byte) ([]byte, error)

type tamperingNetwork struct {
	transport.Network
	tamper tamperer
}

func (n tamperingNetwork) Handle(method string, options transport.Options, handler transport.Handler) {
	n.Network.Handle(method, options, func(ctx context.Context, from signing.PublicKey, request []byte) ([]byte, error) {
		response, err := handler(ctx, from, request)
		if err != nil || n.tamper == nil {
			return response, err
		}
		return n.tamper(ctx, method, response)
	})
}

// joinServer connects the voter of operator. It serves l, and fetches only after start.
func joinServer(t testing.TB, mesh *transporttest.Mesh, operator int, l *ledgertest.Ledger, tamper tamperer) server {
	t.Helper()
	key := l.Archive.Genesis.Members.Operators[operator].Voter
	node := mesh.Join(key)
	service, err := New(Config{Self: key, Ledger: l.Ledger, Network: tamperingNetwork{node, tamper}})
	require.NoError(t, err)
	return server{service, l, node}
}

func (s server) start(t testing.TB) server {
	var running sync.WaitGroup
	running.Go(func() { _ = s.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return s
}

func (s server) waitUntilEqual(t testing.TB, source *ledgertest.Ledger) {
	t.Helper()
	expected := source.Current().Header
	if !s.waitForEpoch(t.Context(), expected.Epoch, testTimeout) || s.ledger.Current().Header != expected {
		t.Fatalf("header=%+v, expected %+v", s.ledger.Current().Header, expected)
	}
}

func (s server) waitUntilReady(t testing.TB) {
	t.Helper()
	select {
	case <-s.Ready():
	case <-time.After(testTimeout):
		t.Fatalf("not ready at epoch=%d", s.getEpoch())
	}
}

func (s server) countBytes() int64 { return s.node.SentBytes.Load() + s.node.ReceivedBytes.Load() }

func publishFiles(l *ledgertest.Ledger, directory string, count int) {
	var operations []changeset.Operation
	for index := range count {
		path := fmt.Sprintf("%s/%05d", directory, index)
		operations = append(operations, changesettest.Add(path, []byte(path)))
	}
	l.Apply(operations...)
}

// newSource returns a ledger too far ahead of epoch 0 for change sets, with a change of voters.
func newSource(t testing.TB) *ledgertest.Ledger {
	source, operator := ledgertest.Open(t, archive), archive.Genesis.Members.Operators[3]
	publishFiles(source, "a", 500)
	claim := membership.NewVoteClaim(archive.ID, archive.FindServerKey(operator.VoterCandidates[1]), operator.Name, 1)
	source.Advance(changeset.Change{Membership: &claim})
	for range maxReplayedEpochCount {
		source.Advance()
	}
	return source
}

func TestEmptyServerIsReadyOnlyWithTheNewestEpoch(t *testing.T) {
	t.Parallel()
	mesh, source := newMesh(t), newSource(t)
	joinServer(t, mesh, 0, source, nil)
	joinServer(t, mesh, 1, ledgertest.Open(t, archive), nil)
	empty := joinServer(t, mesh, 2, ledgertest.Open(t, archive), nil).start(t)
	empty.waitUntilReady(t)
	if actual, expected := empty.ledger.Current(), source.Current(); actual.Header != expected.Header || actual.Members.Root() != expected.Members.Root() {
		t.Fatalf("ready at header=%+v, expected %+v", actual.Header, expected.Header)
	}
	expected, _ := source.Certificate(5)
	if _, err := empty.ledger.Certificate(5); !errors.Is(err, ledger.ErrNotStored) {
		t.Fatalf("local Certificate(5): err=%v, expected ErrNotStored", err)
	}
	if actual, err := empty.Certificate(t.Context(), 5); err != nil || actual.Header != expected.Header {
		t.Errorf("Certificate(5) = %+v, %v, expected %+v", actual.Header, err, expected.Header)
	}
	if _, err := empty.Certificate(t.Context(), 99); !errors.Is(err, ledger.ErrNotStored) {
		t.Errorf("Certificate(99): err=%v, expected ErrNotStored", err)
	}
}

func TestIsolatedServerIsReadyUnlessItIsEmpty(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		empty := joinServer(t, newMesh(t), 0, ledgertest.Open(t, archive), nil).start(t)
		time.Sleep(time.Second) // If empty were ever to become ready, it would do so first.
		old := joinServer(t, newMesh(t), 0, newSource(t), nil).start(t)
		sole := joinServer(t, newMesh(t), 0, ledgertest.Open(t, membershiptest.New(1, 1)), nil).start(t)
		sole.waitUntilReady(t)
		old.waitUntilReady(t)
		if wakeup.IsClosed(empty.Ready()) {
			t.Error("an empty server without peers is ready")
		}
		if oldErr, soleErr := old.Refresh(t.Context()), sole.Refresh(t.Context()); !errors.Is(oldErr, ErrNoPeer) || soleErr != nil {
			t.Errorf("Refresh = %v when isolated and %v as the sole voter, expected ErrNoPeer and nil", oldErr, soleErr)
		}
		if actual, err := old.FindNewestEpoch(t.Context()); err != nil || actual != old.getEpoch() {
			t.Errorf("FindNewestEpoch = %d, %v when isolated, expected the local epoch=%d", actual, err, old.getEpoch())
		}
	})
}

func TestTransferIsProportionalToTheDifference(t *testing.T) {
	t.Parallel()
	mesh, source, follower := newMesh(t), ledgertest.Open(t, archive), ledgertest.Open(t, archive)
	source.Followers = []*ledger.Ledger{follower.Ledger}
	publishFiles(source, "a", 5000) // 400 KB of pages.
	source.Followers = nil
	joinServer(t, mesh, 0, source, nil)
	s := joinServer(t, mesh, 1, follower, nil).start(t)
	s.waitUntilReady(t)
	for _, test := range []struct{ changeCount, maxBytes int }{{0, 1000}, {1, 3000}, {12, 80_000}} {
		for index := range test.changeCount {
			source.Retire("test", fmt.Sprintf("a/%05d", 400*index+test.changeCount))
		}
		before := s.countBytes()
		if err := s.Refresh(t.Context()); err != nil && !errors.Is(err, ErrBehind) {
			t.Fatal(err)
		}
		s.waitUntilEqual(t, source)
		if s.countBytes()-before > int64(test.maxBytes) {
			t.Errorf("changeCount=%d: byteCount=%d, expected at most %d", test.changeCount, s.countBytes()-before, test.maxBytes)
		}
	}
}

func TestRefreshSeesAnEpochCommittedBeforeTheCall(t *testing.T) {
	t.Parallel()
	mesh, source := newMesh(t), ledgertest.Open(t, archive)
	joinServer(t, mesh, 0, source, nil)
	s := joinServer(t, mesh, 1, ledgertest.Open(t, archive), nil).start(t)
	var callers sync.WaitGroup
	for range 30 {
		expected := source.Advance().Header.Epoch
		callers.Go(func() {
			if err := s.Refresh(t.Context()); err != nil || s.getEpoch() < expected {
				t.Errorf("Refresh = %v at epoch=%d, expected at least epoch %d", err, s.getEpoch(), expected)
			}
		})
		time.Sleep(time.Millisecond) // Lets calls arrive while a poll is running.
	}
	callers.Wait()
}

func TestPeerWithoutTheChangeSetSuppliesPages(t *testing.T) {
	t.Parallel()
	mesh, source := newMesh(t), ledgertest.Open(t, archive)
	publishFiles(source, "a", 50)
	refuseEpochs := func(_ context.Context, method string, response []byte) ([]byte, error) {
		if method == epochMethod {
			return nil, ledger.ErrNotStored
		}
		return response, nil
	}
	joinServer(t, mesh, 0, source, refuseEpochs)
	joinServer(t, mesh, 1, ledgertest.Open(t, archive), nil).start(t).waitUntilEqual(t, source)
}

func TestFaultyPeerCostsOnlyTime(t *testing.T) {
	t.Parallel()
	faults := map[string]func(ctx context.Context, response []byte) ([]byte, error){
		"stalls":    func(ctx context.Context, _ []byte) ([]byte, error) { <-ctx.Done(); return nil, ctx.Err() },
		"truncates": func(_ context.Context, response []byte) ([]byte, error) { return response[:len(response)/2], nil },
		"alters": func(_ context.Context, response []byte) ([]byte, error) {
			response[len(response)-10] ^= 1
			return response, nil
		},
	}
	var subtests sync.WaitGroup
	defer subtests.Wait()
	for name, fault := range faults {
		for _, faultyMethod := range []string{epochMethod, snapshotMethod, pagesMethod, ancestorsMethod} {
			subtests.Go(func() {
				t.Run(name+" "+faultyMethod, func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) { testFaultyPeer(t, faultyMethod, fault) })
				})
			})
		}
	}
}

// testFaultyPeer hides the honest peer until the faulty one has been asked.
func testFaultyPeer(t *testing.T, faultyMethod string, fault func(context.Context, []byte) ([]byte, error)) {
	mesh, source, asked := newMesh(t), newSource(t), make(chan struct{}, 1)
	if faultyMethod == epochMethod {
		source = ledgertest.Open(t, archive)
		publishFiles(source, "a", 10)
	}
	joinServer(t, mesh, 0, source, func(ctx context.Context, method string, response []byte) ([]byte, error) {
		if method != faultyMethod {
			return response, nil
		}
		wakeup.Signal(asked)
		return fault(ctx, response)
	})
	s := joinServer(t, mesh, 1, ledgertest.Open(t, archive), nil).start(t)
	<-asked
	s.Notify(joinServer(t, mesh, 2, source, nil).self, source.Current().Header.Epoch)
	s.waitUntilEqual(t, source)
}

func TestUnprovableClaimsAreRateLimitedAndDoNotBlockReadiness(t *testing.T) {
	t.Parallel()
	var attemptCount atomic.Int64
	mesh, source := newMesh(t), newSource(t)
	liar := joinServer(t, mesh, 0, source, func(_ context.Context, method string, response []byte) ([]byte, error) {
		if method == statusMethod {
			return signing.Encode(status{Epoch: 1 << 40, IsReady: true}), nil
		}
		if method != snapshotMethod {
			return response, nil
		}
		attemptCount.Add(1)
		forged := source.Current().Certificate
		forged.Header.Epoch = 1 << 40
		return signing.Encode(snapshotResponse{Chain: certificate.Chain{Latest: forged}}), nil
	})
	joinServer(t, mesh, 2, source, nil)
	s := joinServer(t, mesh, 1, ledgertest.Open(t, archive), nil).start(t)
	for deadline := time.Now().Add(testTimeout); !wakeup.IsClosed(s.Ready()) && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		s.Notify(liar.self, 1<<40)
	}
	s.waitUntilEqual(t, source)
	if !wakeup.IsClosed(s.Ready()) || attemptCount.Load() > 15 {
		t.Errorf("isReady=%t attemptCount=%d, expected true and at most 15", wakeup.IsClosed(s.Ready()), attemptCount.Load())
	}
}

// FuzzRequests sends arbitrary requests to each handler.
func FuzzRequests(f *testing.F) {
	mesh, source := newMesh(f), newSource(f)
	target, node := joinServer(f, mesh, 0, source, nil), mesh.Join(archive.AdminKey.Public())
	for _, request := range []any{[]bool{}, uint64(1), snapshotRequest{}, ancestorsRequest{0, 2}, []signing.Hash{source.Current().Header.ManifestRoot}, protocol.Digest{}} {
		f.Add(signing.Encode(request))
	}
	f.Fuzz(func(t *testing.T, request []byte) {
		for _, method := range []string{statusMethod, epochMethod, snapshotMethod, pagesMethod, ancestorsMethod, certificateMethod, locateMethod} {
			if _, err := node.Call(t.Context(), target.self, method, request); len(source.Failed()) > 0 {
				t.Fatalf("%s failed the ledger: %v", method, err)
			}
		}
	})
}
