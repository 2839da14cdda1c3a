package audit

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
)

func TestAuditedInventoryOmitsShardsOutsideThePolicy(t *testing.T) {
	f := newFixture(t, 8, 8)
	shardCount := uint32(f.policy.ShardCount())
	f.attest(0, func(s *attestation.Statement) {
		s.Inventory.Shards = attestation.NewShardSet(0, shardCount-1, shardCount, attestation.MaxShardCount-1)
	})
	f.report(attestation.OutcomePass, f.listAuditors()...)
	f.checkAudited(attestation.Inventory{Epoch: 5, Shards: attestation.NewShardSet(0, shardCount-1)})
}
