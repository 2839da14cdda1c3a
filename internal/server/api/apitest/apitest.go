// Package apitest runs a mesh of real ledgers and metadata handlers in one process, on loopback or in memory,
// for tests of readers. The test certifies each epoch, and every server holds every object.
package apitest

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/catchup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate/certificatetest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// pathPrefix is part of every public URL, so that every test covers a server behind a proxy.
const pathPrefix = "/mirror"

// Mesh is a set of servers, one per operator.
type Mesh struct {
	// Source certifies epochs, and passes them to every server that is not cut off.
	Source      *ledgertest.Ledger
	Servers     []*Server
	ArchiveFile string
	// Network is nil for a mesh on loopback.
	Network *Network
	// QueryCount and QueryBytes count metadata requests and the bytes of their answers.
	QueryCount, QueryBytes atomic.Int64
	// VoterStatus and RepairStatus are what every server reports. Set them before a request.
	VoterStatus  api.VoterStatus
	RepairStatus protocol.RepairReport
	// Wait is that of every acknowledgement, and VoterClockOffset is added to every expiry. Both are a [time.Duration].
	Wait, VoterClockOffset atomic.Int64
	// CertifiedCheckpoint, if set, replaces the newest epoch in every freshness certificate.
	CertifiedCheckpoint atomic.Pointer[certificate.Checkpoint]

	snapshot atomic.Pointer[audit.Snapshot]
	objects  sync.Map
}

// Fault replaces a server's behavior. honest is the behavior that it replaces.
type Fault func(writer http.ResponseWriter, request *http.Request, honest http.Handler)

// Server is one server of a [Mesh].
type Server struct {
	URL     string
	Handler *api.Handler
	// IsStarting makes the server act as one that has not caught up yet.
	IsStarting atomic.Bool
	// IsImporting makes it act as one that is still fetching a newer epoch.
	IsImporting atomic.Bool
	// BehindSince, if set, is when it began to store a large epoch.
	BehindSince atomic.Pointer[time.Time]
	// IsIsolated makes it act as one that reaches too few voters: it has no freshness certificate, and no waits.
	IsIsolated atomic.Bool

	mesh     *Mesh
	ledger   *ledger.Ledger
	listener *httptest.Server
	fault    atomic.Pointer[Fault]
	evidence sync.Map
}

// Start returns a mesh with an empty archive in which every server is verified.
func Start(t testing.TB, serverCount int) *Mesh {
	return StartArchive(t, newArchive(serverCount))
}

// StartInMemory is [Start] for a test in virtual time. Its clients must dial through [Mesh.Network].
func StartInMemory(t testing.TB, serverCount int) *Mesh {
	return startMesh(t, newArchive(serverCount), new(Network))
}

func newArchive(serverCount int) membershiptest.Archive {
	policy := membership.DefaultPolicy()
	policy.ShardBits = 4
	return membershiptest.NewWithPolicy(serverCount, serverCount, policy)
}

// StartArchive is [Start] for an archive with one server per operator.
func StartArchive(t testing.TB, archive membershiptest.Archive) *Mesh {
	return startMesh(t, archive, nil)
}

func startMesh(t testing.TB, archive membershiptest.Archive, network *Network) *Mesh {
	mesh := &Mesh{Network: network, Source: ledgertest.Open(t, archive), ArchiveFile: filepath.Join(t.TempDir(), "archive.json")}
	file := trustfile.File{Genesis: archive.Genesis}
	for _, key := range archive.ServerKeys {
		server := &Server{mesh: mesh, ledger: ledgertest.Open(t, archive).Ledger}
		server.listener = network.NewServer(http.StripPrefix(pathPrefix, http.HandlerFunc(server.serveWithFault)))
		server.URL = "http://" + server.listener.Listener.Addr().String() + pathPrefix
		server.Handler = api.New(api.Config{
			ServerKey: key.Public(), SigningKey: &key, PublicURL: server.URL, Ledger: server.ledger, Catchup: peers{server}, Freshness: voters{server}, Gossip: peers{server},
			Snapshot: mesh.snapshot.Load, MaxChainBytes: 1, // Every transition ends a part.
			VoterStatus: func() api.VoterStatus { return mesh.VoterStatus }, RepairStatus: func() protocol.RepairReport { return mesh.RepairStatus },
		})
		server.listener.Start()
		t.Cleanup(server.Kill)
		mesh.Servers, mesh.Source.Followers = append(mesh.Servers, server), append(mesh.Source.Followers, server.ledger)
		file.ServerURLs = append(file.ServerURLs, server.URL)
	}
	mesh.SetStatuses(func(*audit.ServerStatus) {})
	if err := file.Save(mesh.ArchiveFile); err != nil {
		t.Fatal(err)
	}
	return mesh
}

// SetStatuses gives every server a verified status that covers all files, changed by edit.
func (m *Mesh) SetStatuses(edit func(*audit.ServerStatus)) {
	genesis := m.Source.Archive.Genesis
	inventory := attestation.Inventory{Epoch: manifest.NewestEpoch}
	for shard := range genesis.Policy.ShardCount() {
		inventory.Shards = inventory.Shards.With(uint32(shard))
	}
	statuses := make([]*audit.ServerStatus, len(m.Servers))
	for index, server := range m.Servers {
		statuses[index] = &audit.ServerStatus{
			Index: index, Key: genesis.Members.Servers[index].Key, OperatorIndex: index, State: audit.Verified,
			Cause: audit.CausePassing, PublicURL: server.URL, Claimed: inventory, Audited: inventory,
		}
		edit(statuses[index])
	}
	m.snapshot.Store(audit.NewSnapshot(time.Now(), genesis.Members, genesis.Policy.ShardBits, statuses))
}

// PublishAt adds one file in an epoch whose header has the given time.
func (m *Mesh) PublishAt(t testing.TB, headerTime time.Time, path string, data []byte) {
	t.Helper()
	m.objects.Store(content.DescribeBytes(data).ID, data)
	change := changesettest.Sign(m.Source.Archive, changesettest.Put(m.Source.Tree(), path, data))
	proposal, err := m.Source.BuildProposal([]changeset.Change{change}, headerTime)
	if err != nil {
		t.Fatal(err)
	}
	certified := certificatetest.Certify(m.Source.Archive, m.Source.Current().Checkpoint().VoterKeys, proposal.Header)
	for _, target := range append([]*ledger.Ledger{m.Source.Ledger}, m.Source.Followers...) {
		if err := target.Commit(certified, proposal.Set); err != nil {
			t.Fatal(err)
		}
	}
}

// Publish adds or replaces files, given as contents by path, and returns the epoch.
func (m *Mesh) Publish(files map[string][]byte) uint64 {
	for _, data := range files {
		m.objects.Store(content.DescribeBytes(data).ID, data)
	}
	return m.Source.Publish(files).Header.Epoch
}

// PublishWithSHA256 adds data at path with a SHA-256 that no holder has checked.
func (m *Mesh) PublishWithSHA256(path string, data []byte, digest signing.Hash) {
	operation := changesettest.Add(path, data)
	operation.Object.SHA256 = digest
	m.objects.Store(operation.Object.ID, data)
	m.Source.Apply(operation)
}

// SetFault changes the behavior of s. nil restores the honest one.
func (s *Server) SetFault(fault Fault) { s.fault.Store(&fault) }

// CutOff keeps s at its current epoch.
func (s *Server) CutOff() {
	s.mesh.Source.Followers = slices.DeleteFunc(s.mesh.Source.Followers, func(other *ledger.Ledger) bool { return other == s.ledger })
}

// Kill closes the listener and every connection of s.
func (s *Server) Kill() {
	s.listener.CloseClientConnections()
	s.listener.Close()
}

// IsObjectRequest reports whether request asks for bytes of an object.
func IsObjectRequest(request *http.Request) bool {
	return strings.HasPrefix(request.URL.Path, download.ObjectsRoute)
}

// RewriteBody returns a fault that passes the body of each honest 200 response through rewrite.
func RewriteBody(rewrite func(request *http.Request, body []byte) []byte) Fault {
	return func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		recorder := httptest.NewRecorder()
		honest.ServeHTTP(recorder, request)
		body := recorder.Body.Bytes()
		if recorder.Code == http.StatusOK {
			body = rewrite(request, body)
		}
		writer.Header().Set(download.EpochHeader, recorder.Header().Get(download.EpochHeader))
		writer.WriteHeader(recorder.Code)
		_, _ = writer.Write(body)
	}
}

func (s *Server) serveWithFault(writer http.ResponseWriter, request *http.Request) {
	if fault := s.fault.Load(); fault != nil && *fault != nil {
		(*fault)(writer, request, http.HandlerFunc(s.serveHonestly))
		return
	}
	s.serveHonestly(writer, request)
}

func (s *Server) serveHonestly(writer http.ResponseWriter, request *http.Request) {
	if IsObjectRequest(request) {
		s.serveObject(writer, request)
		return
	}
	s.mesh.QueryCount.Add(1)
	s.Handler.ServeHTTP(countingWriter{writer, &s.mesh.QueryBytes}, request)
}

func (s *Server) serveObject(writer http.ResponseWriter, request *http.Request) {
	query, err := download.ParseObjectQuery(strings.TrimPrefix(request.URL.Path, download.ObjectsRoute), request.URL.RawQuery)
	state := s.ledger.Current()
	writer.Header().Set(download.EpochHeader, strconv.FormatUint(state.Header.Epoch, 10))
	entry, _, _ := state.Tree.Latest(query.Path)
	record, isKnown, _ := s.ledger.LookupID(query.Object.ID)
	stored, isStored := s.mesh.objects.Load(query.Object.ID)
	switch {
	case err != nil || !isStored:
		writer.WriteHeader(http.StatusNotFound)
	case query.Path != "" && state.Header.Epoch > query.Epoch && (!entry.IsLive() || entry.Object.ID != query.Object.ID):
		writer.WriteHeader(http.StatusConflict)
	case isKnown && !record.IsLive():
		writer.WriteHeader(http.StatusGone)
	default:
		data := stored.([]byte)
		tree, _ := content.ComputeTree(data)
		proof, _ := content.AppendProof(nil, bytes.NewReader(tree), query.Object.Size, query.Span)
		_, _ = writer.Write(append(proof, data[query.Span.Offset:query.Span.End()]...))
	}
}

type countingWriter struct {
	http.ResponseWriter
	byteCount *atomic.Int64
}

func (w countingWriter) Write(data []byte) (int, error) {
	w.byteCount.Add(int64(len(data)))
	return w.ResponseWriter.Write(data)
}

// peers is the catchup and the gossip of a server that reaches no peer.
type peers struct{ server *Server }

func (peers) Attestations() []attestation.Verified { return nil }

func (peers) ListAuditedPredecessors() []attestation.Signed { return nil }
func (peers) Now() time.Time                                { return time.Now() }

func (p peers) FindNewestEpoch(context.Context) (uint64, error) {
	if p.server.IsImporting.Load() {
		return 0, catchup.ErrBehind
	}
	return 0, nil
}

func (p peers) FindUnstoredHeader() (header certificate.Header, behindSince time.Time, ok bool) {
	if since := p.server.BehindSince.Load(); since != nil {
		return header, *since, true
	}
	return header, behindSince, false
}

func (peers) CheckHalted() error { return nil }

func (p peers) CaughtUp() <-chan struct{} {
	ready := make(chan struct{})
	if !p.server.IsStarting.Load() {
		close(ready)
	}
	return ready
}

func (p peers) Certificate(_ context.Context, epoch uint64) (certificate.Certificate, error) {
	return p.server.ledger.Certificate(epoch)
}

func (p peers) Evidence(key signing.PublicKey) (evidence.Evidence, bool) {
	value, _ := p.server.evidence.Load(key)
	found, ok := value.(evidence.Evidence)
	return found, ok
}

func (p peers) SubmitEvidence(submitted evidence.Evidence) error {
	p.server.evidence.Store(submitted.Server(), submitted)
	return nil
}
