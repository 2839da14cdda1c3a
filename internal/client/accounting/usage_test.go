package accounting

import (
	"context"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestAuditedBytesIncludeTheFilesInInventoryPages(t *testing.T) {
	const shardBits, storedCount = 1, 2 * attestation.MaxIDRangeCount
	var entries []manifest.Entry
	var retained []attestation.IDRange
	for index := range 2 * storedCount {
		id := content.ID{0, byte(index >> 8), byte(index)}
		if entries = append(entries, manifest.Entry{AddedEpoch: 1, Object: content.Object{ID: id, Size: 1}}); index%2 == 0 {
			retained = append(retained, attestation.IDRange{First: attestation.GetIDPrefix(id), Last: attestation.GetIDPrefix(id)})
		}
	}
	exact := attestation.Inventory{Epoch: 1, Shards: attestation.NewShardSet(0), Retained: attestation.EncodeIDRanges(retained)}
	exact.SetGaps(map[uint32]attestation.EpochRange{0: {First: 1, Last: 1}})
	attested, pages := attestation.Paginate(exact, shardBits)
	snapshot := audit.NewSnapshot(time.Time{}, membershiptest.New(1, 1).Genesis.Members, shardBits, []*audit.ServerStatus{{State: audit.Verified, Claimed: attested, Audited: attested}})
	snapshot.FetchPage = func(_ context.Context, _ *audit.ServerStatus, hash signing.Hash) (*attestation.Page, error) {
		return attestation.ParsePage(hash, pages[hash])
	}
	_, actual, err := scanManifest(t.Context(), snapshot, func(visit func(manifest.Entry) bool) error {
		for _, entry := range entries {
			visit(entry)
		}
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, "audited bytes", actual[0], storedCount)
}

func TestAuditedBytesOmitAWithdrawnFileThatHasALaterPath(t *testing.T) {
	inventory := attestation.Inventory{Epoch: 5, Shards: attestation.NewShardSet(0)}
	inventory.SetGaps(map[uint32]attestation.EpochRange{0: {First: 1, Last: 1}})
	snapshot := audit.NewSnapshot(time.Time{}, membershiptest.New(1, 1).Genesis.Members, 1, []*audit.ServerStatus{{State: audit.Verified, Claimed: inventory, Audited: inventory}})
	withdrawn, stored := content.Object{ID: content.ID{0, 1}, Size: 100}, content.Object{ID: content.ID{0, 2}, Size: 7}
	_, actual, err := scanManifest(t.Context(), snapshot, func(visit func(manifest.Entry) bool) error {
		for _, entry := range []manifest.Entry{{AddedEpoch: 3, Object: withdrawn}, {AddedEpoch: 2, Object: stored}, {AddedEpoch: 1, Object: withdrawn}} {
			visit(entry)
		}
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, "audited bytes", actual[0], stored.Size)
}
