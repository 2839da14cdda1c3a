package compatibility

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// fixturesBeforeFormat3 predate former operator keys and the ledger's backup.
var fixturesBeforeFormat3 = []string{"version-1", "version-2", "version-3"}

var format3Fixtures = []string{"version-4", "version-5"}

func checkFormat3(ctx context.Context, t *testing.T, fixture string) {
	stored := openStoredLedger(ctx, t, fixture)
	checkFormat3Members(t, stored.Current().Members)
	checkFormat3Changes(t, stored)
}

func openLedgerCopy(t *testing.T, fixture, name string) *ledger.Ledger {
	archive, err := trustfile.Load(filepath.Join(fixture, "archive.json"))
	directory := t.TempDir()
	require.NoError(t, err, os.CopyFS(directory, os.DirFS(filepath.Join(fixture, name))))
	stored, err := ledger.OpenReadOnly(directory, archive.Genesis, ledger.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, stored.Close()) })
	return stored
}

// openStoredLedger opens the ledger and its backup separately, because a server would replace an unreadable one with the other.
func openStoredLedger(ctx context.Context, t *testing.T, fixture string) *ledger.Ledger {
	stored := openLedgerCopy(t, fixture, "data/ledger")
	restored, err := ledger.Open(t.TempDir(), stored.Genesis(), ledger.Options{})
	require.NoError(t, err)
	defer func() { require.NoError(t, restored.Close()) }()
	require.NoError(t, restored.ImportBackup(ctx, filepath.Join(fixture, "data", "ledger.backup")))
	if actual, expected := restored.Current().Header, stored.Current().Header; actual != expected {
		t.Errorf("the backup has header=%+v, expected the ledger's %+v", actual, expected)
	}
	require.Equal(t, "the backup's membership root", restored.Current().Members.Root(), stored.Current().Members.Root())
	return stored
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

// replayChangeSets applies every stored change set from the genesis, so the rules must still give each certified header.
// It returns them by epoch, from epoch 1.
func replayChangeSets(t *testing.T, stored *ledger.Ledger) (sets []changeset.Set) {
	replayed, err := ledger.Open(t.TempDir(), stored.Genesis(), ledger.Options{})
	require.NoError(t, err)
	defer func() { require.NoError(t, replayed.Close()) }()
	for epoch := uint64(1); epoch <= stored.Current().Header.Epoch; epoch++ {
		certificate, err := stored.Certificate(epoch)
		require.NoError(t, err)
		set, err := stored.ChangeSet(epoch)
		require.NoError(t, err)
		require.NoError(t, replayed.CheckProposal(certificate.Header, set))
		require.NoError(t, replayed.Commit(certificate, set))
		sets = append(sets, set)
	}
	return sets
}

func checkFormat3Changes(t *testing.T, stored *ledger.Ledger) {
	var cancellationEpochs, preconditionEpochs []uint64
	for index, set := range replayChangeSets(t, stored) {
		epoch := uint64(index + 1)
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
