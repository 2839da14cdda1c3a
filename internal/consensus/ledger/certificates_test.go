package ledger_test

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestOnlyOldEmptyEpochsLoseTheirCertificates(t *testing.T) {
	const recentCount, finalEpoch = 10, 2*ledger.PruneStepEpochCount + 10
	smallArchive, options := membershiptest.New(1, 1), ledger.Options{FileSystem: vfs.NewMem()}
	l := ledgertest.OpenDirectory(t, smallArchive, "/ledger", options)
	l.SetRecentCertificateCount(recentCount)
	l.Advance()
	publishedEpoch := l.Publish(map[string][]byte{"cited": nil}).Header.Epoch
	for l.Current().Header.Epoch < finalEpoch {
		l.Advance()
	}
	if actual := l.CountKeys(t, ledger.EmptyEpochPrefix); actual != recentCount+1 {
		t.Errorf("%d certificates of empty epochs are stored, expected %d", actual, recentCount+1)
	}
	if l.IsRecent(finalEpoch-recentCount-1) || !l.IsRecent(finalEpoch-recentCount) {
		t.Errorf("IsRecent does not start at epoch=%d", finalEpoch-recentCount)
	}
	require.NoError(t, l.Close())
	l = ledgertest.OpenDirectory(t, smallArchive, "/ledger", options)
	for epoch, expected := range map[uint64]error{
		0: nil, 1: ledger.ErrNotStored, publishedEpoch: nil, finalEpoch - recentCount - 1: ledger.ErrNotStored, finalEpoch - recentCount: nil, finalEpoch: nil,
	} {
		if _, err := l.Certificate(epoch); !errors.Is(err, expected) {
			t.Errorf("Certificate(%d): err=%v, expected %v", epoch, err, expected)
		}
	}
	if _, ok, err := l.Tree().Lookup("cited", publishedEpoch+1); !ok || err != nil {
		t.Errorf("Lookup in an epoch without a certificate = %v, %v; expected the entry", ok, err)
	}
}

func TestPartialChainsLeadToTheCurrentEpoch(t *testing.T) {
	l := ledgertest.Open(t, archive)
	claimVote(l, 0)
	l.Advance()
	claimVote(l, 1)
	state := l.Advance()
	checkpoint := certificate.GenesisCheckpoint(archive.Genesis)
	for _, expectedEpoch := range []uint64{1, 3, 4} {
		chain, err := l.ChainTo(state, checkpoint.Header.Epoch, 1)
		require.NoError(t, err)
		checkpoint, err = checkpoint.Advance(archive.ID, chain)
		if err != nil || checkpoint.Header.Epoch != expectedEpoch {
			t.Fatalf("the part ends at epoch=%d with err=%v, expected epoch=%d", checkpoint.Header.Epoch, err, expectedEpoch)
		}
	}
}

func TestCompactionsKeepUpWithFlushes(t *testing.T) {
	l := ledgertest.Open(t, membershiptest.New(1, 1))
	// Without compactions, a write blocks for good at L0StopWritesThreshold.
	for range 200 {
		l.Advance()
		require.NoError(t, l.Flush())
	}
	if actual := l.CountCompactions(); actual < 2 {
		t.Errorf("compactionCount=%d, expected at least 2", actual)
	}
}
