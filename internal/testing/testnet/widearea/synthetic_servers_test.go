//go:build linux

package widearea

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/catchup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/gossip"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

// syntheticServers plays every server of a mesh that has no process. Each has its own peer listener, and attests its assigned
// shards and a pass for each of its targets. They share one ledger and one gossip store. They answer no challenge and no vote.
type syntheticServers struct {
	b       *testing.B
	ctx     context.Context
	tasks   sync.WaitGroup
	state   testnet.State
	ledger  *ledgertest.Ledger
	shards  []attestation.ShardSet
	network sharedNetwork
	gossip  *gossip.Service
	// isTenthOffline stops the attestations of every tenth server.
	isTenthOffline atomic.Bool
}

// sharedNetwork answers for each of its transports, and sends nothing.
type sharedNetwork map[int]*transport.Transport

func (sharedNetwork) Call(context.Context, signing.PublicKey, string, []byte) ([]byte, error) {
	return nil, transport.ErrUnreachable
}
func (sharedNetwork) Send(signing.PublicKey, string, []byte) {}
func (sharedNetwork) IsReachable(signing.PublicKey) bool     { return false }

func (n sharedNetwork) Handle(method string, options transport.Options, handler transport.Handler) {
	for _, link := range n {
		link.Handle(method, options, handler)
	}
}

// singlePeerNetwork calls one peer, and answers nobody.
type singlePeerNetwork struct {
	*transport.Transport
	peer signing.PublicKey
}

func (singlePeerNetwork) Handle(string, transport.Options, transport.Handler) {}
func (n singlePeerNetwork) IsReachable(key signing.PublicKey) bool            { return key == n.peer }

// listAssignedShards returns the shards of each server, by index.
func listAssignedShards(genesis membership.Genesis) (sets []attestation.ShardSet) {
	table, shards := placement.New(genesis.Members, genesis.Policy.ShardBits), make([][]uint32, len(genesis.Members.Servers))
	for shard := range uint32(genesis.Policy.ShardCount()) {
		for _, holder := range table.RankFirst(shard, genesis.Policy.HolderCount) {
			shards[holder] = append(shards[holder], shard)
		}
	}
	for _, assigned := range shards {
		sets = append(sets, attestation.NewShardSet(assigned...))
	}
	return sets
}

// listAuditTargets returns the servers that each server audits at the given time, by index.
func listAuditTargets(genesis membership.Genesis, at time.Time, isOnline func(int) bool) [][]int {
	roster, targets := audit.NewRoster(genesis.Members, genesis.Policy, isOnline), make([][]int, len(genesis.Members.Servers))
	for target := range targets {
		for _, auditor := range roster.AppendAuditors(nil, target, audit.ComputeWindow(genesis.Policy, at)) {
			targets[auditor] = append(targets[auditor], target)
		}
	}
	return targets
}

func isAlwaysOnline(int) bool { return true }

// startSyntheticServers plays all servers but those at realIndexes, until the benchmark ends.
func startSyntheticServers(b *testing.B, state testnet.State, source *ledgertest.Ledger, realIndexes []int) *syntheticServers {
	s := &syntheticServers{b: b, ctx: b.Context(), state: state, ledger: source, shards: listAssignedShards(source.Archive.Genesis), network: sharedNetwork{}}
	b.Cleanup(s.tasks.Wait)
	var self int
	for index, server := range state.Servers {
		if slices.Contains(realIndexes, index) {
			continue
		}
		listener, err := net.Listen("tcp", server.Listeners.Peer)
		require.NoError(b, err)
		self = index
		s.network[index], err = transport.New(transport.Config{
			Key: source.Archive.ServerKeys[index], Listener: listener, Members: func() *membership.Membership { return source.Current().Members },
		})
		require.NoError(b, err)
		if slices.ContainsFunc(state.SelectBootstrapServers(), func(other testnet.Server) bool { return other.ID == server.ID }) {
			s.serveIdentity(server)
		}
	}
	s.gossip = s.newGossip(self, s.network)
	_, err := catchup.New(catchup.Config{Self: state.Servers[self].ID, Ledger: source.Ledger, Network: s.network})
	require.NoError(b, err)
	for _, link := range s.network {
		s.tasks.Go(func() { _ = link.Run(s.ctx) }) // A failure shows in the real servers.
	}
	s.tasks.Go(s.attestForever)
	return s
}

func (s *syntheticServers) newGossip(index int, network transport.Network) *gossip.Service {
	archive := s.ledger.Archive
	service, err := gossip.New(gossip.Config{
		DataDirectory: s.b.TempDir(), ArchiveID: archive.ID, Key: archive.ServerKeys[index], Policy: archive.Genesis.Policy,
		Network: network, SetAddress: func(signing.PublicKey, string) {}, Ledger: s.ledger.Ledger,
	})
	require.NoError(s.b, err)
	return service
}

func (s *syntheticServers) serveIdentity(server testnet.Server) {
	listener, err := net.Listen("tcp", server.Listeners.Public)
	require.NoError(s.b, err)
	context.AfterFunc(s.ctx, func() { _ = listener.Close() })
	routes := http.NewServeMux()
	routes.HandleFunc("/v1/identity", func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(protocol.IdentityReport{ID: server.ID, PeerAddress: server.Listeners.Peer}) // The server asks again.
	})
	s.tasks.Go(func() { _ = (&http.Server{Handler: routes, ReadHeaderTimeout: time.Minute}).Serve(listener) })
}

// startSubscriber starts a node that learns every attestation from subject. That then sends as many as it receives, like the average server.
func (s *syntheticServers) startSubscriber(subject testnet.Server) {
	for index, link := range s.network {
		if s.state.Servers[index].Operator != subject.Operator {
			link.SetAddress(subject.ID, subject.Listeners.Peer)
			subscriber := s.newGossip(index, singlePeerNetwork{link, subject.ID})
			s.tasks.Go(func() { _ = subscriber.Run(s.ctx) })
			return
		}
	}
}

func (s *syntheticServers) isOnline(index int) bool {
	return s.network[index] == nil || index%10 != 9 || !s.isTenthOffline.Load()
}

// attestForever signs the first attestations at once, and then spreads them evenly over each interval.
func (s *syntheticServers) attestForever() {
	archive := s.ledger.Archive
	for sequence, due := uint64(1), time.Now(); ; sequence++ {
		targets := listAuditTargets(archive.Genesis, time.Now(), s.isOnline)
		for index, server := range s.state.Servers {
			if sequence > 1 {
				due = due.Add(archive.Genesis.Policy.AttestationInterval / time.Duration(len(targets)))
			}
			if wakeup.Sleep(s.ctx, time.Until(due)) != nil {
				return
			}
			if s.network[index] == nil || !s.isOnline(index) {
				continue
			}
			header := s.ledger.Current().Header
			statement := attestation.Statement{
				Incarnation: signing.Incarnation{1}, Sequence: sequence, UnixMilli: time.Now().UnixMilli(), Epoch: header.Epoch, HeaderHash: header.Hash(),
				ManifestRoot: header.ManifestRoot, PublicURL: server.PublicURL, PeerAddress: server.Listeners.Peer,
				Inventory: attestation.Inventory{Epoch: header.Epoch, Shards: s.shards[index]},
			}
			for _, target := range targets[index] {
				claim := attestation.Inventory{Epoch: header.Epoch, Shards: s.shards[target]}
				if latest, found := s.gossip.Latest(s.state.Servers[target].ID); found {
					claim = latest.Statement().Inventory
				}
				statement.Verdicts = append(statement.Verdicts, attestation.Verdict{
					Server: uint32(target), Outcome: attestation.OutcomePass, AgeMillis: uint32(sequence*37+uint64(target)) % 1000, Epoch: claim.Epoch, Claim: claim.Digest(),
				})
			}
			verified, err := attestation.Sign(archive.ServerKeys[index], archive.ID, statement)
			if err != nil {
				s.b.Error(err)
				return
			}
			s.gossip.PublishAttestation(verified, false)
		}
	}
}
