package auditor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/gossip"
)

const testShardBits = 2

type testFile struct {
	object     content.Object
	data, tree []byte
}

// testFiles are 200 files. The first is empty, and the second has three groups.
var testFiles = sync.OnceValue(func() []testFile {
	files := make([]testFile, 200)
	for index := range files {
		data := fmt.Appendf(nil, "file %03d", index)
		switch index {
		case 0:
			data = nil
		case 1:
			data = bytes.Repeat(data, 5000)
		}
		tree, id := content.ComputeTree(data)
		files[index] = testFile{content.Object{ID: id, Size: int64(len(data))}, data, tree}
	}
	return files
})

var largeTestFile = sync.OnceValue(func() testFile {
	data := make([]byte, audit.RateProbeBytes)
	tree, id := content.ComputeTree(data)
	return testFile{content.Object{ID: id, Size: int64(len(data))}, data, tree}
})

// fakeLedger is an immutable epoch that a test replaces.
type fakeLedger struct {
	atomic.Pointer[fakeEpoch]
	// skipsChangeSets is set for a server that imports each epoch.
	skipsChangeSets atomic.Bool
	// stalledUntil, if set, blocks each read of a change set until it is closed.
	stalledUntil atomic.Pointer[chan struct{}]
}

type fakeEpoch struct {
	state   *ledger.State
	records map[content.ID]ledger.ObjectRecord
	// set is the change set of this epoch.
	set changeset.Set
	// shards holds the live records of each shard, in order of ID.
	shards [1 << testShardBits][]ledger.ObjectRecord
}

func newEpoch(members *membership.Membership, number uint64, records map[content.ID]ledger.ObjectRecord) *fakeEpoch {
	header := certificate.Header{Epoch: number, ManifestRoot: signing.HashValue("test", number)}
	epoch := &fakeEpoch{state: &ledger.State{Header: header, HeaderHash: header.Hash(), Members: members}, records: records}
	for _, id := range attestation.SortIDs(slices.Collect(maps.Keys(records))) {
		if shard := content.Shard(id, testShardBits); records[id].IsLive() {
			epoch.shards[shard] = append(epoch.shards[shard], records[id])
		}
	}
	return epoch
}

func (e *fakeEpoch) advance(added, retired []testFile) *fakeEpoch {
	records, number := maps.Clone(e.records), e.state.Header.Epoch+1
	for _, file := range added {
		records[file.object.ID] = ledger.ObjectRecord{Object: file.object, Path: file.object.ID.String(), AddedEpoch: number}
	}
	for _, file := range retired {
		records[file.object.ID] = ledger.ObjectRecord{Object: file.object, AddedEpoch: records[file.object.ID].AddedEpoch, RetiredEpoch: number, RetiredUnix: time.Now().Unix()}
	}
	return newEpoch(e.state.Members, number, records)
}

func (l *fakeLedger) Current() *ledger.State { return l.Load().state }

func (l *fakeLedger) LookupID(id content.ID) (ledger.ObjectRecord, bool, error) {
	record, found := l.Load().records[id]
	return record, found, nil
}

func (l *fakeLedger) ChangeSet(epoch uint64) (changeset.Set, error) {
	if release := l.stalledUntil.Load(); release != nil {
		<-*release
	}
	if current := l.Load(); current.state.Header.Epoch == epoch && !l.skipsChangeSets.Load() {
		return current.set, nil
	}
	return nil, ledger.ErrNotStored
}

func (l *fakeLedger) ScanShard(shard uint32, visit func(ledger.ObjectRecord) bool) error {
	slices.Values(l.Load().shards[shard])(visit)
	return nil
}

func (l *fakeLedger) ShardSummary(shard uint32) (summary ledger.ShardSummary) {
	for _, record := range l.Load().shards[shard] {
		summary.FileCount++
		summary.LastAddedEpoch = max(summary.LastAddedEpoch, record.AddedEpoch)
	}
	return summary
}

func (l *fakeLedger) SelectShards(shards iter.Seq[uint32], afterEpoch uint64) []uint32 {
	return slices.DeleteFunc(slices.Collect(shards), func(shard uint32) bool { return l.ShardSummary(shard).LastAddedEpoch <= afterEpoch })
}

// SampleObject is uniform by file, except that a draw by byte finds largeTestFile.
func (l *fakeLedger) SampleObject(random *rand.Rand, shards []uint32, filter ledger.SampleFilter) (ledger.ObjectRecord, bool, error) {
	epoch := l.Load()
	if large, found := epoch.records[largeTestFile().object.ID]; found && filter.ByByte && large.AddedEpoch <= filter.ThroughEpoch {
		return large, true, nil
	}
	for range 4096 {
		records := epoch.shards[shards[random.IntN(len(shards))]]
		if index := random.IntN(80); index < len(records) && filter.Matches(records[index]) {
			return records[index], true, nil
		}
	}
	return ledger.ObjectRecord{}, false, nil
}

// fakeHoldings is a disk that retracts a file when it finds it absent, unless isSilent.
type fakeHoldings struct {
	ledger   *fakeLedger
	mutex    sync.Mutex
	files    map[content.ID]testFile
	shards   attestation.ShardSet
	gaps     map[uint32]attestation.EpochRange
	retained attestation.IDRanges
	// missing is the retracted files. A scrub retracts every absent one, unless skipsScrub.
	missing                                   []content.ID
	isSilent, skipsScrub, corrupts, isPrivate bool
	liesOnPlainRoutes, fetches                bool
	proofCount, scrubCount                    int
	onProof                                   func(content.Object)
	proofCounts                               map[content.ID]int
	repairs                                   []attestation.Repair
	// proofDelay is the duration of each proof. Concurrent proofs overlap.
	proofDelay atomic.Int64
}

func newFakeHoldings(epochs *fakeLedger) *fakeHoldings {
	h := &fakeHoldings{ledger: epochs, files: map[content.ID]testFile{}, proofCounts: map[content.ID]int{}, shards: attestation.NewShardSet(0, 1, 2, 3)}
	for _, file := range testFiles() {
		h.files[file.object.ID] = file
	}
	return h
}

func (h *fakeHoldings) edit(change func(*fakeHoldings)) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	change(h)
}

func (h *fakeHoldings) deleteFiles(files []testFile) {
	for _, file := range files {
		delete(h.files, file.object.ID)
	}
}

func (h *fakeHoldings) Inventory() attestation.Inventory {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	inventory := attestation.Inventory{Epoch: h.ledger.Current().Header.Epoch, Shards: h.shards, Missing: h.missing}
	inventory.SetGaps(h.gaps)
	inventory.Retained = h.retained
	return inventory
}

func (h *fakeHoldings) retract(id content.ID) {
	h.missing = attestation.SortIDs(append(slices.Clone(h.missing), id))
}

func (h *fakeHoldings) ProveChunk(object content.Object, index int64) (content.ChunkProof, error) {
	time.Sleep(time.Duration(h.proofDelay.Load()))
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.proofCount++
	if h.onProof != nil {
		h.onProof(object)
	}
	h.proofCounts[object.ID]++
	file, found := h.files[object.ID]
	if !found {
		if !h.isSilent && h.shards.Contains(content.Shard(object.ID, testShardBits)) {
			h.retract(object.ID)
		}
		return content.ChunkProof{}, errors.New("absent")
	}
	proof, err := content.ProveChunk(bytes.NewReader(file.data), bytes.NewReader(file.tree), object.ID, object.Size, index)
	if h.corrupts {
		proof.Chunk = append(proof.Chunk, 1)
	}
	return proof, err
}

func (h *fakeHoldings) Scrub(context.Context) error {
	time.Sleep(5 * time.Second)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.scrubCount++
	for id := range h.ledger.Load().records {
		if _, found := h.files[id]; !found && !h.skipsScrub {
			h.retract(id)
		}
	}
	return nil
}

func (h *fakeHoldings) FetchObject(_ context.Context, object content.Object) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.fetches {
		return errors.New("the server fetches nothing")
	}
	h.files[object.ID] = findTestFile(object.ID)
	return nil
}

func findTestFile(id content.ID) testFile {
	return testFiles()[slices.IndexFunc(testFiles(), func(file testFile) bool { return file.object.ID == id })]
}

func (h *fakeHoldings) Repairs() []attestation.Repair {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.repairs
}

func (*fakeHoldings) IsFull() bool     { return false }
func (*fakeHoldings) IsDraining() bool { return false }

func (*fakeHoldings) ShardFlags() attestation.ShardFlags { return attestation.ShardFlags{} }

func (*fakeHoldings) MarkRefusedShards(flags attestation.ShardFlags) attestation.ShardFlags {
	return flags
}

// fakeGossip delivers an urgent attestation after 200 ms, and any other after up to 12 s.
type fakeGossip struct {
	server                            *testServer
	clockOffset                       atomic.Int64
	relayErr                          atomic.Pointer[error]
	relayCheckCount, reportCheckCount atomic.Int64
	servesInvalidReports              atomic.Bool
	mutex                             sync.Mutex
	latest                            map[signing.PublicKey]attestation.Verified

	onAttestation func(attestation.Verified)
	onEvidence    func(evidence.Evidence, evidence.Finding)
	onLoss        func(challenge.Loss)
}

func (g *fakeGossip) Now() time.Time {
	return time.Now().Round(0).Add(time.Duration(g.clockOffset.Load()))
}

func (g *fakeGossip) Synced() <-chan struct{} { return g.server.mesh.closedChannel }

func (g *fakeGossip) Latest(key signing.PublicKey) (attestation.Verified, bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	verified, found := g.latest[key]
	return verified, found
}

func (g *fakeGossip) Attestations() []attestation.Verified {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.Collect(maps.Values(g.latest))
}

func (g *fakeGossip) receive(verified attestation.Verified) {
	g.mutex.Lock()
	latest, found := g.latest[verified.Signer()]
	isNewer := !found || verified.Statement().Sequence > latest.Statement().Sequence
	if isNewer {
		g.latest[verified.Signer()] = verified
	}
	g.mutex.Unlock()
	if isNewer || verified.Statement().Incarnation != latest.Statement().Incarnation {
		g.onAttestation(verified)
	}
}

func (g *fakeGossip) PublishAttestation(verified attestation.Verified, urgent bool) {
	g.receive(verified)
	if rewrite := g.server.rewriteAttestation.Load(); rewrite != nil {
		statement := *verified.Statement()
		statement.Verdicts = slices.Clone(statement.Verdicts)
		(*rewrite)(&statement)
		verified = g.server.signAttestation(statement)
	}
	g.server.mesh.recordAttestation(verified)
	g.server.mesh.broadcast(g.server, urgent, func(peer *fakeGossip) { peer.receive(verified) })
}

func (g *fakeGossip) ContradictsLedger(statement *attestation.Statement) bool {
	state := g.server.holdings.ledger.Current()
	return statement.Epoch == state.Header.Epoch && statement.HeaderHash != state.Header.Hash()
}

func (g *fakeGossip) CheckRelay(_ context.Context, peer signing.PublicKey) error {
	g.relayCheckCount.Add(1)
	if err := g.server.mesh.getServer(g.server.mesh.findIndex(peer)).gossip.relayErr.Load(); err != nil {
		return *err
	}
	return nil
}

// CheckReport returns a violation, with new bytes for each id, while peer serves invalid reports.
func (g *fakeGossip) CheckReport(_ context.Context, peer signing.PublicKey, id gossip.ReportID) ([]byte, error) {
	accused := g.server.mesh.getServer(g.server.mesh.findIndex(peer)).gossip
	accused.reportCheckCount.Add(1)
	if accused.servesInvalidReports.Load() {
		return signing.Encode(id), evidence.ErrInvalid
	}
	return nil, nil
}

func (g *fakeGossip) SubmitEvidence(e evidence.Evidence) error {
	finding, err := e.Verify(g.server.mesh.archive.ID)
	if err == nil {
		g.server.mesh.broadcast(g.server, true, func(peer *fakeGossip) { peer.onEvidence(e, finding) })
	}
	return err
}

func (g *fakeGossip) SubmitLoss(loss challenge.Loss) error {
	g.server.mesh.lossCount.Add(1)
	g.server.mesh.broadcast(g.server, true, func(peer *fakeGossip) { peer.onLoss(loss) })
	return nil
}

func (g *fakeGossip) OnAttestation(callback func(attestation.Verified)) { g.onAttestation = callback }
func (g *fakeGossip) OnEvidence(callback func(evidence.Evidence, evidence.Finding)) {
	g.onEvidence = callback
}
func (g *fakeGossip) OnLoss(callback func(challenge.Loss)) { g.onLoss = callback }
func (*fakeGossip) OnConflict(func(evidence.VoteConflict)) {}

// accuseFirstServer makes s fail server 0 with outcome, an expiry that is always an hour ahead, and absentFile.
func (s *testServer) accuseFirstServer(outcome attestation.Outcome, absentFile testFile) {
	s.rewriteAttestation.Store(new(func(statement *attestation.Statement) {
		statement.Verdicts = slices.DeleteFunc(statement.Verdicts, func(verdict attestation.Verdict) bool { return verdict.Server == 0 })
		statement.Verdicts = slices.Insert(statement.Verdicts, 0, attestation.Verdict{
			Outcome: outcome, Samples: []challenge.Sample{{ID: absentFile.object.ID}},
		})
		statement.FlagExpiries = []attestation.FlagExpiry{{UnixSeconds: attestation.EncodeExpiry(time.Now().Add(time.Hour))}}
	}))
}
