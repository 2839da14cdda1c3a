package api_test

import (
	"net/http"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestHolderMapListsAssignedServersBeforeTheirFirstAudits(t *testing.T) {
	mesh := apitest.Start(t, 4)
	causes := []audit.Cause{audit.CausePassing, audit.CauseAwaitingAudit, audit.CauseOffline, audit.CauseLoss}
	mesh.SetStatuses(func(status *audit.ServerStatus) {
		status.Cause, status.Audited = causes[status.Index], attestation.Inventory{}
		if status.Cause == audit.CauseOffline { // With a claim it is listed, as the next test shows.
			status.Claimed = attestation.Inventory{}
		}
		if status.Index > 0 {
			status.State = audit.Unverified
		}
	})
	response := sendRequest(mesh, http.MethodPost, "/v1/query", signing.Encode(protocol.Query{WithHolderMap: true}))
	answer, err := protocol.ParseAnswer(response.Body.Bytes())
	require.NoError(t, err)
	index, err := protocol.NewHolderIndex(answer.HolderMap, attestation.MaxShardCount)
	require.NoError(t, err)
	if actual := answer.HolderMap; len(index.Holders(0)) != 2 || len(actual) != 2 || !actual[0].Mirror.Verified || actual[1].Mirror.Verified {
		t.Errorf("holderCount=%d serverCount=%d, expected one verified and one unverified holder of shard 0", len(index.Holders(0)), len(actual))
	}
}

func TestHolderMapListsOfflineHoldersOnlyOfShardsWithFewOthers(t *testing.T) {
	for verifiedCount, expected := range map[int]int{1: 6, 4: 4} {
		mesh := apitest.Start(t, 7)
		mesh.SetStatuses(func(status *audit.ServerStatus) {
			status.Claimed = attestation.Inventory{Shards: attestation.NewShardSet(0)}
			if status.Audited = status.Claimed; status.Index >= verifiedCount {
				status.State, status.Cause, status.Audited = audit.Unverified, audit.CauseOffline, attestation.Inventory{}
			}
			if status.Index == 6 {
				status.Claimed = attestation.Inventory{}
			}
		})
		answer, err := protocol.ParseAnswer(sendRequest(mesh, http.MethodPost, "/v1/query", signing.Encode(protocol.Query{WithHolderMap: true})).Body.Bytes())
		require.NoError(t, err)
		index, err := protocol.NewHolderIndex(answer.HolderMap, attestation.MaxShardCount)
		require.NoError(t, err)
		if actual := len(index.Holders(0)); actual != expected {
			t.Errorf("verifiedCount=%d: holderCount=%d, expected %d", verifiedCount, actual, expected)
		}
		for position, listed := range answer.HolderMap {
			if listed.Mirror.Verified != (position < verifiedCount) {
				t.Errorf("verifiedCount=%d: server %d has verified=%t", verifiedCount, position, listed.Mirror.Verified)
			}
		}
	}
}
