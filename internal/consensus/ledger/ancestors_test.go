package ledger_test

import (
	"context"
	"errors"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestEveryFormOfALedgerProvesEveryAncestorAcrossAnUpgradeAndRecoveries(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	source := ledgertest.OpenDirectory(t, format1Archive, filepath.Join(directory, "ledger"), ledger.Options{})
	var checkpoints []certificate.Checkpoint
	for _, generation := range []uint64{1, 4} {
		for range 5 {
			checkpoints = append(checkpoints, source.Advance().Checkpoint())
		}
		checkpoints = append(checkpoints, source.Recover(certificate.Record{Generation: generation}).Checkpoint())
	}
	source.SkipTo(source.Current().Header.Epoch + ledger.MaxFetchedAncestorCount + 3)
	ctx, cancel := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	backupPath, restored := filepath.Join(directory, "backup"), ledgertest.Open(t, format1Archive)
	writer.Go(func() { source.MaintainBackup(ctx, backupPath) })
	for expected := source.Advance().Header; restored.Current().Header != expected; time.Sleep(time.Millisecond) {
		require.NoError(t, restored.ImportBackup(t.Context(), backupPath))
	}
	cancel()
	writer.Wait()
	imported := source.Fork()
	require.NoError(t, source.Close())
	reopened := ledgertest.OpenDirectory(t, format1Archive, filepath.Join(directory, "ledger"), ledger.Options{})
	for name, l := range map[string]*ledgertest.Ledger{"reopened": reopened, "imported": imported, "restored": restored} {
		state := l.Advance()
		for _, known := range checkpoints {
			chain, err := l.Chain(known.Header.Epoch)
			if err == nil {
				_, err = known.Advance(format1Archive.ID, chain)
			}
			hash, hashErr := state.History.FindHeaderHash(known.Header.Epoch)
			if err != nil || (certificate.HasAncestry(known.Header) && (hashErr != nil || hash != known.Header.Hash())) {
				t.Errorf("%s: epoch=%d: Advance = %v, FindHeaderHash = %s, %v", name, known.Header.Epoch, err, hash, hashErr)
			}
		}
		for _, skipped := range []uint64{6, membership.EpochsPerGeneration + 6, 2 * membership.EpochsPerGeneration} {
			if _, err := state.History.FindHeaderHash(skipped); !errors.Is(err, ledger.ErrNotStored) {
				t.Errorf("%s: FindHeaderHash(%d) = %v, expected ErrNotStored", name, skipped, err)
			}
		}
	}
}
