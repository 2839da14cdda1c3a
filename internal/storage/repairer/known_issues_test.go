package repairer

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

// Every shard has 4 MiB, and the cap leaves 5 MiB.
func TestKnownIssueCappedHolderCountsForMoreThanItCanSend(t *testing.T) {
	archive := membershiptest.New(1, 1)
	s := &Service{config: Config{
		Policy: archive.Genesis.Policy, Ledger: uniformLedger{ledgertest.Open(t, archive)},
		GetMonthlyBudget: func() (int64, bool) { return 5 << 20, true },
	}}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	s.trackRefusals(ctx)
	ownCount := s.config.Policy.ShardCount() - s.MarkRefusedShards(attestation.ShardFlags{}).Linked.Len()
	knownissue.ExpectFailure(t, ownCount <= 1, "the holder counts as an own copy of shardCount=%d, and can send 1", ownCount)
}

// A backup has followed a link out of an adopted tree, and the restored server has quarantined that file.
func TestKnownIssueMemberReadsASmallRestoredLink(t *testing.T) {
	f := newFixture(t, 20)
	objects := f.publish(40)
	object := objects[slices.IndexFunc(objects, func(object content.Object) bool { return f.getRank(f.getShard(object), 0) >= 7 })]
	privateBytes := bytes.Repeat([]byte{1}, int(object.Size))
	path := filepath.Join(f.dataDirectory, "quarantine", object.ID.String()[:2], object.ID.String())
	if os.MkdirAll(filepath.Dir(path), 0o755) != nil || os.WriteFile(path, privateBytes, 0o644) != nil {
		t.Fatalf("cannot write %s", path)
	}
	actual, _ := f.HandleReadDamaged(t.Context(), f.config.Server, object.ID[:])
	knownissue.ExpectFailure(t, !bytes.Equal(actual, privateBytes), "a member got byteCount=%d of a private file", len(actual))
}

// The other holders run 420af68 and block the file. That release attests no flags for a block.
func TestKnownIssueDrainReliesOnBlockersOfAnEarlierRelease(t *testing.T) {
	f := newDrainFixtureOf(membershiptest.NewFormat2(4, 4))
	f.attestAfter(time.Minute, 1, 2, 3)
	isHeld := f.CheckDrain().IsHeldElsewhere(content.ID{}, 0)
	knownissue.ExpectFailure(t, !isHeld, "isHeldElsewhere=%t for a file that no other holder sends", isHeld)
}
