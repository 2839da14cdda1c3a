package certifier

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport/transporttest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// oneWayDelay is that between two continents.
const oneWayDelay = 80 * time.Millisecond

// testMesh runs the services in a synctest bubble. Its servers are the voters, in order, and then the others.
type testMesh struct {
	t       *testing.T
	archive membershiptest.Archive
	network *transporttest.Mesh
	// source certifies epochs, and passes them to its followers.
	source    *ledgertest.Ledger
	servers   []*testServer
	callCount atomic.Int64
}

type testServer struct {
	*Service
	transport.Network
	mesh   *testMesh
	key    signing.PrivateKey
	ledger *ledger.Ledger
	stop   func()
	// isSilent makes every call to and from the server time out.
	isSilent, isHalted atomic.Bool
	clockOffset        atomic.Int64
	// storing, if set, is the certified header that the server began to store at storingSince.
	storing      atomic.Pointer[certificate.Header]
	storingSince time.Time
	// beforeRequest, if set, runs before each handler.
	beforeRequest atomic.Pointer[func(method string, request []byte)]
}

// runMesh starts every server. All have finished Restart, and are older than a statement's lifetime.
func runMesh(t *testing.T, voterCount, mirrorCount int, test func(*testMesh)) {
	runArchiveMesh(t, membershiptest.New(voterCount, voterCount+mirrorCount), test)
}

func runArchiveMesh(t *testing.T, archive membershiptest.Archive, test func(*testMesh)) {
	synctest.Test(t, func(t *testing.T) {
		m := &testMesh{t: t, archive: archive, network: transporttest.NewMesh(), source: ledgertest.Open(t, archive)}
		m.network.SetDelay(oneWayDelay)
		keys := slices.Clone(m.source.Current().Voters)
		for _, key := range archive.ServerKeys {
			if !slices.Contains(keys, key.Public()) {
				keys = append(keys, key.Public())
			}
		}
		for _, key := range keys {
			s := &testServer{mesh: m, key: archive.FindServerKey(key), ledger: ledgertest.Open(t, archive).Ledger}
			m.servers, m.source.Followers = append(m.servers, s), append(m.source.Followers, s.ledger)
		}
		for _, s := range m.servers {
			s.start()
			s.finishRestart()
		}
		defer m.network.Close()
		defer func() {
			for _, s := range m.servers {
				s.stop()
			}
		}()
		time.Sleep(time.Minute + 300*time.Millisecond)
		test(m)
	})
}

// start runs a new process, which has not finished Restart.
func (s *testServer) start() {
	s.Network = s.mesh.network.Join(s.key.Public())
	s.Service = New(Config{
		Key: s.key, Ledger: s.ledger, Network: s, AuditInterval: s.mesh.archive.Genesis.Policy.AuditInterval, NotifyEpoch: func(signing.PublicKey, uint64) {},
		ReadClock: func() (earliest, latest time.Time) {
			now := time.Now().Add(time.Duration(s.clockOffset.Load()))
			return now, now
		},
		FindUnstoredHeader: func() (certificate.Header, time.Time, bool) {
			if header := s.storing.Load(); header != nil {
				return *header, s.storingSince, header.Epoch > s.ledger.Current().Header.Epoch
			}
			return certificate.Header{}, time.Time{}, false
		},
		CheckHalted: func() error {
			if s.isHalted.Load() {
				return errors.New("halted")
			}
			return nil
		},
	})
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	service := s.Service
	running.Go(func() { _ = service.Run(ctx) })
	s.stop = func() { cancel(); running.Wait() }
}

func (s *testServer) finishRestart() { s.Signer.OnRestart(s.ledger.Current().Header.Epoch + 1) }

// Call counts the calls to other servers.
func (s *testServer) Call(ctx context.Context, to signing.PublicKey, method string, request []byte) ([]byte, error) {
	if to != s.key.Public() {
		s.mesh.callCount.Add(1)
		isTarget := func(other *testServer) bool { return other.key.Public() == to && other.isSilent.Load() }
		if s.isSilent.Load() || slices.ContainsFunc(s.mesh.servers, isTarget) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
	}
	return s.Network.Call(ctx, to, method, request)
}

// Handle adds beforeRequest to handler.
func (s *testServer) Handle(method string, options transport.Options, handler transport.Handler) {
	s.Network.Handle(method, options, func(ctx context.Context, from signing.PublicKey, request []byte) ([]byte, error) {
		if hook := s.beforeRequest.Load(); hook != nil {
			(*hook)(method, request)
		}
		return handler(ctx, from, request)
	})
}

// stopFollowing keeps s at its epoch.
func (s *testServer) stopFollowing() {
	s.mesh.source.Followers = slices.DeleteFunc(s.mesh.source.Followers, func(other *ledger.Ledger) bool { return other == s.ledger })
}

// becomeLiar makes s sign every statement, acknowledge every epoch without a wait, and answer with replayed.
func (s *testServer) becomeLiar(replayed *Proof) {
	registerHandler(s, MethodSign, func(_ context.Context, _ signing.PublicKey, request signRequest) (signResponse, error) {
		return signResponse{Signature: new(signing.Sign(s.key, s.mesh.archive.ID, request.Statement).Signature)}, nil
	})
	registerHandler(s, MethodAcknowledge, func(_ context.Context, _ signing.PublicKey, epoch uint64) (acknowledgeResponse, error) {
		acknowledgement := freshness.Acknowledgement{Epoch: epoch, VoterSetHash: s.ledger.Current().Header.NextVoterSetHash}
		return acknowledgeResponse{Signature: signing.Sign(s.key, s.mesh.archive.ID, acknowledgement).Signature}, nil
	})
	for _, method := range []string{MethodCollect, MethodRelay} {
		registerHandler(s, method, func(context.Context, signing.PublicKey, certificateRequest) ([]byte, error) {
			return replayed.Encoded, nil
		})
	}
}

// hasProof reports whether a new client of s gets a certificate.
func (s *testServer) hasProof() bool {
	if s.Holder.config.hasSoleSigner() {
		return s.ProveNonce(s.mesh.t.Context(), freshness.NewNonce(), false) != nil
	}
	return s.FindProof(s.mesh.t.Context()) != nil
}

// collectWait returns the verified wait of a command in the epoch of s.
func (s *testServer) collectWait() time.Duration {
	s.mesh.t.Helper()
	state := s.ledger.Current()
	waits, err := s.CollectWaits(s.mesh.t.Context())
	require.NoError(s.mesh.t, err)
	wait, err := waits.Verify(s.mesh.archive.ID, state.Checkpoint(), state.Header.Epoch)
	require.NoError(s.mesh.t, err)
	return wait
}

// readResult counts the reads of [testMesh.readFor].
type readResult struct{ readCount, markedCount, delayedCount int64 }

// readFor starts a read at each of readers in every interval, whether or not the previous one has returned.
func (m *testMesh) readFor(duration, interval time.Duration, readers []*testServer) readResult {
	var reads sync.WaitGroup
	var readCount, markedCount, delayedCount atomic.Int64
	for range duration / interval {
		for _, reader := range readers {
			reads.Go(func() {
				startedAt := time.Now()
				if readCount.Add(1); !reader.hasProof() {
					markedCount.Add(1)
				}
				if time.Since(startedAt) > 0 {
					delayedCount.Add(1)
				}
			})
		}
		time.Sleep(interval)
	}
	reads.Wait()
	return readResult{readCount.Load(), markedCount.Load(), delayedCount.Load()}
}
