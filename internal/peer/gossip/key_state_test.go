package gossip

import (
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestInactiveKeySpendsNoBudgetOfItsOperator(t *testing.T) {
	const stolen, sibling, accused = 2, 3, 5
	for name, deactivateKey := range map[string]func(*testMesh, *testNode){
		"removed": func(m *testMesh, node *testNode) {
			members := m.archive.Genesis.Members
			servers := slices.Clone(members.Servers)
			servers[stolen].State = membership.ServerRemoved
			node.ledger.state.Store(&ledger.State{Members: &membership.Membership{Operators: members.Operators, Servers: servers}})
		},
		"uncertified evidence": func(m *testMesh, node *testNode) {
			require.NoError(m.t, node.SubmitEvidence(m.newEvidence(stolen)))
		},
	} {
		runInBubble(t, name, func(t *testing.T) {
			m := newTestMesh(t, newArchive(3, 6, 0))
			node, stolenKey, siblingKey := m.start(0), m.archive.ServerKeys[stolen].Public(), m.archive.ServerKeys[sibling].Public()
			deactivateKey(m, node)
			invalid := slices.Repeat([]Update{{ServerIndex: 4, Sequence: 1, Data: []byte{1}}}, 1024)
			node.acceptUpdates(stolenKey, invalid)
			for range 32 {
				node.fetchReports(t.Context(), stolenKey, []ReportID{{Kind: ReportEvidence, ServerIndex: accused}})
			}
			node.acceptUpdates(siblingKey, []Update{newFullUpdate(sibling, m.sign(sibling, signing.Incarnation{1}, 1, nil))})
			if actual := node.getSequence(siblingKey); actual != 1 {
				t.Errorf("sequence=%d of the operator's active server, expected 1", actual)
			}
			if node.budgets.invalidReportCount.isExhausted(1, time.Now()) {
				t.Error("the key exhausted its operator's budget of reports")
			}
		})
	}
}
