package api_test

import (
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
)

func TestStatusReportsThatASoleVoterLacksASecondOperator(t *testing.T) {
	mesh := apitest.StartArchive(t, membershiptest.NewCustom(4, 4, membership.DefaultPolicy(), func(founding *membership.Founding) {
		for index := range founding.Operators {
			founding.Operators[index].NonVoting = index > 0
		}
	}))
	for onlineCount := 1; onlineCount <= 4; onlineCount++ {
		mesh.SetStatuses(func(status *audit.ServerStatus) {
			if status.Index >= onlineCount {
				status.State, status.Cause = audit.Unverified, audit.CauseOffline
			}
		})
		if actual := getJSON[protocol.StatusReport](t, mesh, protocol.StatusRoute).Consensus; actual.LacksReceiptQuorum != (onlineCount == 1) || actual.QuorumMargin != 0 {
			t.Errorf("onlineCount=%d: consensus=%+v", onlineCount, actual)
		}
	}
}

func TestStatusNamesFullOperatorsThatASaveNeeds(t *testing.T) {
	mesh := apitest.Start(t, 4)
	for fullCount, expected := range [][]string{nil, nil, {"operator-0", "operator-1"}} {
		mesh.SetStatuses(func(status *audit.ServerStatus) { status.Full = status.Index < fullCount })
		if actual := getJSON[protocol.StatusReport](t, mesh, protocol.StatusRoute).Consensus.FullOperators; !slices.Equal(actual, expected) {
			t.Errorf("fullCount=%d: fullOperators=%q, expected %q", fullCount, actual, expected)
		}
	}
}

func TestStatusOmitsVotersThatAreBehindOrCannotWrite(t *testing.T) {
	mesh := apitest.Start(t, 4)
	mesh.VoterStatus.FailedVoters = append(mesh.VoterStatus.FailedVoters, mesh.Source.Archive.ServerKeys[1].Public())
	mesh.SetStatuses(func(status *audit.ServerStatus) {
		if status.Index == 2 {
			status.State, status.Cause = audit.Unverified, audit.CauseBehind
		}
	})
	if actual := getJSON[protocol.StatusReport](t, mesh, protocol.StatusRoute).Consensus; actual.QuorumMargin != -1 || len(actual.MissingVoters) != 2 {
		t.Errorf("consensus=%+v, expected 2 missing voters", actual)
	}
}

func TestStatusAppliesAChangedReceiptCount(t *testing.T) {
	mesh := apitest.Start(t, 3)
	mesh.SetStatuses(func(status *audit.ServerStatus) { status.Full = status.Index == 0 })
	for _, test := range []struct{ receiptCount, expectedCount int }{{2, 0}, {3, 1}} {
		mesh.Source.SetPolicy(func(settings *membership.PolicySettings) { settings.ReceiptCount = test.receiptCount })
		if actual := getJSON[protocol.StatusReport](t, mesh, protocol.StatusRoute).Consensus.FullOperators; len(actual) != test.expectedCount {
			t.Errorf("receiptCount=%d: fullOperators=%q, expected %d of them", test.receiptCount, actual, test.expectedCount)
		}
	}
}

func TestStatusNamesDrainingAndUnreachableOperatorsThatASaveNeeds(t *testing.T) {
	mesh := apitest.Start(t, 4)
	for unreachableCount, expected := range [][]string{nil, {"operator-0", "operator-3"}} {
		mesh.SetStatuses(func(status *audit.ServerStatus) {
			status.Draining = status.Index == 3
			if status.Index < unreachableCount {
				status.State, status.Cause = audit.Unverified, audit.CausePublicRead
			}
		})
		if actual := getJSON[protocol.StatusReport](t, mesh, protocol.StatusRoute).Consensus.UnavailableOperators; !slices.Equal(actual, expected) {
			t.Errorf("unreachableCount=%d: unavailableOperators=%q, expected %q", unreachableCount, actual, expected)
		}
	}
}
