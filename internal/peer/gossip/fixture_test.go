package gossip

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport/transporttest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// fakeLedger holds one header, and a membership that tests may replace.
type fakeLedger struct {
	state   atomic.Pointer[ledger.State]
	mutex   sync.Mutex
	changed chan struct{}
}

func newFakeLedger(members *membership.Membership) *fakeLedger {
	l := &fakeLedger{changed: make(chan struct{})}
	l.state.Store(&ledger.State{Members: members})
	return l
}

func (l *fakeLedger) Current() *ledger.State { return l.state.Load() }

func (l *fakeLedger) Changed() <-chan struct{} {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.changed
}

func (l *fakeLedger) Certificate(uint64) (certificate.Certificate, error) {
	return certificate.Certificate{}, ledger.ErrNotStored
}

func (l *fakeLedger) advance(epoch uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.state.Store(&ledger.State{Members: l.Current().Members, Header: certificate.Header{Epoch: epoch}})
	close(l.changed)
	l.changed = make(chan struct{})
}

// addressedNode reaches only the peers whose addresses it was given, as the transport does.
type addressedNode struct {
	*transporttest.Node
	addresses sync.Map
}

func (n *addressedNode) IsReachable(key signing.PublicKey) bool {
	_, hasAddress := n.addresses.Load(key)
	return hasAddress && n.Node.IsReachable(key)
}

type testNode struct {
	*Service
	network     *addressedNode
	ledger      *fakeLedger
	incarnation signing.Incarnation
	stop        func()
}

// testMesh runs gossip services in a synctest bubble.
type testMesh struct {
	*transporttest.Mesh
	t       *testing.T
	archive membershiptest.Archive
	nodes   []*testNode
}

// newArchive returns an archive whose last sybilCount servers belong to one further operator.
func newArchive(operatorCount, serverCount, sybilCount int) membershiptest.Archive {
	archive := membershiptest.New(operatorCount, serverCount)
	honest := archive.Genesis.Members
	members := &membership.Membership{Operators: honest.Operators, Servers: honest.Servers}
	if sybilCount > 0 {
		members.Operators = append(members.Operators, membership.Operator{Prefix: "203.0.113.0/24"})
	}
	for index := range sybilCount {
		key := membershiptest.DeriveKey(fmt.Sprint("sybil-", index))
		archive.ServerKeys = append(archive.ServerKeys, key)
		members.Servers = append(members.Servers, membership.Server{Key: key.Public(), OperatorIndex: operatorCount})
	}
	archive.Genesis.Members = members
	return archive
}

func newTestMesh(t *testing.T, archive membershiptest.Archive) *testMesh {
	m := &testMesh{Mesh: transporttest.NewMesh(), t: t, archive: archive, nodes: make([]*testNode, len(archive.ServerKeys))}
	m.SetDelay(10 * time.Millisecond)
	t.Cleanup(m.Close)
	return m
}

// startMesh starts every server, lets each attest once, and waits until all know each other.
func startMesh(t *testing.T, archive membershiptest.Archive) *testMesh {
	m := newTestMesh(t, archive)
	for index := range m.nodes {
		m.start(index)
	}
	for index, node := range m.nodes {
		<-node.Synced()
		m.attest(index, false)
	}
	m.waitUntil("every node has every attestation", 15*time.Second, m.nodes, func(node *testNode) bool { return len(node.Attestations()) == len(m.nodes) })
	return m
}

// RoundTrip answers for the bootstrap URLs. Those that name no server hang, as a dead host does.
func (m *testMesh) RoundTrip(request *http.Request) (*http.Response, error) {
	index, err := strconv.Atoi(strings.TrimSuffix(request.Host, ".invalid"))
	if err != nil || index >= len(m.archive.ServerKeys) {
		<-request.Context().Done()
		return nil, errors.New("connection timed out")
	}
	body := fmt.Sprintf(`{"id": "%s", "peer_address": "peer-%d", "other": 1}`, m.archive.ServerKeys[index].Public(), index)
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(body))}, nil
}

func (m *testMesh) start(index int, modifiers ...func(*Config)) *testNode {
	key := m.archive.ServerKeys[index]
	node := &testNode{network: &addressedNode{Node: m.Join(key.Public())}, ledger: newFakeLedger(m.archive.Genesis.Members), incarnation: signing.NewIncarnation()}
	config := Config{
		DataDirectory: m.t.TempDir(), ArchiveID: m.archive.ID, Key: key, Policy: m.archive.Genesis.Policy, Network: node.network, Ledger: node.ledger,
		SetAddress:    func(key signing.PublicKey, address string) { node.network.addresses.Store(key, address) },
		BootstrapURLs: []string{"http://dead.invalid", "http://0.invalid", "http://1.invalid/"}, HTTPClient: &http.Client{Transport: m},
	}
	for _, modify := range modifiers {
		modify(&config)
	}
	var err error
	node.Service, err = New(config)
	require.NoError(m.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { _ = node.Run(ctx) })
	node.stop = func() { m.Leave(key.Public()); cancel(); running.Wait() }
	m.t.Cleanup(node.stop)
	m.nodes[index] = node
	return node
}

// sign returns an attestation of the usual size: 190 shards and 7 verdicts.
func (m *testMesh) sign(index int, incarnation signing.Incarnation, sequence uint64, modify func(*attestation.Statement)) attestation.Verified {
	random := rand.New(rand.NewPCG(uint64(index), 0))
	epoch := uint64(time.Now().Unix() / 60)
	statement := attestation.Statement{
		Incarnation: incarnation, Sequence: sequence, UnixMilli: time.Now().UnixMilli(), Epoch: epoch, HeaderHash: signing.HashValue("test", epoch),
		ManifestRoot: signing.HashValue("root", 0), PublicURL: fmt.Sprintf("https://mirror-%d.example.org", index), PeerAddress: fmt.Sprint("peer-", index),
	}
	var shards []uint32
	for range 190 {
		shards = append(shards, random.Uint32N(1<<14))
	}
	statement.Inventory = attestation.Inventory{Epoch: epoch, Shards: attestation.NewShardSet(shards...)}
	for server := range uint32(7) {
		hash := signing.HashValue("claim", server)
		statement.Verdicts = append(statement.Verdicts, attestation.Verdict{
			Server: 80 * server, Outcome: attestation.OutcomePass, AgeMillis: rand.Uint32N(30000), Epoch: epoch, Claim: attestation.ClaimDigest(hash[:16]),
		})
	}
	if modify != nil {
		modify(&statement)
	}
	verified, err := attestation.Sign(m.archive.ServerKeys[index], m.archive.ID, statement)
	if err != nil {
		panic(err)
	}
	return verified
}

// attest publishes the next attestation of a node, and returns its sequence.
func (m *testMesh) attest(index int, urgent bool) uint64 {
	node := m.nodes[index]
	sequence := node.getSequence(node.self) + 1
	node.PublishAttestation(m.sign(index, node.incarnation, sequence, nil), urgent)
	return sequence
}

func (n *testNode) getSequence(key signing.PublicKey) uint64 {
	if latest, found := n.Latest(key); found {
		return latest.Statement().Sequence
	}
	return 0
}

// newEvidence returns valid evidence against the server at index.
func (m *testMesh) newEvidence(index int) evidence.Evidence {
	second := m.sign(index, signing.Incarnation{1}, 1, func(s *attestation.Statement) { s.Full = true })
	return evidence.NewDoubleAttestation(m.archive.ID, m.sign(index, signing.Incarnation{1}, 1, nil).Signed(), second.Signed())
}

// waitUntil returns the virtual time after which condition holds for all of nodes.
func (m *testMesh) waitUntil(description string, timeout time.Duration, nodes []*testNode, condition func(*testNode) bool) time.Duration {
	m.t.Helper()
	startedAt := time.Now()
	for index, node := range nodes {
		for ; !condition(node); time.Sleep(20 * time.Millisecond) {
			if time.Since(startedAt) > timeout {
				m.t.Fatalf("node %d: timeout=%v passed before %s", index, timeout, description)
			}
		}
	}
	return time.Since(startedAt)
}

func hasExcluded(serverIndex int) func(*testNode) bool {
	return func(node *testNode) bool { return node.reports.isExcluded(serverIndex) }
}
