package mesh

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/gossip"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

// signSybilUpdates returns an attestation of each Sybil that claims every shard, fails every honest
// server and passes the next Sybils.
func (m *testMesh) signSybilUpdates(header certificate.Header, archiveID signing.Hash, sequence uint64) (updates []gossip.Update) {
	state, shards := m.State(), make([]uint32, m.policy.ShardCount())
	for shard := range shards {
		shards[shard] = uint32(shard)
	}
	inventory := attestation.Inventory{Epoch: header.Epoch, Shards: attestation.NewShardSet(shards...)}
	pass := attestation.Verdict{Outcome: attestation.OutcomePass, Epoch: inventory.Epoch, Claim: inventory.Digest()}
	for index := state.Topology.ServerCount; index < len(state.Servers); index++ {
		sybil := state.Servers[index]
		statement := attestation.Statement{
			Sequence: sequence, UnixMilli: time.Now().UnixMilli(), Epoch: header.Epoch, HeaderHash: header.Hash(), ManifestRoot: header.ManifestRoot,
			PublicURL: sybil.PublicURL, PeerAddress: sybil.Listeners.Peer, Inventory: inventory,
		}
		for honest := range uint32(state.Topology.ServerCount) {
			statement.Verdicts = append(statement.Verdicts, attestation.Verdict{Server: honest, Outcome: attestation.OutcomePublicRead})
		}
		for other := index + 1; other < min(index+1+m.policy.AuditorCount, len(state.Servers)); other++ {
			pass.Server = uint32(other)
			statement.Verdicts = append(statement.Verdicts, pass)
		}
		signed := signing.Sign(state.Topology.DeriveKey(sybil.Name), archiveID, statement)
		updates = append(updates, gossip.Update{ServerIndex: uint32(index), Sequence: sequence, Signature: signed.Signature, Data: signed.Payload})
	}
	return updates
}

// keepSybilsAttesting has each Sybil key push its attestation over a link of its own, and then
// renews all of them once per audit interval until the test ends.
func (m *testMesh) keepSybilsAttesting(target testnet.Server) {
	const firstSequence, updatesPerPush = 1 << 20, 32
	state, archive, route := m.State(), m.loadArchive(), target.PublicURL+"/v1/chain?after=0"
	data, err := testnet.Fetch(m.t.Context(), route)
	m.require(err)
	chain, err := signing.Decode[certificate.Chain](data)
	m.require(err)
	push := func(ctx context.Context, updates []gossip.Update) error {
		key := state.Topology.DeriveKey(state.Servers[updates[0].ServerIndex].Name)
		return testnet.WaitUntil(ctx, func() error { // The operator's budget may refuse a push.
			return usePeerLink(ctx, key, archive.Genesis.Members, target, func(call func(string, []byte) error) error {
				return call(gossip.MethodPush, signing.Encode(gossip.Push{Updates: updates, Urgent: true}))
			})
		})
	}
	var group errgroup.Group
	group.SetLimit(8)
	firstCtx := m.newContext()
	for update := range slices.Chunk(m.signSybilUpdates(chain.Latest.Header, archive.ArchiveID, firstSequence), 1) {
		group.Go(func() error { return push(firstCtx, update) })
	}
	m.require(group.Wait())

	ctx := m.t.Context()
	var renewals sync.WaitGroup
	m.t.Cleanup(renewals.Wait)
	renewals.Go(func() {
		for sequence := uint64(firstSequence + 1); testnet.Sleep(ctx, m.policy.AuditInterval) == nil; sequence++ {
			for updates := range slices.Chunk(m.signSybilUpdates(chain.Latest.Header, archive.ArchiveID, sequence), updatesPerPush) {
				if err := push(ctx, updates); err != nil && ctx.Err() == nil {
					m.t.Error(err)
				}
			}
		}
	})
}

// Only -sybil-processes of the 700 run as servers. Here the test process acts with all 700 keys.
func TestAllSybilKeysTogetherGainNoCreditAndAccuseNobody(t *testing.T) {
	// Each of the 700 is audited, which the usual acceleration would make too much for two cores.
	mesh := startMesh(t, testnet.Topology{OperatorCount: 8, ServerCount: 9, SybilServerCount: sybilKeyCount, Acceleration: min(*acceleration, 3)})
	sybils := mesh.State().Select(isSybil)
	mesh.require(mesh.Kill(testnet.Names(sybils)...))
	files := mesh.publish("data", 20, dataset.FixedSize(2000))
	mesh.waitForState(mesh.selectResponsive(), testnet.StateVerified)
	mesh.keepSybilsAttesting(mesh.selectServers(0)[0])

	ctx := mesh.newContext()
	mesh.require(testnet.WaitForEach(ctx, mesh.selectResponsive(), func(observer testnet.Server) error {
		reports, err := observer.FetchServers(ctx)
		for _, sybil := range sybils {
			if report := reports[sybil.ID]; err == nil && (report.PublicURL == "" || report.Cause == "offline") {
				err = fmt.Errorf("%s has no recent attestation: %+v", sybil.Name, report)
			}
		}
		return err
	}))
	for deadline, index := time.Now().Add(mesh.policy.PassLifetime), 0; time.Now().Before(deadline); index++ {
		observer := mesh.selectServers(index % mesh.State().Topology.ServerCount)[0]
		mesh.require(errors.Join(checkNoCredit(ctx, observer, sybils, files[index%len(files)]), testnet.Sleep(ctx, 200*time.Millisecond)))
	}
	mesh.require(mesh.SetByzantine("wrong-bytes", "server-001"))
	mesh.requireExclusion(mesh.selectServers(1)[0])
	mesh.requireNoDamage()
	mesh.waitForHolders(files, mesh.policy.RepairThreshold+1)
}
