package gossip

import (
	"testing"
	"testing/synctest"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestEvidenceIsRestoredAfterAnEmptyLedgerHasCaughtUp(t *testing.T) {
	for name, hasOwnFile := range map[string]bool{"from the disk": true, "from a peer": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := startMesh(t, newArchive(4, 4, 0))
				for _, node := range m.nodes {
					require.NoError(t, node.SubmitEvidence(m.newEvidence(3)))
				}
				m.nodes[0].stop()
				config, empty := m.nodes[0].config, newFakeLedger(newArchive(1, 1, 0).Genesis.Members)
				config.Ledger, config.Network = empty, m.Join(m.nodes[0].self)
				// Nothing reaches the service but the answers to its own calls.
				m.SetFilter(func(from, _ signing.PublicKey, method string) bool {
					return !hasOwnFile && (from == m.nodes[0].self || method != MethodAnnounce)
				})
				if !hasOwnFile {
					config.DataDirectory = t.TempDir()
				}
				restarted, err := New(config)
				require.NoError(t, err)
				var accused signing.PublicKey
				restarted.OnEvidence(func(_ evidence.Evidence, finding evidence.Finding) { accused = finding.Server })
				empty.state.Store(&ledger.State{Members: m.archive.Genesis.Members})
				restarted.RestoreReports(t.Context())
				if accused != m.nodes[3].self {
					t.Errorf("accused=%s, expected %s", accused, m.nodes[3].self)
				}
			})
		})
	}
}
