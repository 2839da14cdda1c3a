package api_test

import (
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
