package gossip

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
)

func TestClientKeepsHolderCreditWhileAClaimGrows(t *testing.T) {
	m := newTestMesh(t, newArchive(2, 2, 0))
	node, genesis := m.start(0), m.archive.Genesis
	storeAttestation := func(index int, sequence uint64, shards attestation.ShardSet, verdicts ...attestation.Verdict) {
		verified := m.sign(index, node.incarnation, sequence, func(statement *attestation.Statement) {
			statement.Inventory.Shards, statement.Verdicts = shards, verdicts
		})
		node.storeAttestation(genesis.Members, verified, Update{ServerIndex: uint32(index)})
	}
	audited := attestation.Inventory{Shards: attestation.NewShardSet(1)}
	storeAttestation(1, 1, audited.Shards)
	storeAttestation(0, 1, audited.Shards, attestation.Verdict{Server: 1, Outcome: attestation.OutcomePass, Epoch: 1, Claim: audited.Digest()})
	storeAttestation(1, 2, attestation.NewShardSet(1, 2))
	storeAttestation(1, 3, attestation.NewShardSet(1, 2, 3))
	predecessors := attestation.VerifyBatch(m.archive.ID, node.ListAuditedPredecessors())
	snapshot := audit.Evaluate(genesis.Members, genesis.Policy, append(predecessors, node.Attestations()...), nil, time.Now())
	if actual := snapshot.Servers[1].Audited.Shards; !actual.Equal(audited.Shards) || len(predecessors) != 1 {
		t.Errorf("auditedShardCount = %d with %d predecessors, expected 1 with 1", actual.Len(), len(predecessors))
	}
}
