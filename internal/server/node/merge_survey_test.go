package node

import (
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport/transporttest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestMergeIsPendingUntilEveryServerHasAnsweredWithoutALostHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mesh, archive, directory := transporttest.NewMesh(), ledgertest.Open(t, membershiptest.New(2, 2)), t.TempDir()
		defer mesh.Close()
		var hasLostHistory atomic.Bool
		startServer := func(index int, l *ledgertest.Ledger) *mergeSurvey {
			key := l.Current().Members.Servers[index].Key
			survey := &mergeSurvey{
				self: key, ledger: l.Ledger, network: mesh.Join(key), path: filepath.Join(directory, key.String()),
				logger: slog.New(slog.DiscardHandler), hasLostHistory: hasLostHistory.Load,
			}
			survey.register()
			return survey
		}
		archive.Advance()
		require.Equal(t, "before a recovery", startServer(0, archive).isMergePending(), false)
		lost := archive.Fork()
		archive.Recover(certificate.Record{Generation: 1})
		survey := startServer(0, archive)
		go survey.run(t.Context())
		requirePending := func(state string, expected bool) {
			time.Sleep(5 * archive.Genesis().Policy.EpochInterval)
			require.Equal(t, state, survey.isMergePending(), expected)
		}
		requirePending("offline", true)
		startServer(1, lost)
		requirePending("on the lost history", true)
		hasLostHistory.Store(true)
		startServer(1, archive)
		requirePending("with an abandoned ledger", true)
		hasLostHistory.Store(false)
		requirePending("merged", false)
		require.Equal(t, "after a restart", startServer(0, archive).isMergePending(), false)
		archive.Recover(certificate.Record{Generation: 2})
		require.Equal(t, "after a second recovery", [2]bool{survey.isMergePending(), startServer(0, archive).isMergePending()}, [2]bool{true, true})
	})
}
