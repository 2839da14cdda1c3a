package auditor

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/blocklist"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestChallengeDisclosesNoRetiredOrUncertifiedBytes(t *testing.T) {
	runMesh(t, 2, func(m *testMesh) {
		server, files := m.servers[0], testFiles()
		m.commitEpoch(nil, files[5:6])
		for fileIndex, expected := range map[int]bool{4: true, 5: false, 160: false} {
			request := encodeChallenge(server, challenge.Sample{ID: files[fileIndex].object.ID})
			peerReply, err := m.servers[1].node.Call(m.t.Context(), server.service.key, MethodChallenge, request)
			require.NoError(m.t, err)
			for route, reply := range map[string][]byte{"peer": peerReply, "public": postChallenge(server, "192.0.2.1:1", request).Body.Bytes()} {
				checkHarmless(m.t, m.archive.ID, reply)
				if actual := bytes.Contains(reply, files[fileIndex].data); actual != expected {
					m.t.Errorf("route=%s fileIndex=%d: isDisclosed=%v, expected %v", route, fileIndex, actual, expected)
				}
			}
		}
	})
}

func (m *testMesh) blockAllFiles(server *testServer) {
	var entries []string
	for _, file := range testFiles() {
		entries = append(entries, "blake3:"+file.object.ID.String())
	}
	list, err := blocklist.Parse(entries)
	require.NoError(m.t, err)
	server.service.SetBlocked(list)
}

func TestBlockedFileIsProvenOnlyToAssignedAuditorsAndHidesNoLoss(t *testing.T) {
	runMesh(t, 12, func(m *testMesh) {
		server := m.servers[0]
		m.blockAllFiles(server)
		m.keepState(3*time.Minute, audit.Verified, 0)
		request := encodeChallenge(server, challenge.Sample{ID: testFiles()[4].object.ID})
		if actual := postChallenge(server, "192.0.2.1:1", request).Code; actual != http.StatusUnavailableForLegalReasons {
			m.t.Errorf("status=%d, expected 451", actual)
		}
		for _, peer := range m.listRunning(0) {
			_, err := m.servers[peer].node.Call(m.t.Context(), server.service.key, MethodChallenge, request)
			if isAuditor := slices.Contains(m.listAuditors(0), peer); isAuditor != (err == nil) {
				m.t.Errorf("peer=%d isAuditor=%v: err=%v", peer, isAuditor, err)
			}
		}
		server.holdings.edit(func(h *fakeHoldings) {
			h.isSilent = true
			h.deleteFiles(testFiles())
		})
		m.waitForState(time.Minute, audit.Unverified, 0)
	})
}

func TestDropperCannotHideBehindRetirementInLaterEpoch(t *testing.T) {
	for _, epochLead := range []uint64{1, 1 << 40} {
		t.Run(fmt.Sprint(epochLead), func(t *testing.T) {
			runMesh(t, 4, func(m *testMesh) {
				cheat, pretended := m.servers[0], newIdleServer(m.t)
				pretended.service.config.ArchiveID, pretended.service.incarnation = m.archive.ID, cheat.service.incarnation
				cheat.replaceHandler(func(ctx context.Context, _ signing.PublicKey, request []byte) ([]byte, error) {
					epoch := cheat.holdings.ledger.Load().advance(nil, testFiles()[:75])
					epoch.state.Header.Epoch += epochLead - 1
					pretended.holdings.ledger.Store(epoch)
					return pretended.service.handlePeerChallenge(ctx, cheat.service.key, request)
				})
				for round := range 16 {
					if round < 6 {
						time.Sleep(30 * time.Second)
					} else {
						m.keepState(30*time.Second, audit.Unverified, 0)
					}
					m.commitEpoch(nil, nil)
				}
			})
		})
	}
}
