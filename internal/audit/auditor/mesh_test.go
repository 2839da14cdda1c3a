package auditor

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/violation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport/transporttest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// testMesh runs real services under the default intervals, on virtual time.
type testMesh struct {
	t             *testing.T
	archive       membershiptest.Archive
	network       *transporttest.Mesh
	epoch         *fakeEpoch
	closedChannel chan struct{}
	lossCount     atomic.Int64

	mutex sync.Mutex
	// servers holds the newest process of each server, and processes every one that was started.
	servers, processes []*testServer
	sides              map[int]int
	// signed holds each attestation by its signer, incarnation and sequence.
	signed map[string]attestation.Verified
}

type testServer struct {
	mesh               *testMesh
	index              int
	service            *Service
	node               *transporttest.Node
	gossip             *fakeGossip
	holdings           *fakeHoldings
	dataDirectory      string
	rewriteAttestation atomic.Pointer[func(*attestation.Statement)]
	isRunning          atomic.Bool
	region             atomic.Int64
	getReadTime        atomic.Pointer[func(reader *testServer, length int64) time.Duration]
	// isOverloaded makes public reads without a token wait forever.
	isOverloaded atomic.Bool
	stop         func()
}

// runMesh runs scenario on a mesh of one server for each operator, once all are verified.
// The first 150 test files are published.
func runMesh(t *testing.T, operatorCount int, scenario func(*testMesh)) {
	runMeshOf(t, operatorCount, operatorCount, 25*time.Second, scenario)
}

// runMeshOf is runMesh for a mesh of serverCount servers that has startTimeout to become verified.
func runMeshOf(t *testing.T, operatorCount, serverCount int, startTimeout time.Duration, scenario func(*testMesh)) {
	runArchive(t, newTestArchive(operatorCount, serverCount), startTimeout, scenario)
}

func runArchive(t *testing.T, archive membershiptest.Archive, startTimeout time.Duration, scenario func(*testMesh)) {
	t.Parallel()
	serverCount := len(archive.ServerKeys)
	synctest.Test(t, func(t *testing.T) {
		m := &testMesh{
			t: t, archive: archive, network: transporttest.NewMesh(), closedChannel: make(chan struct{}),
			servers: make([]*testServer, serverCount), signed: map[string]attestation.Verified{},
			epoch: newFirstEpoch(archive),
		}
		close(m.closedChannel)
		m.network.SetDelay(10 * time.Millisecond)
		m.network.SetFilter(func(from, to signing.PublicKey, _ string) bool {
			return m.isConnected(m.findIndex(from), m.findIndex(to))
		})
		defer m.network.Close()
		defer func() {
			for _, server := range m.processes {
				server.stop()
			}
			time.Sleep(15 * time.Second) // Lets the delayed deliveries end.
		}()
		for index := range serverCount {
			m.startServer(index)
		}
		m.waitForState(startTimeout, audit.Verified, m.listRunning()...)
		scenario(m)
	})
}

func (m *testMesh) findIndex(key signing.PublicKey) int {
	index, _ := m.archive.Genesis.Members.FindServer(key)
	return index
}

func (m *testMesh) getServer(index int) *testServer {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.servers[index]
}

// startServer starts a process with the disk of the previous one, if there is one. It calls each
// of configure before the process runs.
func (m *testMesh) startServer(index int, configure ...func(*testServer)) *testServer {
	key := m.archive.ServerKeys[index]
	server := &testServer{mesh: m, index: index, node: m.network.Join(key.Public())}
	server.gossip = &fakeGossip{server: server, latest: map[signing.PublicKey]attestation.Verified{}}
	if previous := m.servers[index]; previous != nil {
		server.holdings, server.dataDirectory = previous.holdings, previous.dataDirectory
	} else {
		server.holdings, server.dataDirectory = newFakeHoldings(new(fakeLedger)), m.t.TempDir()
	}
	server.holdings.ledger.Store(m.epoch)
	var err error
	server.service, err = New(Config{
		ArchiveID: m.archive.ID, Key: key, Policy: m.archive.Genesis.Policy, PublicURL: fmt.Sprintf("http://server-%d.invalid", index),
		Ledger: server.holdings.ledger, Network: server.node, Gossip: server.gossip, Holdings: server.holdings,
		Monitor: violation.NewMonitor(m.archive.Genesis.Policy), ReadPublic: server.readPublic, Inbox: NewInbox(), DataDirectory: server.dataDirectory,
	})
	require.NoError(m.t, err)
	server.service.Repairer = server.holdings
	for _, apply := range configure {
		apply(server)
	}
	server.isRunning.Store(true)
	m.mutex.Lock()
	m.servers[index], m.processes = server, append(m.processes, server)
	m.mutex.Unlock()
	m.copyAttestations(server)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { _ = server.service.Run(ctx) })
	server.stop = func() {
		server.isRunning.Store(false)
		cancel()
		running.Wait()
	}
	return server
}

func (m *testMesh) killServers(indexes ...int) {
	for _, index := range indexes {
		m.network.Leave(m.archive.ServerKeys[index].Public())
		m.servers[index].stop()
	}
}

// copyAttestations gives server what its reachable peers hold, as a digest exchange does.
func (m *testMesh) copyAttestations(server *testServer) {
	for _, peer := range m.processes {
		if peer.isRunning.Load() && m.isConnected(server.index, peer.index) {
			for _, verified := range peer.gossip.Attestations() {
				if latest, found := server.gossip.Latest(verified.Signer()); !found || latest.Statement().Sequence < verified.Statement().Sequence {
					server.gossip.receive(verified)
				}
			}
		}
	}
}

// setPartition cuts side off from the other servers. With no argument it heals.
func (m *testMesh) setPartition(side ...int) {
	m.mutex.Lock()
	m.sides = map[int]int{}
	for _, index := range side {
		m.sides[index] = 1
	}
	m.mutex.Unlock()
	for _, server := range m.servers {
		m.copyAttestations(server)
	}
}

func (m *testMesh) isConnected(a, b int) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.sides[a] == m.sides[b]
}

func (m *testMesh) broadcast(from *testServer, urgent bool, deliver func(*fakeGossip)) {
	m.mutex.Lock()
	peers := slices.Clone(m.processes)
	m.mutex.Unlock()
	for _, peer := range peers {
		delay := 200 * time.Millisecond
		if !urgent {
			delay += rand.N(12 * time.Second)
		}
		if peer.isRunning.Load() && m.isConnected(from.index, peer.index) {
			time.AfterFunc(delay, func() {
				if peer.isRunning.Load() {
					deliver(peer.gossip)
				}
			})
		}
	}
}

// recordAttestation fails the test if a server signs evidence against itself.
func (m *testMesh) recordAttestation(verified attestation.Verified) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	statement := verified.Statement()
	identity := fmt.Sprint(verified.Signer(), statement.Incarnation, statement.Sequence)
	if _, found := m.signed[identity]; found {
		m.t.Errorf("server=%d signed sequence=%d twice in one incarnation", m.findIndex(verified.Signer()), statement.Sequence)
	}
	m.signed[identity] = verified
}

func (s *testServer) signAttestation(statement attestation.Statement) attestation.Verified {
	verified, err := attestation.Sign(s.mesh.archive.ServerKeys[s.index], s.mesh.archive.ID, statement)
	if err != nil {
		panic(err)
	}
	return verified
}

// replaceHandler makes the server answer challenges with handler, as a cheat does.
func (s *testServer) replaceHandler(handler transport.Handler) {
	s.node.Handle(MethodChallenge, transport.Options{}, handler)
}

func (s *testServer) readPublic(ctx context.Context, mirror download.Mirror, query download.ObjectQuery, isPlain bool) (err error) {
	target := s.mesh.getServer(s.mesh.findIndex(mirror.ID))
	if !target.isRunning.Load() || !s.mesh.isConnected(s.index, target.index) {
		return download.ErrUnavailable
	}
	if record, _, _ := target.holdings.ledger.LookupID(query.Object.ID); !record.IsLive() {
		return download.ErrRetired
	}
	if getReadTime := target.getReadTime.Load(); getReadTime != nil {
		time.Sleep((*getReadTime)(s, query.Span.Length))
	}
	if target.isOverloaded.Load() {
		if _, err := query.VerifyToken(s.mesh.archive.ID, mirror.ID); err != nil {
			<-ctx.Done()
			return ctx.Err()
		}
	}
	// An absent file is served too, as a gateway does from another holder.
	target.holdings.edit(func(h *fakeHoldings) {
		if h.isPrivate || (h.liesOnPlainRoutes && isPlain) {
			err = errors.New("no bytes, or wrong ones")
		}
	})
	return err
}

// listRunning returns the running servers, except for those in excepted.
func (m *testMesh) listRunning(excepted ...int) []int {
	var indexes []int
	for index, server := range m.servers {
		if server.isRunning.Load() && !slices.Contains(excepted, index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (m *testMesh) getStatus(observer, target int) *audit.ServerStatus {
	return m.servers[observer].service.Snapshot().Servers[target]
}

// checkState returns an error unless each observer sees each target in the expected state.
func (m *testMesh) checkState(observers []int, expected audit.State, targets []int) error {
	for _, observer := range observers {
		for _, target := range targets {
			if actual := m.getStatus(observer, target); actual.State != expected {
				return fmt.Errorf("server %d sees server %d as %s (%s, %d of %d passes), expected %s",
					observer, target, actual.State, actual.Cause, actual.PassCount, actual.AuditorCount, expected)
			}
		}
	}
	return nil
}

func (m *testMesh) waitUntil(timeout time.Duration, check func() error) time.Duration {
	m.t.Helper()
	for start := time.Now(); ; time.Sleep(500 * time.Millisecond) {
		synctest.Wait()
		err := check()
		if err == nil {
			return time.Since(start)
		}
		if time.Since(start) >= timeout {
			m.t.Fatalf("after timeout=%v: %v", timeout, err)
		}
	}
}

func (m *testMesh) checkThroughout(duration time.Duration, check func() error) {
	m.t.Helper()
	for start := time.Now(); time.Since(start) < duration; time.Sleep(500 * time.Millisecond) {
		synctest.Wait()
		if err := check(); err != nil {
			m.t.Fatalf("after %v: %v", time.Since(start), err)
		}
	}
}

// waitForState waits until every running server sees each target in the expected state.
func (m *testMesh) waitForState(timeout time.Duration, expected audit.State, targets ...int) time.Duration {
	m.t.Helper()
	return m.waitUntil(timeout, func() error { return m.checkState(m.listRunning(), expected, targets) })
}

// keepState checks that every running server sees each target in the expected state for duration.
func (m *testMesh) keepState(duration time.Duration, expected audit.State, targets ...int) {
	m.t.Helper()
	m.checkThroughout(duration, func() error { return m.checkState(m.listRunning(), expected, targets) })
}

// isHolder reports whether observer counts target as an audited holder of file.
func (m *testMesh) isHolder(observer, target int, file testFile) bool {
	resolver := audit.NewResolver(m.t.Context(), m.servers[observer].service.Snapshot(), audit.QueryWaitLimit)
	holders, _ := resolver.FindHolders(file.object.ID, m.epoch.records[file.object.ID].AddedEpoch)
	return slices.ContainsFunc(holders, func(status *audit.ServerStatus) bool { return status.Index == target })
}

// listAuditors returns the current auditors of target.
func (m *testMesh) listAuditors(target int) []int {
	policy := m.archive.Genesis.Policy
	roster := audit.NewRoster(m.archive.Genesis.Members, policy, func(server int) bool { return m.servers[server].isRunning.Load() })
	return roster.AppendAuditors(nil, target, audit.ComputeWindow(policy, time.Now()))
}

// commitEpoch advances the ledgers of all servers except those in behind.
func (m *testMesh) commitEpoch(added, retired []testFile, behind ...int) {
	m.epoch = m.epoch.advance(added, retired)
	for _, index := range m.listRunning(behind...) {
		m.servers[index].holdings.ledger.Store(m.epoch)
	}
}

// newIdleServer returns a service that answers challenges and does not run.
func newIdleServer(t testing.TB) *testServer {
	archive, network := newTestArchive(2, 2), transporttest.NewMesh()
	t.Cleanup(network.Close)
	holdings := newFakeHoldings(new(fakeLedger))
	holdings.ledger.Store(newFirstEpoch(archive))
	server := &testServer{holdings: holdings}
	var err error
	server.service, err = New(Config{
		ArchiveID: archive.ID, Key: archive.ServerKeys[0], Policy: archive.Genesis.Policy, Ledger: holdings.ledger,
		Network: network.Join(archive.ServerKeys[0].Public()), Gossip: new(fakeGossip), Holdings: holdings, ReadPublic: server.readPublic,
		Inbox: NewInbox(), Monitor: violation.NewMonitor(archive.Genesis.Policy),
	})
	require.NoError(t, err)
	server.service.Repairer = holdings
	server.service.canSign.Store(true)
	return server
}

func newTestArchive(operatorCount, serverCount int) membershiptest.Archive {
	return newCustomArchive(operatorCount, serverCount, func(*membership.Founding) {})
}

func newCustomArchive(operatorCount, serverCount int, customize func(*membership.Founding)) membershiptest.Archive {
	policy := membership.DefaultPolicy()
	policy.ShardBits = testShardBits
	return membershiptest.NewCustom(operatorCount, serverCount, policy, customize)
}

func newFirstEpoch(archive membershiptest.Archive) *fakeEpoch {
	return newEpoch(archive.Genesis.Members, 0, map[content.ID]ledger.ObjectRecord{}).advance(testFiles()[:150], nil)
}
