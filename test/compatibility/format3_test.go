package compatibility

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// fixturesBeforeFormat3 predate former operator keys and the ledger's backup.
var fixturesBeforeFormat3 = []string{"version-1", "version-2", "version-3"}

// checkFormat3 opens the ledger and its backup separately, because a server would replace an unreadable one with the other.
func checkFormat3(ctx context.Context, t *testing.T, fixture string) {
	archive, err := trustfile.Load(filepath.Join(fixture, "archive.json"))
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Join(fixture, "data", "ledger"))))
	stored, err := ledger.OpenReadOnly(directory, archive.Genesis, ledger.Options{})
	require.NoError(t, err)
	defer func() { require.NoError(t, stored.Close()) }()
	restored, err := ledger.Open(t.TempDir(), archive.Genesis, ledger.Options{})
	require.NoError(t, err)
	defer func() { require.NoError(t, restored.Close()) }()
	require.NoError(t, restored.ImportBackup(ctx, filepath.Join(fixture, "data", "ledger.backup")))
	if actual, expected := restored.Current().Header, stored.Current().Header; actual != expected {
		t.Errorf("the backup has header=%+v, expected the ledger's %+v", actual, expected)
	}
	checkFormat3Members(t, restored.Current().Members)
	checkFormat3Changes(t, stored)
}

func checkFormat3Members(t *testing.T, members *membership.Membership) {
	if operator := members.Operators[0]; !members.HasFormat(3) || len(operator.FormerKeys) != 1 || operator.GovernanceRevision != 2 {
		t.Errorf("format=%d operator=%+v, expected format 3, 1 former key and governance revision 2", members.Format, operator)
	}
	if server := members.Servers[3]; !server.DoubleVoteApplied || server.VoteEndedEpoch != 14 {
		t.Errorf("server=%+v, expected a double vote that ended its vote in epoch 14", server)
	}
	if members.VoterChangeCount != 4 || members.FirstCountedEpoch != 10 || members.CancelledLastValidEpoch != 1018 {
		t.Errorf("voterChangeCount=%d firstCountedEpoch=%d cancelledLastValidEpoch=%d, expected 4, 10 and 1018",
			members.VoterChangeCount, members.FirstCountedEpoch, members.CancelledLastValidEpoch)
	}
}

// checkFormat3Changes applies every stored change set from the genesis, so the rules must still give each certified header.
func checkFormat3Changes(t *testing.T, stored *ledger.Ledger) {
	replayed, err := ledger.Open(t.TempDir(), stored.Genesis(), ledger.Options{})
	require.NoError(t, err)
	defer func() { require.NoError(t, replayed.Close()) }()
	var cancellationEpochs, preconditionEpochs []uint64
	for epoch := uint64(1); epoch <= stored.Current().Header.Epoch; epoch++ {
		certificate, err := stored.Certificate(epoch)
		require.NoError(t, err)
		set, err := stored.ChangeSet(epoch)
		require.NoError(t, err)
		require.NoError(t, replayed.CheckProposal(certificate.Header, set))
		require.NoError(t, replayed.Commit(certificate, set))
		for _, change := range set {
			if change.Files == nil {
				continue
			}
			publication, err := change.Files.Publication.Verify(stored.ArchiveID())
			require.NoError(t, err)
			if publication.IsCancellation {
				cancellationEpochs = append(cancellationEpochs, epoch)
			}
			if publication.Precondition != nil {
				preconditionEpochs = append(preconditionEpochs, epoch)
			}
		}
	}
	if !slices.Equal(cancellationEpochs, []uint64{19}) || !slices.Equal(preconditionEpochs, []uint64{9}) {
		t.Errorf("cancellationEpochs=%v preconditionEpochs=%v, expected [19] and [9]", cancellationEpochs, preconditionEpochs)
	}
}
